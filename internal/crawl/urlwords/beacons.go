package urlwords

import (
	"bytes"
	"regexp"
)

// beacons matches where the common analytics services collect their reports. They show nothing, differ on
// every page, and would count a crawl as a visitor.
var beacons = regexp.MustCompile(`^https?://(([^/]*\.)?(` +
	`(google-analytics\.com|analytics\.google\.com|clarity\.ms)/(\w/)?(collect|__utm\.gif)|stats\.g\.doubleclick\.net/|facebook\.com/tr[/?]|bat\.bing\.com/action|` +
	`pixel\.wp\.com/|px\.ads\.linkedin\.com/|scorecardresearch\.com/[bp]\b|nr-data\.net/|mc\.yandex\.(ru|com)/watch|hm\.baidu\.com/hm\.gif)|[^?]*/(matomo|piwik)\.php\?)`)

// IsBeacon reports whether a URL only counts visitors.
func IsBeacon(url []byte) bool {
	// Every embed comes here, and the pattern is slow.
	for _, hint := range [...]string{"collect", "__utm", "doubleclick", "facebook", "bing.com", "pixel.wp", "linkedin", "scorecard", "nr-data", "yandex", "baidu", "matomo", "piwik"} {
		if bytes.Contains(url, []byte(hint)) {
			return beacons.Match(url)
		}
	}
	return false
}
