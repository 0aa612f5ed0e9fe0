package archive

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAHeadWithVeryManyGapsGainsOneForAWholeJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		head, _ := commitRuns(t, s, 10, 10, 10)
		s.Corrupt(pack.Name(1, "0"), 0)
		for gaps, want := range map[int]int64{exactGaps - 1: 10, exactGaps: 30} {
			head.Gaps = slices.Repeat([]*wire.Gap{{}}, gaps)
			if request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: head, FileBytes: 100}); request.GetGap().GetLength() != want {
				t.Errorf("after %d gaps: %v, %v", gaps, request, err)
			}
		}
	})
}
