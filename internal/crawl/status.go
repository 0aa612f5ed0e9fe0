package crawl

// IsRateLimit reports whether a status says only that our requests are too many. Shopify says that with 430.
func IsRateLimit(status int) bool { return status == 429 || status == 430 }

// IsTrouble reports whether a status may well be different if the URL is asked for again.
func IsTrouble(status int) bool {
	const requestTimeout, tooEarly, notImplemented = 408, 425, 501
	return status == requestTimeout || status == tooEarly || IsRateLimit(status) || status/100 == 5 && status != notImplemented
}

// IsWorthARetry reports whether a later crawl may get the page that was saved with this status.
// Filters refuse with any status, such as 406 or 999. So only the two errors that say that there is no page are left out.
func IsWorthARetry(status int) bool {
	const notFound, gone = 404, 410
	return status >= 400 && status != notFound && status != gone
}

// IsRefusal reports whether a status may mean that the page exists, but not for us, and a prompt repeat would get the same.
func IsRefusal(status int) bool {
	return IsWorthARetry(status) && !IsTrouble(status) && status/100 != 5
}
