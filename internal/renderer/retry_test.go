package renderer

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestARetrysRoundTakesNoLinkForNewUnlessTheOldCrawlLacksItOrIsGone(t *testing.T) {
	for code, fails := range map[codes.Code]bool{codes.OK: false, codes.Unavailable: true, codes.NotFound: false, codes.DataLoss: false} {
		synctest.Test(t, func(t *testing.T) {
			j := &task{archive: &crawlArchive{Renderer: &Renderer{index: archive.NewIndex(storetest.New(), 1<<20)}, job: &wire.RenderJob{}}}
			result, began := browser.Result{Links: []browser.Link{{URL: "http://h.test/", Hop: crawl.HopLink}}}, time.Now()
			source := func(context.Context) (archive.Manifest, error) {
				return archive.Manifest{Crawl: "old", Head: &wire.Head{}}, status.Error(code, "")
			}
			old := &oldCrawls{archive: j.archive, retry: &crawl.Retry{Of: []string{"old"}}, sources: func(string) archive.Source { return source }}
			err := j.dropRetried(t.Context(), &result, old)
			if (err != nil) != fails || !fails && (len(result.Links) != 1 || time.Since(began) > 0) {
				t.Errorf("%v: after %v the links are %v: %v", code, time.Since(began), result.Links, err)
			}
		})
	}
}

func TestARetryNamesPagesUpToItsBoundAndBeyondItIsIncomplete(t *testing.T) {
	for pages, whole := range map[int]bool{15_000: true, 20_000: false} {
		synctest.Test(t, func(t *testing.T) {
			scope, err := crawl.NewScope(crawl.DefaultSpec().Scope, []string{"http://h.test/"})
			if err != nil {
				t.Fatal(err)
			}
			j := &task{judge: judge{scope: scope}}
			for n := range pages {
				j.again(index.Entry{URL: fmt.Sprintf("http://h.test/%050d", n)}, index.Entry{})
			}
			if (len(j.Again) == pages) != whole || j.Incomplete == whole {
				t.Errorf("of %d pages it names %d, and is incomplete: %t", pages, len(j.Again), j.Incomplete)
			}
		})
	}
}
