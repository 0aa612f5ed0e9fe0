package hold

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
)

// pagesOf returns pages whose records and entries are filled with their tasks' numbers.
func pagesOf(b *borrower, sizes ...int) (pages []pipeline.Page) {
	for i, size := range sizes {
		run := pack.Run{Records: bytes.Repeat([]byte{byte(i)}, size), Entries: []byte{byte(i)}}
		pages = append(pages, pipeline.Page{
			Result: &wire.Result{Task: int64(i)}, Run: run, LinksCharge: b.pipeline.Reserve(0), RecordsCharge: b.pipeline.Reserve(run.Size()),
		})
	}
	return pages
}

func TestEachExchangeHasExactlyTheRecordsOfItsResultsAndFitsAPoorLink(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
		b, random := newBorrower(c.cfg, &wire.Grant{Crawl: "c", Weight: 1}), rand.New(rand.NewPCG(1, 0))
		defer b.pipeline.Close()
		sizes := make([]int, 30)
		for i := range sizes {
			sizes[i] = 1 + random.IntN(50_000)
		}
		pages := pagesOf(b, sizes...)
		if b.holderHasRoom = true; !b.handIn(pages[:3]) || !b.handIn(pages[3:]) {
			t.Fatal("it does not hand them in")
		}
		for len(pages) > 0 {
			request, charges := b.takeNews()
			var got, want pack.Run
			for _, r := range request.Records {
				got = pack.Run{Records: append(got.Records, r.Records...), Entries: append(got.Entries, r.Entries...)}
			}
			for _, result := range request.Results {
				page := pages[0]
				if pages = pages[1:]; result != page.Result || !slices.Contains(charges, page.RecordsCharge) {
					t.Fatalf("task %d is out of its order, or its memory does not wait for the answer", result.Task)
				}
				want = pack.Run{Records: append(want.Records, page.Records...), Entries: append(want.Entries, page.Entries...)}
			}
			isExact := bytes.Equal(got.Records, want.Records) && bytes.Equal(got.Entries, want.Entries)
			if !isExact || got.Size() == 0 || got.Size() > maxExchangeRecordBytes {
				t.Fatalf("an exchange has %d bytes, and its results have %d", got.Size(), want.Size())
			}
		}
	})
}

func TestABorrowerStoresWhatIsLargeOrWouldHaveToWait(t *testing.T) {
	withCrawls(t, func(t *testing.T, c *Crawls, _ *storetest.Store) {
		b := newBorrower(c.cfg, &wire.Grant{Crawl: "c", Weight: 1})
		defer b.pipeline.Close()
		takes := func(pages, size int) bool { return b.handIn(pagesOf(b, slices.Repeat([]int{size}, pages)...)) }
		if takes(1, 100) {
			t.Error("it hands records to a holder that has no room")
		}
		if b.holderHasRoom = true; takes(11, 100_000) || takes(1, maxExchangeRecordBytes) {
			t.Error("it hands in what fills an extent, or a page that fits in no exchange")
		}
		if !takes(6, 100_000) || takes(6, 100_000) {
			t.Error("of two batches that together fill an extent, only the first should wait for an exchange")
		}
	})
}
