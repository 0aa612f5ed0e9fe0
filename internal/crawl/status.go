package crawl

import "net/http"

// IsTrouble reports whether a status may well be different if the URL is asked for again.
func IsTrouble(status int) bool {
	switch status {
	case http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests:
		return true
	}
	return status/100 == 5 && status != http.StatusNotImplemented
}

// IsWorthARetry reports whether a later crawl may get the page that was saved with this status. A 403 may have been a passing ban.
func IsWorthARetry(status int) bool {
	return IsTrouble(status) || status/100 == 5 || status == http.StatusForbidden
}
