package renderer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestARetrysRoundTakesNoLinkForNewUnlessTheOldCrawlLacksItOrIsGone(t *testing.T) {
	for code, fails := range map[codes.Code]bool{codes.OK: false, codes.Unavailable: true, codes.NotFound: false, codes.DataLoss: false} {
		synctest.Test(t, func(t *testing.T) {
			j := &round{archive: &crawlArchive{Renderer: &Renderer{index: archive.NewIndex(storetest.New(), 1<<20)}, job: &wire.RenderJob{}}}
			result, began := browser.Result{Links: []browser.Link{{URL: "http://h.test/", Hop: crawl.HopLink}}}, time.Now()
			err := j.dropRetried(t.Context(), &result, func(context.Context) (archive.Manifest, error) {
				return archive.Manifest{Crawl: "old", Head: &wire.Head{}}, status.Error(code, "")
			})
			if (err != nil) != fails || !fails && (len(result.Links) != 1 || time.Since(began) > 0) {
				t.Errorf("%v: after %v the links are %v: %v", code, time.Since(began), result.Links, err)
			}
		})
	}
}
