package store

// SetPartBytes makes an S3 store send objects above this size in parts.
func SetPartBytes(s Store, size int64) {
	if s, ok := s.(*s3); ok {
		s.partBytes = size
	}
}
