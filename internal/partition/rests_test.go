package partition

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Some articles have moved. Their targets go early like embeds, but are pages.
func TestEmbedsAreFetchedWhileTheNextPageWaitsForItsDelay(t *testing.T) {
	const articles, embeds, rest = 20, 10, 30 * time.Millisecond
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.Connections, s.Politeness.EmbedDelayMS = 1, new(rest.Milliseconds()) })
		b.site = func(task *wire.Task) *wire.Result {
			switch {
			case !IsPage(task):
				return &wire.Result{}
			case task.Path == "":
				return linking(crawl.HopLink, numbered("http://h0.test/article-%d", articles)...)
			case !strings.HasSuffix(task.Url, "/") && random.IntN(4) == 0:
				return linking(crawl.HopRedirect, task.Url+"/")
			}
			return linking(crawl.HopEmbed, numbered(task.Url+"-%d.png", embeds)...)
		}
		began, pages := b.now, 0
		for pageAt := began; b.ending == nil && b.now.Sub(began) < time.Hour; b.commit() {
			b.advance(rest)
			v, _, _ := b.p.Lend(b.now)
			if v == nil {
				continue
			}
			task := v.Tasks[0] // As if each visit were recalled after its first request.
			if IsPage(task) {
				if b.now.Before(pageAt) {
					t.Errorf("seed %d: %s comes %v early", seed, task.Url, pageAt.Sub(b.now))
				}
				pageAt, pages = b.now.Add(time.Second), pages+1
			}
			b.p.EndVisit(b.now, &wire.VisitEnd{Visit: v.Id, Tried: 1, LatencyNs: 1, TookNs: new(int64(1))})
			result, record := b.fetch(task)
			b.p.Deliver(b.now, result, pack.Run{Records: record}, nil)
		}
		if took := b.now.Sub(began); len(b.archived()) != pages+articles*embeds || took > time.Duration(pages)*(time.Second+2*rest) {
			t.Errorf("seed %d: %d URLs, with %d pages, took %v", seed, len(b.archived()), pages, took)
		}
	}
}
