package crawl

// IsTrouble reports whether a status may well be different if the URL is asked for again.
func IsTrouble(status int) bool {
	switch status {
	case 408, 425, 429: // Request Timeout, Too Early, Too Many Requests
		return true
	}
	return status/100 == 5 && status != 501 // Not Implemented
}

// IsWorthARetry reports whether a later crawl may get the page that was saved with this status. A 403 may have been a passing ban.
func IsWorthARetry(status int) bool {
	return IsTrouble(status) || status/100 == 5 || status == 403
}
