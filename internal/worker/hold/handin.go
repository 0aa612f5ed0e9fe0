package hold

// A borrower whose records are too few for an extent hands them in: they travel to the holder with their results, and become part
// of the holder's next span. Otherwise each borrower would add up to ten spans a second to the archive, and each span costs an upload,
// a proof and a sealer's read. The exchange's sequence keeps the records from being taken twice, as it does the results.

import (
	"cmp"
	"slices"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/pipeline"
)

// maxExchangeRecordBytes bounds the records in one exchange, so that a poor link carries it within exchangeTimeout.
const maxExchangeRecordBytes = 256 << 10

// handIn queues pages for the holder with their records. It reports false if the borrower must store them itself.
// Those that still wait count too, so a borrower whose exchanges fall behind turns to the store.
func (b *borrower) handIn(pages []pipeline.Page) bool {
	var size, largest int64
	for _, page := range pages {
		size, largest = size+page.Run.Size(), max(largest, page.Run.Size())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, batch := range b.stored {
		size += batch.recordBytes()
	}
	isSmall := size <= cmp.Or(b.cfg.ExtentBytes, pack.LargeBytes) && largest <= maxExchangeRecordBytes
	if !b.holderHasRoom || !isSmall || failpoint.On("early-report") {
		return false
	}
	b.stored, b.storing = append(b.stored, withRecords(pages)...), false
	b.wake.Raise()
	return true
}

// withRecords divides pages into batches that each fit in an exchange.
func withRecords(pages []pipeline.Page) (batches []storedPages) {
	for len(pages) > 0 {
		var batch storedPages
		var records, entries [][]byte
		for size := int64(0); len(pages) > 0; pages = pages[1:] {
			page := pages[0]
			if size += page.Run.Size(); size > maxExchangeRecordBytes && records != nil {
				break
			}
			records, entries = append(records, page.Records), append(entries, page.Entries)
			batch.addResult(page)
			batch.charges = append(batch.charges, page.RecordsCharge)
		}
		batch.records = &wire.Records{Records: slices.Concat(records...), Entries: slices.Concat(entries...)}
		batches = append(batches, batch)
	}
	return batches
}

func (s *storedPages) recordBytes() int64 {
	return int64(len(s.records.GetRecords()) + len(s.records.GetEntries()))
}
