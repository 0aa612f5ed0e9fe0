package public

// ViewersPlace returns the host and the path at which the viewer asks for a collection's captures.
func ViewersPlace(tenant, name string) (host, path string) {
	return labelOf(tenant, name) + ".localhost", capturesPath + slugOf(tenant, name) + "/"
}
