package frontier

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func TestEmbedsStayBeforeTheLinksThroughFlushesAndCrashes(t *testing.T) {
	const step, hosts = 10_000, 2
	withGiant(t, 1<<20, step, hosts, func(t *testing.T, g giant) {
		var want []string
		for round := 1; round <= 3; round++ {
			var embeds crawl.LinksBuilder
			for n := range 20 {
				want = append(want, fmt.Sprint(pageURL(0, 0), round, "-", n, ".png"))
				embeds.Add([]byte(want[len(want)-1]), crawl.HopEmbed)
			}
			g.Add(crawl.Entry{URL: pageURL(0, 0)}, embeds.Links())
			g.grow(round*step, (round+1)*step, hosts)
			g.reopen()
			rest()
		}
		items, _ := g.Take(weburl.Host(want[0]), len(want))
		if !slices.EqualFunc(items, want, func(item Item, url string) bool { return item.URL == url }) {
			t.Fatalf("it gives out %s first", items[0].URL)
		}
		g.reopen()
		if all, n := 4*step+len(want), g.drainCount(); n != all || g.discovered != int64(all) {
			t.Errorf("of %d URLs, %d were discovered and %d came out", all, g.discovered, n)
		}
	})
}

func TestEmbedsThatAreInHandDuringFlushesLeaveNoMarks(t *testing.T) {
	const step, hosts = 5_000, 2
	withGiant(t, 1<<20, step, hosts, func(t *testing.T, g giant) {
		var embeds crawl.LinksBuilder
		for n := range 10 {
			embeds.Add(fmt.Append(nil, pageURL(0, 0), n, ".png"), crawl.HopEmbed)
		}
		g.Add(crawl.Entry{URL: pageURL(0, 0)}, embeds.Links())
		rest()
		items, _ := g.Take(weburl.Host(pageURL(0, 0)), 10)
		g.grow(step, 3*step, hosts)
		for _, item := range slices.Concat(items, items) {
			g.Done(item)
		}
		g.locked(func() {
			if left := g.Frontier.hosts[items[0].host].pendingIn[embedLane]; !items[9].IsEmbed() || len(left.holes) > 0 || left.count+g.embeds+g.takenBytes != 0 {
				t.Errorf("it has the embeds %v, counts %d, and has %d bytes in hand", left, g.embeds, g.takenBytes)
			}
		})
		g.commit()
		if g.reopen(); g.drainCount() != 3*step {
			t.Error("other URLs than the links came out")
		}
	})
}

func TestANewHolderKnowsOfEmbedsThatItHasYetToSieveOrLoad(t *testing.T) {
	const each = 2000
	withGiant(t, 1<<20, 10_000, 1, func(t *testing.T, g giant) {
		for round := range 2 {
			rest()
			var embeds crawl.LinksBuilder
			for n := range each {
				embeds.Add(fmt.Append(nil, pageURL(0, round), n, ".png"), crawl.HopEmbed)
			}
			g.Add(crawl.Entry{URL: pageURL(0, 0)}, embeds.Links())
		}
		g.commit()
		if g.reopen(); g.UnreportedEmbeds() != 2*each {
			t.Errorf("it expects %d embeds", g.UnreportedEmbeds())
		}
		rest()
		if g.hosts(); g.UnreportedEmbeds() != 0 || g.Embeds(weburl.Host(pageURL(0, 0))) != 2*each || g.PendingEmbeds() != 2*each {
			t.Errorf("it still expects %d embeds: %+v", g.UnreportedEmbeds(), g.Stats())
		}
	})
}

func TestMoreEmbedsThanMemoryHoldsStayBeforeTheLinks(t *testing.T) {
	withGiant(t, 1<<20, 10_000, 1, func(t *testing.T, g giant) {
		var embeds crawl.LinksBuilder
		left := 2000
		for n := range left {
			embeds.Add(fmt.Append(nil, pageURL(0, 0), n, ".png"), crawl.HopEmbed)
		}
		g.Add(crawl.Entry{URL: pageURL(0, 0)}, embeds.Links())
		rest()
		g.drain(func(item Item) {
			if item.IsEmbed() {
				left--
			} else if left > 0 {
				t.Fatalf("a link came before %d embeds", left)
			}
		})
		if left != 0 {
			t.Errorf("%d embeds did not come", left)
		}
	})
}
