package frontier

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func TestARedirectsTargetWaitsNeitherForLinksNorForFlushedEmbeds(t *testing.T) {
	withGiant(t, 1<<20, 10_000, 2, func(t *testing.T, g giant) {
		target := pageURL(0, 0) + "/check"
		var links crawl.LinksBuilder
		for n := range 600 {
			links.Add(fmt.Append(nil, target, n), crawl.HopEmbed)
		}
		links.Add([]byte(target), crawl.HopRedirect)
		g.Add(crawl.Entry{URL: pageURL(0, 0), Path: "L"}, links.Links())
		g.grow(10_000, 30_000, 2)
		items, _ := g.Take(weburl.Host(target), 1)
		if len(items) != 1 || items[0].URL != target {
			t.Fatalf("it gives out %v", items)
		}
		g.Done(items[0])
		g.drain(func(item Item) {
			if item.URL == target {
				t.Error("it is queued too")
			}
		})
	})
}

func TestEmbedsAndTargetsOutsideAFullWindowAreHandedOverWithoutAFlush(t *testing.T) {
	const hosts = 5000
	withGiant(t, 1<<20, hosts, hosts, func(t *testing.T, g giant) {
		g.Rescued(1000)
		var links crawl.LinksBuilder
		for n := range 10 {
			links.Add([]byte(pageURL(n, n)+".png"), crawl.HopEmbed)
			links.Add([]byte(pageURL(n, n)+"/"), crawl.HopRedirect)
		}
		g.Add(crawl.Entry{URL: pageURL(0, 0), Path: "L"}, links.Links())
		rest()
		rescued := g.Rescued(0)
		for _, item := range rescued {
			g.Done(item)
		}
		if left := g.drainCount(); len(rescued) != 20 || left != hosts {
			t.Errorf("it has handed over %d, and kept %d", len(rescued), left)
		}
	})
}

// They wait for a lap of all hosts, so a crawl that ends meanwhile must know how many to warn of.
func TestEmbedsThatCannotBeHandedOverAreCounted(t *testing.T) {
	const hosts, embeds = 5000, 200
	withGiant(t, 1<<20, hosts, hosts, func(t *testing.T, g giant) {
		g.Rescued(embeds / 10)
		for n := range embeds {
			var links crawl.LinksBuilder
			links.Add([]byte(pageURL(n, n)+".png"), crawl.HopEmbed)
			g.Add(crawl.Entry{URL: pageURL(n, 0), Path: "L"}, links.Links())
		}
		rest()
		left := int64(embeds)
		for _, item := range g.Rescued(0) {
			g.Done(item)
			left--
		}
		g.commit()
		g.reopen()
		g.drain(func(item Item) {
			if n := g.PendingEmbeds(); n != left {
				t.Fatalf("it counts %d of %d embeds", n, left)
			} else if item.IsEmbed() {
				left--
			}
		})
	})
}
