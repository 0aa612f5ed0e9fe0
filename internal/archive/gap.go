package archive

// A damaged object must not stop a crawl's sealing: its log would grow until the crawl
// had to stop too. So the records in it are left where they are, as a gap between two
// sealed files. The gap's spans stay in the log, so their objects are not collected,
// and a download reads them again as soon as the operator has restored them. The leader
// keeps asking for the gap to be sealed, and the crawl does not retire before it is.

import (
	"context"
	"sort"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// namedGaps is how many of a head's gaps name their object. Each further one takes about 13 bytes.
// Beyond exactGaps, a gap takes all that its job was to seal, sound records too, since every commit writes the whole head.
const namedGaps, exactGaps = 100, 5000

// A damageError says from where in the archive a read met damage.
type damageError struct {
	error
	start int64
}

func (e damageError) Unwrap() error { return e.error }

// isDamaged is false for an extent, which is sealed as it is, and can be restored afterwards.
func (s Sealer) isDamaged(ctx context.Context, span *wire.Span) bool {
	if inExtent(span) {
		return false
	}
	_, err := pack.Read(ctx, s.Store, span.Ref)
	return isDamage(err)
}

// findDamage returns the index of the first damaged span from an offset on, or len(spans),
// and that of the span in which its record begins.
func (s Sealer) findDamage(ctx context.Context, spans []*wire.Span, offset int64) (record, first int) {
	first = sort.Search(len(spans), func(i int) bool { return spans[i].Start >= offset })
	for first < len(spans) && !s.isDamaged(ctx, spans[first]) {
		first++
	}
	record = first
	for record > 0 && spans[record-1].Continued {
		record--
	}
	return record, first
}

// leaveGap asks to pass over the spans up to the damaged one, and on to the first sound
// span that begins a record.
func (s Sealer) leaveGap(ctx context.Context, job *wire.Job, spans []*wire.Span, damaged int) *wire.SealRequest {
	n := damaged + 1
	for n < len(spans) && (len(job.Head.Gaps) >= exactGaps || spans[n-1].Continued || s.isDamaged(ctx, spans[n])) {
		n++
	}
	gap := &wire.Gap{Start: spans[0].Start, Length: spanEnd(spans[n-1]) - spans[0].Start}
	if len(job.Head.Gaps) < namedGaps {
		gap.Object = spans[damaged].Ref.Object
	}
	return &wire.SealRequest{Crawl: job.Crawl, Epoch: job.Epoch, Gap: gap, Spans: int64(n)}
}
