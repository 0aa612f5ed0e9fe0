package api

import "fmt"

// invalidError blames one field of a request.
type invalidError struct{ location, message string }

func (e *invalidError) Error() string { return e.location + ": " + e.message }

// Invalid returns the error for a field that is wrong, which clients get as a
// 422. The location is like "body.politeness.delay_ms" or "query.cursor".
func Invalid(location, format string, args ...any) error {
	return &invalidError{location, fmt.Sprintf(format, args...)}
}
