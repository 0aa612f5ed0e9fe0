package indexing

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPDFIsSkippedOnlyAfterThreeFailuresOfItsOwn(t *testing.T) {
	all, job := troubles{}, &task{SearchJob: &wire.SearchJob{Portion: &wire.Portion{Crawl: "a", Until: 100}}}
	for _, offset := range []int64{0, 0, 0, 7, 9, 7, 9} {
		all.noteFailure(job, offset)
	}
	if _, skip := all.precautions(job.Portion); len(skip) > 0 {
		t.Errorf("it skips %v", skip)
	}
	pause := all.noteFailure(job, 7)
	if careful, skip := all.precautions(job.Portion); careful || !slices.Equal(skip, []int64{7}) || pause > 2*firstPause {
		t.Errorf("it skips %v, after %v, and careful is %t", skip, pause, careful)
	}
}
