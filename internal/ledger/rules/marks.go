package rules

// A crawl that is deleted but kept has a mark (kept.go). The pruned runs of a collection stay for years,
// so their marks would fill the ledger. Such a mark therefore retires to the catalog, as the run's record did before it.
//
// The transaction that gives the catalog a mark also deletes its key. To the ledger the run is then like any other retired
// crawl whose captures are in its collection, and only whoever reads its record sees the mark, as Crawl.Kept.
// A mark in the ledger overrides one in the catalog, and returns there when the run is moved or deleted, or its collection is deleted.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// MaxReturnedMarks bounds the marks of one deleted collection that wait in the ledger to be examined.
const MaxReturnedMarks = 4096

// markOf returns nil for a crawl that is not kept.
func (s *Catalog) markOf(c Crawl) *wire.KeptCrawl {
	if s.IsKept(c.ID) || s.IsDeleted(c.ID) {
		return s.kept[c.ID]
	}
	return c.Kept
}

// isFinal reports whether only a move or a deletion can change a run's mark.
func (s *Catalog) isFinal(id string) bool {
	kept := s.kept[id]
	return s.settled[id] && kept.Needed && kept.Member.GetPruned() && s.IsPruned(id) && !s.unapplied[id] &&
		s.collections.externals[id] == nil && s.collections.labels[id] == nil && !s.isInUse(id)
}

// RetirableMarks returns up to limit of the marks that are due, by crawl. The retention counts from the time of pruning.
func (s *Catalog) RetirableMarks(now time.Time, r Retention, limit int) map[string]*wire.KeptCrawl {
	due, tooMany := map[string]*wire.KeptCrawl{}, len(s.settled) > r.Crawls
	for id := range s.settled {
		if kept := s.kept[id]; (tooMany || kept.At < now.Add(-r.Age).UnixNano()) && s.isFinal(id) {
			if due[id] = kept; len(due) == limit {
				break
			}
		}
	}
	return due
}

// dropMarks is for those that the catalog has now. A mark stays if it has changed meanwhile, or if its collection has gone.
func (s *Catalog) dropMarks(t *Tx, taken map[string]*wire.KeptCrawl) {
	for id, mark := range taken {
		t.depend(keyKept + id)
		if proto.Equal(mark, s.kept[id]) && s.isFinal(id) && s.collections.stillHas(t, s.collections.byID[mark.Collection]) {
			t.delete(keyKept + id)
		}
	}
}

// ReturnMark takes the retired mark of a run whose collection has been deleted back into the ledger, if there is room. It needs none in the store.
// The mark was read at one value of the catalog's Relabelled. At any other, the run may have moved to a collection that stays.
func (s *Catalog) ReturnMark(t *Tx, id string, mark *wire.KeptCrawl, relabelled int64) {
	if t.depend(keyCatalog); relabelled != s.root.GetRelabelled() {
		return
	}
	if !s.isGone(t, id) && s.collections.byID[mark.Collection] == nil && len(s.keptIn[mark.Collection]) < MaxReturnedMarks {
		t.put(keyKept+id, mark)
	}
}
