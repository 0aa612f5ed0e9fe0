package frontier

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func pictureURL(n int) string { return fmt.Sprint("https://site0.example/uploads/", n, ".jpg") }

func TestAnEmbedGoesFirstWhereverItsLinkLies(t *testing.T) {
	inEverySize(t, func(t *testing.T, h *holder) {
		const pictures, every = 600, 50
		h.grow(0, 300, 1)
		for n := range pictures {
			h.Add(crawl.Entry{URL: pageURL(0, 0)}, linksOf(pictureURL(n)))
		}
		rest()
		h.commit()
		h.reopen()
		var embeds crawl.LinksBuilder
		for n := 0; n < pictures; n += every {
			embeds.Add([]byte(pictureURL(n)), crawl.HopEmbed)
		}
		h.Add(crawl.Entry{URL: pageURL(0, 1), Path: "L"}, embeds.Links())
		if rest(); h.PendingEmbeds() != pictures/every {
			t.Errorf("it counts %d embeds", h.PendingEmbeds())
		}
		fetched := map[string]bool{}
		h.drain(func(item Item) {
			if fetched[item.URL] || item.IsEmbed() != (len(fetched) < pictures/every) {
				t.Fatalf("after %d URLs it gives out %+v", len(fetched), item.Entry)
			}
			fetched[item.URL] = true
		})
		if h.commit(); len(fetched) != 300+pictures || h.discovered != 300+pictures {
			t.Errorf("it has given out %d URLs, and discovered %d", len(fetched), h.discovered)
		}
	})
}

func TestAnEmbedWhoseLinkStaysIsCountedUntilItIsRead(t *testing.T) {
	inEverySize(t, func(t *testing.T, h *holder) {
		h.Seed([]crawl.Entry{{URL: pictureURL(0)}})
		h.grow(0, 300, 1)
		var embed crawl.LinksBuilder
		embed.Add([]byte(pictureURL(0)), crawl.HopEmbed)
		h.Add(crawl.Entry{URL: pageURL(0, 1), Path: "L"}, embed.Links())
		rest()
		h.commit()
		h.reopen()
		if rest(); h.PendingEmbeds() != 1 || h.SomeEmbed() != pictureURL(0) {
			t.Errorf("it counts %d embeds, such as %q", h.PendingEmbeds(), h.SomeEmbed())
		}
		if h.drainAgain(); h.PendingEmbeds() != 0 {
			t.Errorf("it still counts %d", h.PendingEmbeds())
		}
	})
}
