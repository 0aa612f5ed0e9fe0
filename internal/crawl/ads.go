package crawl

// The values of Spec.Ads. Crawls from before that field lack it, and take all advertising.
const (
	AdsSample = "sample"
	AdsAll    = "all"
	AdsNone   = "none"
)

// SkipAds counts the requests to advertising servers that Spec.Ads has left out.
const SkipAds Skip = "advertising"

// LimitsAds reports whether some pages go without their advertising.
func (s *Spec) LimitsAds() bool { return s.Ads == AdsSample || s.Ads == AdsNone }

// LoadsWith reports whether a hop from e leads to something that a browser loads as part of a page.
func (e Entry) LoadsWith(hop Hop) bool { return e.embeds(hop) }
