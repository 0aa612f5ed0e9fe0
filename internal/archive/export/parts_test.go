package export

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// retried returns the second retry of a crawl. Each of the three has so many records.
func retried(s *storetest.Store, records int) (f *fixture, whole Crawl) {
	var all []Crawl
	for i, id := range []string{"a", "b", "c"} {
		f = newFixture(s, id)
		f.grow(rand.New(rand.NewPCG(uint64(i), 0)), records, 100)
		f.seal(1<<30, true)
		all = append(all, f.crawl())
	}
	all[2].Earlier = all[:2]
	return f, all[2]
}

func TestARetrysWholeArchiveIsTheSameStreamedAndInRanges(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 0))
	f, c := retried(storetest.New(), 500)
	for _, format := range []Format{FormatWARC, FormatCDXJ, FormatWACZ} {
		out := must(f.cramped().Open(t.Context(), c, format, c.Version, nil))
		var whole bytes.Buffer
		if err := errors.Join(out.Stream(&whole), out.LayOut(nil)); err != nil || out.Size != int64(whole.Len()) {
			t.Fatalf("%s: streamed %d of %d bytes: %v", format, whole.Len(), out.Size, err)
		}
		for range 50 {
			at := whole.Len() - 1 - random.IntN(whole.Len()>>random.IntN(6)) // A WACZ has its indexes at its end.
			got := make([]byte, min(whole.Len()-at, 30_000))
			if _, err := out.ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, whole.Bytes()[at:at+len(got)]) {
				t.Fatalf("%s differs from %d on: %v", format, at, err)
			}
		}
		out.Close()
	}
}

func TestARetrysWACZIsLaidOutWithoutReadingItsRecords(t *testing.T) {
	t.Parallel()
	s := storetest.New()
	f, c := retried(s, 100)
	reads := countRecordReads(s)
	if err := layOut(t, f.cramped(), c); err != nil || reads.Load() > 0 {
		t.Errorf("%d reads of records: %v", reads.Load(), err)
	}
	wacz := latest(t, f.cramped(), c, FormatWACZ)
	for _, member := range must(zip.NewReader(bytes.NewReader(wacz), int64(len(wacz)))).File {
		if _, err := io.ReadAll(must(member.Open())); err != nil {
			t.Errorf("%s: %v", member.Name, err)
		}
	}
}

func BenchmarkRetry(b *testing.B) {
	f, apart := retried(storetest.New(), 30_000)
	joined := apart
	joined.Originals = func(string) archive.Source { return nil }
	for name, c := range map[string]Crawl{"a WACZ with a WARC for each crawl": apart, "a WACZ with one WARC": joined} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				out := must(f.roomy().Open(b.Context(), c, FormatWACZ, c.Version, nil))
				check(out.LayOut(nil))
				out.Close()
			}
		})
	}
	b.Run("a filter that nothing passes", func(b *testing.B) {
		query := must(cdx.Params{URL: "*.test", Filters: []string{"=status:999"}, Limit: 1}.Query())
		for b.Loop() {
			must(f.roomy().Lookup(b.Context(), apart, query, WARCName))
		}
	})
}
