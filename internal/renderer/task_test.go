package renderer

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/pack"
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
		j := &task{archive: saved, judge: judge{from: crawl.Entry{URL: "http://h.test/"}}}
		if err := j.render(t.Context(), &partition.Terms{Spec: crawl.DefaultSpec()}); err != nil || !j.Incomplete || j.Missing > 0 {
			t.Errorf("the reply is %v: %v", &j.RenderReply, err)
		}
	})
}

func TestALoadDoesNotWaitAgainForAFileThatItWasToGoWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const file = "http://h.test/data"
		saved := &crawlArchive{
			Renderer: &Renderer{index: archive.NewIndex(storetest.New(), 1<<20), records: lru.New(1 << 20)},
			job:      &wire.RenderJob{Crawl: "c"}, manifest: archive.Manifest{Crawl: "c", Head: &wire.Head{Position: &wire.Position{}}}, located: time.Now(),
		}
		j := &task{archive: saved, page: &wire.RenderPage{Scripts: 1, Steps: 3, Missed: []string{file}}, judge: judge{from: crawl.Entry{URL: "http://h.test/"}}}
		if err := j.run(t.Context(), nil, &partition.Terms{Spec: crawl.DefaultSpec()}); err != nil {
			t.Fatal(err)
		}
		if err := j.wait(t.Context(), browser.Wait{Result: browser.Result{Missed: []browser.Miss{{URL: file, Again: true}}}}); err != nil || j.page.Steps != 3 {
			t.Errorf("it has waited, at step %d: %v", j.page.Steps, err)
		}
	})
}

// A load that ends with pack.ErrDamaged is its page's last.
func TestARecordWhoseObjectIsMissingCountsAsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, s := t.Context(), storetest.New()
		entry := index.Entry{URL: "http://h.test/", Status: 200, Length: 100}
		records, logs := pack.NewWriter(pack.Name(1, "records")), pack.NewWriter(pack.Name(1, "log"))
		spans := records.Records([]pack.Run{{Records: bytes.Repeat([]byte("x"), 100), Entries: entry.Append(nil)}})
		log, err := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{{Sequence: 1, Spans: spans}}})
		head := &wire.Head{Position: &wire.Position{ArchiveBytes: 100, Sequence: 1, Log: []*wire.Ref{logs.Section(log)}}}
		saved := &crawlArchive{
			Renderer: &Renderer{index: archive.NewIndex(s, 1<<20), records: lru.New(1 << 20)},
			job:      &wire.RenderJob{Crawl: "c"}, manifest: archive.Manifest{Crawl: "c", Head: head}, located: time.Now().Add(time.Hour),
		}
		if err := errors.Join(err, records.Upload(ctx, s), logs.Upload(ctx, s)); err != nil {
			t.Fatal(err)
		}
		if saved.reader, err = archive.Open(ctx, s, saved.locate); err != nil {
			t.Fatal(err)
		}
		saved.size.Store(saved.reader.Size())
		defer saved.reader.Close()
		_, err = saved.find(ctx, entry.URL) // The entry stays in the cache, as if a table had it.
		if err := errors.Join(err, s.Delete(ctx, spans[0].Ref.Object)); err != nil {
			t.Fatal(err)
		}
		if _, err := saved.record(ctx, entry.URL); !errors.Is(err, pack.ErrDamaged) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAPageIsLoadedAgainWhileItComesFurtherAndNotForEver(t *testing.T) {
	for gain, want := range map[int]int32{0: maxStalls + 1, 1: maxLoads} {
		page := &wire.RenderPage{}
		for answered := 1; !isLastLoad(page); answered += gain {
			j := &task{page: page}
			j.noteProgress(browser.Result{Answered: 1})
			j.noteProgress(browser.Result{Answered: answered})
		}
		if page.Loads != want {
			t.Errorf("a page that gains %d files in each load had %d loads before its last, want %d", gain, page.Loads, want)
		}
	}
}

func TestAReplyNamesFewOfThePagesMisses(t *testing.T) {
	for _, length := range []int{10, 1000, crawl.MaxURLBytes, 2 * maxAwaitedBytes} {
		j, missing := &task{page: &wire.RenderPage{}}, slices.Repeat([]string{strings.Repeat("x", length)}, 100)
		j.await(&j.RenderReply, missing)
		if n := len(j.page.Missed); j.Missing != 100 || n == 0 || n > maxAwaited || n > 1 && n*length > maxAwaitedBytes {
			t.Errorf("of 100 misses of %d bytes it counts %d, and names %d", length, j.Missing, n)
		}
	}
}
