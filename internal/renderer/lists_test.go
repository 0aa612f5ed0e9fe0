package renderer

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAnEndlessListGetsRoundsWhileItGrowsAndUntilItHasHadItsCPU(t *testing.T) {
	const url = "http://h.test/"
	scope, err := crawl.NewScope(crawl.DefaultSpec().Scope, []string{url})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name, linksTo string
		cpu           time.Duration
		rounds        int32
	}{
		{"cheap rounds", url, time.Millisecond, int32(listCPU/leastCharge) - 1 + browser.MaxRounds},
		{"costly rounds", url, 10 * time.Second, int32(listCPU/(10*time.Second)) - 1 + browser.MaxRounds},
		{"links out of scope", "http://other.test/", time.Millisecond, browser.MaxRounds},
	} {
		page := &wire.RenderPage{Url: url}
		result := browser.Result{CPU: c.cpu, Missed: []browser.Miss{{URL: url + "more", Again: true, Used: true}}}
		for again := true; again && page.Rounds < 1000; {
			j := &round{from: crawl.Entry{URL: url}, scope: scope, known: map[browser.Link]bool{}}
			j.Page, result.Links = page, append(result.Links, browser.Link{URL: fmt.Sprint(c.linksTo, page.Rounds), Hop: crawl.HopLink})
			j.report(result)
			if again = j.Missing > 0; j.Incomplete == again {
				t.Fatalf("%s: round %d replied %v", c.name, page.Rounds, &j.RenderReply)
			}
		}
		if page.Rounds != c.rounds {
			t.Errorf("%s: it had %d rounds, want %d", c.name, page.Rounds, c.rounds)
		}
	}
}
