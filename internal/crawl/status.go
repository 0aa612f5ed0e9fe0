package crawl

// IsTrouble reports whether a status may well be different if the URL is asked for again.
func IsTrouble(status int) bool {
	switch status {
	case 408, 425, 429: // Request Timeout, Too Early, Too Many Requests
		return true
	}
	return status/100 == 5 && status != 501 // Not Implemented
}

// IsWorthARetry reports whether a later crawl may get the page that was saved with this status.
// Filters refuse with any status, such as 406, 430 or 999. So only the two errors that say that there is no page are left out.
func IsWorthARetry(status int) bool {
	const notFound, gone = 404, 410
	return status >= 400 && status != notFound && status != gone
}

// IsRefusal reports whether a status may mean that the page exists, but not for us, and a prompt repeat would get the same.
func IsRefusal(status int) bool {
	return IsWorthARetry(status) && !IsTrouble(status) && status/100 != 5
}
