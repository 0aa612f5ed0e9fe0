package frontier

import (
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAURLThatLeavesUnsavedComesBackExactlyIfItIsPutOffOrEmbedded(t *testing.T) {
	inEverySize(t, func(t *testing.T, h *holder) {
		const urls = 900
		random, page := rand.New(rand.NewPCG(1, 2)), crawl.Entry{URL: pageURL(0, urls)}
		linked, embedded, fetched, drops := map[string]bool{}, map[string]bool{}, map[string]int{}, 0
		for round := 0; round < 10 || !h.Stats().Exhausted; round++ {
			if round == 1000 {
				t.Fatalf("it does not end: %+v", h.Stats())
			}
			var links crawl.LinksBuilder
			for i := 0; round < 10 && i < 200; i++ {
				url, hop := pageURL(random.IntN(3), random.IntN(urls/3)), []crawl.Hop{crawl.HopLink, crawl.HopEmbed}[random.IntN(2)]
				links.Add([]byte(url), hop)
				map[crawl.Hop]map[string]bool{crawl.HopLink: linked, crawl.HopEmbed: embedded}[hop][url] = true
			}
			h.Add(page, links.Links())
			h.BringBack(100)
			rest()
			for _, host := range h.hosts() {
				for _, item := range h.take(host, 40) {
					if random.IntN(4) == 0 {
						h.PutOff(item)
					} else if h.Done(item); item.IsEmbed() {
						fetched[item.URL]++
					} else {
						h.Dropped(item.Entry)
						drops++
					}
				}
			}
			if h.commit(); random.IntN(4) == 0 {
				h.reopen()
			}
			rest()
		}
		for url := range embedded {
			if fetched[url] != 1 {
				t.Fatalf("%s was fetched %d times", url, fetched[url])
			}
		}
		if h.commit(); len(fetched) != len(embedded) || h.discovered != int64(len(fetched)+drops) {
			t.Errorf("of %d embedded it fetched %d, dropped %d, and discovered %d", len(embedded), len(fetched), drops, h.discovered)
		}
	})
}
