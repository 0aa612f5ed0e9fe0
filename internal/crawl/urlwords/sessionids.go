package urlwords

// WithoutSessionIDs returns a URL without the well-known parameters for a session's id.
func WithoutSessionIDs(url string) string {
	return Without(url, func(p Parameter) bool { return p.namesSession(url) })
}
