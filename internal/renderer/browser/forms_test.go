package browser

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestACrawlOfAnEarlierReleaseSendsNoFormAndNoConsent(t *testing.T) {
	t.Parallel()
	b := start(t, roomy)
	for _, body := range []string{
		`<form method=post><button name=to value=2>Next</button></form>`,
		`<p>We use cookies.<button onclick="document.cookie = 'agreed=1'; location.reload()">Accept</button>`,
	} {
		for _, passive := range []bool{false, true} {
			got, err := b.Render(t.Context(), Page{
				URL: home, Captured: captured, Clicks: crawl.ClicksSafe, Posts: crawl.PostsAll, Passive: passive,
				Takes: func(string, crawl.Hop) bool { return true }, AtSeeds: func(string) bool { return true },
			}, scripted(`</script>`+body+`<script>`))
			if acts, warns := got.Consent != nil || len(got.Missed) > 0, got.Walled || len(got.Uncaptured) > 0; err != nil || acts == passive || warns != passive {
				t.Errorf("%.20s, passive: %t: got %+v: %v", body, passive, got, err)
			}
		}
	}
}
