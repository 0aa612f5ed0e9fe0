package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// keysPerTxn bounds a transaction that only deletes.
const keysPerTxn = 1024

// ErrRetired is the ErrNoCrawl of a crawl whose record may have moved to the
// store. It comes with a Crawl that has nothing but its ID.
var ErrRetired = fmt.Errorf("%w", ErrNoCrawl)

// absent describes a crawl that the ledger does not hold.
func (s *state) absent(id string) (Crawl, error) {
	if (s.recall.crawls[id] != nil || id <= s.recall.floor(listKey{})) && s.deleted[id] == nil {
		return Crawl{ID: id}, ErrRetired
	}
	return Crawl{}, ErrNoCrawl
}

// IsDeleted reports whether a crawl has been deleted so lately that the store may
// still have its record. It is as new as this coordinator's last read.
func (l *Ledger) IsDeleted(id string) (deleted bool) {
	l.mirror.view(func(s *state) { deleted = s.deleted[id] != nil })
	return deleted
}

func (t *tx) isDeleted(id string) bool {
	t.depend(keyDeleted + id)
	return t.deleted[id] != nil
}

func (s *state) retiredCrawl(c *crawlState) *wire.RetiredCrawl {
	return &wire.RetiredCrawl{Record: c.record, Seeds: c.seeds, Head: c.head, Files: s.files[c.id]}
}

// Retirable returns, by id, the oldest (at most limit) of the ended and sealed
// crawls: those that ended before a time, and any beyond the latest keep.
func (l *Ledger) Retirable(ctx context.Context, before time.Time, keep, limit int) (map[string]*wire.RetiredCrawl, error) {
	return read(ctx, l, func(s *state) (map[string]*wire.RetiredCrawl, error) {
		var ended []*crawlState
		for _, id := range slices.Concat(s.lists[listKey{"", crawl.Finished}], s.lists[listKey{"", crawl.Cancelled}]) {
			if s.logged[id] == nil {
				ended = append(ended, s.crawls[id])
			}
		}
		slices.SortFunc(ended, func(a, b *crawlState) int { return cmp.Compare(a.record.Finished, b.record.Finished) })
		due := map[string]*wire.RetiredCrawl{}
		for i, c := range ended {
			if i == limit || len(ended)-i <= keep && c.record.Finished >= before.UnixNano() {
				break
			}
			due[c.id] = s.retiredCrawl(c)
		}
		return due, nil
	})
}

// Retire forgets crawls that Retirable returned, once the store has their
// records. Nothing but deletion can have changed them since.
func (term *Term) Retire(ctx context.Context, ids []string) error {
	for part := range slices.Chunk(ids, headsPerTxn) {
		err := term.update(ctx, term.ledger.control, func(t *tx) {
			t.depend(keyRetired)
			t.put(keyRetired, &wire.Retirement{Newest: max(t.retired.GetNewest(), slices.Max(part))})
			for _, id := range part {
				t.forget(id)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// forget leaves the keys of the crawl's files to DropFiles, as they may be too
// many for one transaction.
func (t *tx) forget(id string) {
	for _, key := range []string{keyCrawl, keyHead, keySeeds} {
		t.delete(key + id)
	}
}

// DropFiles deletes the keys of files whose crawls have left the ledger.
func (term *Term) DropFiles(ctx context.Context) error {
	return term.deleteKeys(ctx, func(s *state) (keys []string) {
		for id, files := range s.files {
			if s.crawls[id] == nil {
				for _, file := range files {
					keys = append(keys, fileKey(id, file.Start))
				}
			}
		}
		return keys
	})
}

// deleteKeys deletes the keys that choose returns, unless they are written again meanwhile.
func (term *Term) deleteKeys(ctx context.Context, choose func(*state) []string) error {
	var keys []string
	var revision int64
	term.ledger.mirror.view(func(s *state) { keys, revision = choose(s), s.revision })
	for part := range slices.Chunk(keys, keysPerTxn) {
		err := term.update(ctx, term.ledger.control, func(t *tx) {
			for _, key := range part {
				if written, ok := t.stamps[key]; ok && written.revision <= revision {
					t.depend(key)
					t.delete(key)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Delete forgets a crawl that has ended, in the ledger or retired, and notes that
// its objects are to be removed. It needs no room in the store.
func (l *Ledger) Delete(ctx context.Context, id string, record *wire.CrawlRecord) error {
	return l.update(ctx, l.control, func(t *tx) error {
		if c := t.crawl(id); c != nil && !c.state().Ended() {
			return fmt.Errorf("%w: the crawl is %s; cancel it first", ErrConflict, c.state())
		}
		if t.isDeleted(id) {
			return nil
		}
		t.forget(id)
		t.put(keyDeleted+id, &wire.Deletion{Tenant: record.Tenant, At: t.now.UnixNano()})
		if t.depend(keyRequest + record.Request); t.requests[record.Request].GetCrawl() == id {
			t.delete(keyRequest + record.Request)
		}
		return nil
	})
}

// Deletions returns, by crawl, the deletions that have not been forgotten.
func (l *Ledger) Deletions() (deletions map[string]*wire.Deletion) {
	l.mirror.view(func(s *state) { deletions = maps.Clone(s.deleted) })
	return deletions
}

// ForgetDeletions is for crawls of which the store holds nothing any more.
func (term *Term) ForgetDeletions(ctx context.Context, ids []string) error {
	return term.updateEach(ctx, ids, func(t *tx, id string) { t.delete(keyDeleted + id) })
}

// ExpireRequests forgets the idempotency keys of retired crawls: those that were
// made before a time, and any beyond the latest keep.
func (term *Term) ExpireRequests(ctx context.Context, before time.Time, keep int) error {
	return term.deleteKeys(ctx, func(s *state) (keys []string) {
		oldest := crawlIDPrefix(before)
		if excess := len(s.requests) - keep; excess > 0 {
			ids := make([]string, 0, len(s.requests))
			for _, request := range s.requests {
				ids = append(ids, request.Crawl)
			}
			slices.Sort(ids)
			oldest = max(oldest, ids[excess-1]+"\x00")
		}
		for digest, request := range s.requests {
			if request.Crawl < oldest && s.crawls[request.Crawl] == nil {
				keys = append(keys, keyRequest+digest)
			}
		}
		return keys
	})
}
