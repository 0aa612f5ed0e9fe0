package capture

import "net/http"

// IsPermanent reports whether browsers may remember a redirect with this status, so that a site will hardly use it to check cookies.
func IsPermanent(status int) bool {
	return status == http.StatusMovedPermanently || status == http.StatusPermanentRedirect
}
