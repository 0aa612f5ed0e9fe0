package faulttest

import (
	"testing"
	"time"
)

// The site has robots.txt, a front page and four more, so some rests lie between two visits and some within one.
func TestAPoliteCrawlConnectsDuringItsRests(t *testing.T) {
	t.Parallel()
	t.Run("at a site that closes its connections", func(t *testing.T) { connectDuringRests(t, 400*ms, true) })
	t.Run("whose pages each need a new connection", func(t *testing.T) { connectDuringRests(t, 600*ms, false) })
}

func connectDuringRests(t *testing.T, delay time.Duration, closes bool) {
	const handshake = 80 * ms
	adjust := func(r *run) {
		timidCrawl(5*second, delay)(r)
		u := r.users[0]
		u.site.pages, u.site.closes, u.site.crawlDelay, u.site.large = 5, closes, 0, -1
		u.spec.Politeness.EmbedDelayMS, r.web.handshake = new(delay.Milliseconds()), handshake
	}
	forWholeSeeds(t, 4, adjust, func(r *run, _ *dice) {
		r.awaitCrawls()
		log := r.web.requests()
		if len(log) != 6 {
			r.breach("the site had %d requests", len(log))
		}
		for i := 1; i < len(log); i++ {
			if rest := log[i].start - log[i-1].end; rest < delay || rest > delay+handshake/2 {
				r.breach("%s came after a rest of %v", log[i].url, rest.Round(time.Millisecond))
			}
		}
	})
}
