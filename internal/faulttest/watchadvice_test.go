package faulttest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// The hole lies three links from the seed, behind pages that the watch has and would skip.
func TestAWatchThatFollowsAWarningsAdviceGetsThePagesThatItHadMissed(t *testing.T) {
	t.Parallel()
	const link = `<a href=/hole>on</a>`
	for name, c := range map[string]struct {
		robots, story string
		status        int
		advice        string
	}{
		"nofollow":   {story: `<meta name=robots content=nofollow>` + link, advice: `"politeness": {"nofollow": "ignore"}`},
		"robots.txt": {story: link, robots: "User-agent: *\nDisallow: /hole", advice: `"politeness": {"robots": "ignore"}`},
		"user agent": {story: link, status: 403, advice: `"user_agent": "another/1.0"`},
		"header":     {story: link, status: 403, advice: `"headers": {"Accept-Language": "de"}`},
	} {
		t.Run(name, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o := n.openWithSection(1)
				n.links(o, "/hole")
				n.edit(func() {
					o.special["/story/1"], o.special["/robots.txt"] = [2]string{"text/html", c.story}, [2]string{"text/plain", c.robots}
					if c.status != 0 {
						o.broken = map[string]int{"/hole": c.status}
					}
				})
				for range 14 { // The backlog gives the page up.
					n.crawl(o, onlyNew)
				}
				n.wantAskedFor(o, "/section", false)
				n.wantAskedFor(o, "/hole", false)
				n.edit(func() { o.broken = nil })
				n.crawl(o, onlyNew+", "+c.advice)
				n.wantAskedFor(o, "/hole", true)
				n.crawl(o, onlyNew+", "+c.advice)
				n.wantAskedFor(o, "/section", false)
				n.wantAskedFor(o, "/hole", false)
			})
		})
	}
}

func TestAWatchWithNewSecretsAsksOnlyForWhatTheOldOnesWereRefused(t *testing.T) {
	t.Parallel()
	for name, secrets := range map[string]string{
		"header":  `, "headers": {"X-Key": "open-sesame-%d"}`,
		"session": `, "session": {"cookies": [{"name": "sid", "value": "open-sesame-%d", "domain": ".news.test", "path": "/"}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o := n.openWithSection(1)
				n.links(o, "/story/1", "/hole", "/wall", "/gone")
				n.links(o, "/hole")
				n.edit(func() { o.broken = map[string]int{"/hole": 403, "/wall": 401, "/gone": 404} })
				for range 14 {
					n.crawl(o, onlyNew+fmt.Sprintf(secrets, 4711))
				}
				n.wantAskedFor(o, "/hole", false)
				n.edit(func() { delete(o.broken, "/hole") })
				n.crawl(o, onlyNew+fmt.Sprintf(secrets, 4712))
				for path, asked := range map[string]bool{"/hole": true, "/wall": true, "/gone": false, "/section": false, "/story/1": false} {
					n.wantAskedFor(o, path, asked)
				}
				n.crawl(o, onlyNew+fmt.Sprintf(secrets, 4713))
				n.wantAskedFor(o, "/hole", false)
			})
		})
	}
}
