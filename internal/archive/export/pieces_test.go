package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func largestChunk(t *testing.T, e *Exporter, c Crawl, text text) (largest int) {
	for chunk, err := range text(must(e.newJob(t.Context(), c, c.Version, nil)), "") {
		check(err)
		largest = max(largest, len(chunk.data))
	}
	return largest
}

func checkRanges(t *testing.T, e *Exporter, c Crawl, format Format) []byte {
	whole, out := latest(t, e, c, format), must(e.Open(t.Context(), c, format, c.Version, nil))
	defer out.Close()
	check(out.LayOut(nil))
	for back := len(whole); back > 100; back = back * 2 / 3 {
		got := make([]byte, 100)
		if must(out.ReadAt(got, int64(len(whole)-back))); !bytes.HasPrefix(whole[len(whole)-back:], got) {
			t.Errorf("the %s differs %d bytes before its end", format, back)
		}
	}
	return whole
}

func TestTextsAreSentInSmallPieces(t *testing.T) {
	f, text := newFixture(storetest.New(), "c"), strings.Repeat("&&&é", 50_000)
	for i := range 4 {
		f.respond(fmt.Sprint("http://a.test/", i), "L", htmlHead, []byte("page"))
	}
	e, c := f.roomy(), f.crawl()
	e.sizes.keptBytes, c.Text = 1000, &Text{Of: func(io.Reader) string { return text }}
	if got := largestChunk(t, e, c, pages(index.ByOffset, "")); got > 2*e.sizes.chunkBytes {
		t.Errorf("a chunk has %d bytes", got)
	}
	for line := range bytes.Lines(checkRanges(t, e, c, FormatText)) {
		var page struct{ Text string }
		if check(json.Unmarshal(line, &page)); page.Text != text {
			t.Error("a text has changed")
		}
	}
}

func TestCapturesOfOneURLAndSecondAreListedInPieces(t *testing.T) {
	const captures = 1500
	f := newFixture(storetest.New(), "c")
	for range captures {
		f.now = created()
		f.respond("http://a.test/?b&"+strings.Repeat("a", 1000), "L", htmlHead, nil)
	}
	e, c := f.roomy(), f.crawl()
	e.sizes.keptBytes = 1000
	if got := largestChunk(t, e, c, cdxjChunks); got > 2*maxAlikeBytes {
		t.Errorf("a chunk has %d bytes", got)
	}
	if got := len(linesOf(checkRanges(t, e, c, FormatCDXJ))); got != captures {
		t.Errorf("it has %d lines", got)
	}
	checkRanges(t, e, c, FormatWACZ)
}

func TestWaitingDownloadsOfLargePagesAreChargedToTheirTenant(t *testing.T) {
	f := newFixture(storetest.New(), "c")
	f.respond("http://a.test/", "L", htmlHead, noise(rand.New(rand.NewPCG(1, 1)), 3<<20))
	f.respond("http://a.test/next", "L", htmlHead, nil)
	e, c := f.roomy(), f.crawl()
	e.views.limitBytes, c.Text = 3<<20, &Text{Of: func(io.Reader) string { return strings.Repeat("a", 1<<20) }}
	begin := func(tenant string) (stop func(), _ error) {
		c.Tenant = tenant
		next, stop := iter.Pull2(pages(index.ByOffset, "")(must(e.newJob(t.Context(), c, c.Version, nil)), ""))
		t.Cleanup(stop)
		_, err, _ := next()
		return stop, err
	}
	stop, first := begin("a")
	_, second := begin("a")
	_, other := begin("b")
	stop()
	if _, later := begin("a"); errors.Join(first, other, later) != nil || !errors.Is(second, ErrBusy) {
		t.Errorf("the first got %v, the second %v, another tenant's %v, and one after the first's end %v", first, second, other, later)
	}
}
