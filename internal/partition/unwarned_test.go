package partition

// These tests show open bugs in what a crawl does with the results of renders.

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestALookAlikeThatLoadsMoreThanTheSamplesHasItsFilesOrAWarning(t *testing.T) {
	const odd = rendering.CloseAfter + 2
	b, _ := newThemedBench(t, func(int) bool { return false }, func(page int) bool { return page == odd })
	b.runToEnd()
	if b.archived()[fmt.Sprint("http://h0.test/", odd)] != 1 {
		t.Fatal("the page is not saved")
	}
	var breach error
	if b.archived()[fmt.Sprintf("http://h0.test/%d.png", odd)] == 0 && len(b.head.Position.Warnings) == 0 {
		breach = errors.New("the page lacks its picture, and nothing warns")
	}
	knownbug.Shows(t, "2036", breach)
}
