package faulttest

// These tests are of the ways by which a watch learns what is new, and which it must take again in each run.

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestAWatchFollowsItsSeedsScriptToItsHomeInEachRun(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.restart("r0")
		o := n.openWithSection(0)
		n.edit(func() { o.special["/forwarding"] = [2]string{"text/html", "<script>location = home()</script>"} })
		for run := 1; run <= 3; run++ {
			n.links(o, "/en", stories(1, run)...)
			var c api.Crawl
			n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "news", "render": "all", %s}`, o.url("/forwarding"), onlyNew), &c)
			n.ended(c)
		}
		n.wantWhole(o, 1, 3)
	})
}

func TestAWatchFetchesItsSeedsDataAgainWhateverItsType(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, page := n.openWithSection(0), ""
		n.edit(func() {
			for path, kind := range map[string]string{
				"/list": "text/javascript", "/list.csv": "text/csv", "/list.md": "text/markdown", "/list.json": "application/octet-stream",
				"/code.js": "text/javascript", "/font.woff2": "application/octet-stream",
			} {
				o.special[path], page = [2]string{kind, "1"}, page+"<link rel=preload href="+path+">"
			}
			o.special["/"] = [2]string{"text/html", page}
		})
		n.crawl(o, onlyNew)
		n.crawl(o, onlyNew)
		n.wantAsked(o, "/list /list.csv /list.md /list.json")
	})
}

func TestTheFeedOfASkippedPageIsReadIfItListsOnlyOneDocument(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/section", "/gazette")
		for _, path := range []string{"/may.pdf", "/june.pdf"} {
			n.edit(func() {
				o.special[path] = [2]string{"application/pdf", "%PDF"}
				o.special["/gazette"] = [2]string{"application/rss+xml", "<rss><channel><item><link>" + o.url(path) + "</link></item></channel></rss>"}
			})
			n.crawl(o, onlyNew)
			n.wantCaptures(o.url(path), 1)
		}
	})
}

func TestAWatchTriesAFailureAgainAfterItsRunIsPruned(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded, policy.Grace = second, 5*second
	inNewsroom(t, policy, func(n *newsroom) {
		o := n.openWithSection(2)
		n.edit(func() { o.broken["/story/1"] = 403 })
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "keep_days": 0.0001, "crawl": {"seeds": [%q], "collection": "news", %s}}`, o.url("/"), onlyNew), nil)
		n.awaitCaptures(o.url("/story/2"), 1)
		n.edit(func() { delete(o.broken, "/story/1") })
		n.await("a fourth run has begun", func() bool { return n.timesAsked(o, "/") >= 4 })
		if len(n.captures(o.url("/story/1"))) == 0 {
			n.Errorf("the article was asked for %d times, and is not saved", n.timesAsked(o, "/story/1"))
		}
	})
}
