package renderer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPageThatLiesInAGapIsNotTriedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		head := &wire.Head{SealedBytes: 100, Gaps: []*wire.Gap{{Length: 100}}, Position: &wire.Position{ArchiveBytes: 100}}
		saved := &crawlArchive{
			Renderer: &Renderer{index: archive.NewIndex(storetest.New(), 1<<20), records: lru.New(1 << 20)},
			job:      &wire.RenderJob{Crawl: "c"}, manifest: archive.Manifest{Crawl: "c", Head: head}, located: time.Now(),
		}
		j := &round{archive: saved, from: crawl.Entry{URL: "http://h.test/"}}
		if err := j.render(t.Context(), new(crawl.DefaultSpec())); err != nil || !j.Incomplete || j.Missing > 0 {
			t.Errorf("the reply is %v: %v", &j.RenderReply, err)
		}
	})
}
