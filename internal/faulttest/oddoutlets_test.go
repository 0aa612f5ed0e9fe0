package faulttest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestAFeedIsAlwaysFetchedWhateverItsType(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		for _, contentType := range []string{"text/html", "text/plain", "application/octet-stream"} {
			o := n.open(outlet{special: map[string][2]string{"/feed/": {contentType, `<?xml version="1.0"?><rss><channel></channel></rss>`}}})
			n.crawl(o, onlyNew)
			n.edit(func() { o.special, o.articles = nil, 1 })
			n.crawl(o, onlyNew)
			n.wantAsked(o, "/story/1")
		}
	})
}

func TestALaterRunDoesNotFetchAnArticleByItsAlias(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{special: map[string][2]string{"/": {"text/html", `<a href=/story/1>1</a><a href=/story/1?utm_source=top>1</a>`}}})
		n.crawl(o, onlyNew)
		n.crawl(o, onlyNew)
		n.wantAsked(o, "")
	})
}

func TestKeepDaysKeepsAnArticleThatWasFirstFoundAsAnEmbed(t *testing.T) {
	t.Parallel()
	for _, contentType := range []string{"text/html", "application/pdf"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{special: map[string][2]string{
				"/":       {"text/html", "<iframe src=/report></iframe>" + strings.Repeat("<p>Read our <a href=/report>report</a>, which is new.", 50)},
				"/report": {contentType, `<img src="/chart.jpg">`},
			}})
			n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "* * * * *", "keep_days": 0.001, "crawl": {"seeds": [%q], "collection": "news", %s}}`, o.url("/"), onlyNew), nil)
			var first []string
			n.await("the first run has ended", func() bool { first = n.captures(o.url("/")); return len(first) > 0 })
			n.edit(func() { delete(o.special, "/") })
			var later []string
			n.await("two more have ended", func() bool { later = n.captures(o.url("/")); return len(later) > 2 })
			n.await("all three are pruned", func() bool { return len(n.prunedIn("news")) > 2 })
			n.replay(o, first[0], "/report")
		})
	}
}

func TestAWatchFetchesEachNewValueOfATrackingParameterThatAPageHeeds(t *testing.T) {
	t.Parallel()
	t.Run("several in one run", func(t *testing.T) { watchOffers(t, "apples pears plums", "cherries") })
	t.Run("one in each run", func(t *testing.T) { watchOffers(t, "apples", "pears", "plums") })
}

// watchOffers takes the offers that are new in each run.
func watchOffers(t *testing.T, runs ...string) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, paths := n.open(outlet{special: map[string][2]string{}}), []string{}
		for _, offers := range runs {
			for offer := range strings.FieldsSeq(offers) {
				paths = append(paths, "/offer?utm_content="+offer)
				n.edit(func() { o.special["/offer?utm_content="+offer] = [2]string{"text/html", "Buy " + offer} })
			}
			n.links(o, "/", paths...)
			n.crawl(o, onlyNew)
			for _, path := range paths {
				if !n.replays(o, path) {
					n.Errorf("%s is missing", path)
				}
			}
		}
	})
}
