package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrRetired is the ErrNoCrawl of a crawl whose record may have moved to the
// store. It comes with a Crawl that has nothing but its ID.
var ErrRetired = fmt.Errorf("%w", ErrNoCrawl)

// A RetirementListener hears of the crawls that leave the ledger. It is called while the
// State changes, so it knows before any read finds a crawl gone. It must not call the ledger.
type RetirementListener interface {
	// Loaded says that the State was loaded afresh, so that calls may have been missed.
	// No crawl with a larger id than newestRetired has retired yet.
	Loaded(newestRetired string)
	Retired(id string, record *wire.RetiredCrawl)
	Deleted(id string)
}

type noListener struct{}

func (noListener) Loaded(string)                      {}
func (noListener) Retired(string, *wire.RetiredCrawl) {}
func (noListener) Deleted(string)                     {}

// noteLeaving comes before a crawl's record or head is deleted. The two go in one
// revision, together with the mark of a deletion if that is the cause, in any order.
func (s *State) noteLeaving(id string) {
	if c := s.crawls[id]; c != nil && c.record != nil && c.head != nil && s.deleted[id] == nil {
		s.config.Retirements.Retired(id, s.retiredCrawl(c))
	}
}

// absent describes a crawl that the ledger does not hold.
func (s *State) absent(id string) (Crawl, error) {
	if s.deleted[id] == nil {
		return Crawl{ID: id}, ErrRetired
	}
	return Crawl{}, ErrNoCrawl
}

// IsDeleted reports whether a crawl has been deleted so lately that the store may still have its record.
func (s *State) IsDeleted(id string) bool { return s.deleted[id] != nil }

func (t *Tx) isDeleted(id string) bool {
	t.depend(keyDeleted + id)
	return t.deleted[id] != nil
}

func (s *State) retiredCrawl(c *crawlState) *wire.RetiredCrawl {
	return &wire.RetiredCrawl{Record: c.record, Seeds: c.seeds, Head: c.head, Files: s.files[c.id]}
}

// Retirable returns, by id, the oldest (at most limit) of the ended and sealed
// crawls: those that ended before a time, and any beyond the latest keep.
func (s *State) Retirable(before time.Time, keep, limit int) map[string]*wire.RetiredCrawl {
	var ended []*crawlState
	for _, id := range slices.Concat(s.lists[listKey{"", crawl.Finished}], s.lists[listKey{"", crawl.Cancelled}]) {
		if s.hasEndedForGood(s.crawls[id]) && s.logged[id] == nil && s.crawls[s.crawls[id].spec.DedupAgainst] == nil { // see bases.go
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
	return due
}

// BeginRetiring must come before a term stores a crawl's record. It reports false if the crawl has left.
//
// A leader can freeze at any point, and store the record long after the crawl was deleted. So the
// deletion is not forgotten unless the term that began has said, by EndRetiring, that its uploads are over.
func (t *Tx) BeginRetiring(id string, term Term) bool {
	if t.crawl(id) == nil {
		return false
	}
	t.noteRetiring(id, term)
	return true
}

func (t *Tx) noteRetiring(id string, term Term) {
	if t.depend(keyRetiring + id); t.retiring[id] == "" {
		t.putBytes(keyRetiring+id, []byte(term.name()))
	}
}

// EndRetiring says that a term has stored a crawl's record, and will not do so again.
func (t *Tx) EndRetiring(id string, term Term) {
	if t.retiring[id] == term.name() {
		t.delete(keyRetiring + id)
	}
}

// MayComeBack reports whether a leader may yet store a crawl's record.
func (s *State) MayComeBack(id string) bool { return s.retiring[id] != "" }

// Retire forgets crawls that Retirable returned, once the store has their
// records. Nothing but deletion can have changed them since.
func (t *Tx) Retire(ids []string) {
	t.depend(keyRetired)
	t.put(keyRetired, &wire.Retirement{
		Newest: max(t.retired.GetNewest(), slices.Max(ids)), MarkedSince: cmp.Or(t.MarkedSince(), t.env.Now.Unix()),
		Reviewed: !t.NeedsReview(), Encrypted: !t.NeedsEncryption(),
	})
	bytes := map[string]int64{}
	for _, id := range ids {
		if c := t.crawl(id); c != nil {
			bytes[c.record.Tenant] += chargedBytes(c.head)
			t.noteRetired(c)
		}
		t.forget(id)
	}
	for tenant, n := range bytes {
		t.addRetiredBytes(tenant, n)
	}
}

// MarkedSince returns the Unix time from which retiring crawls have been marked in the store by when they were sealed, or zero.
func (s *State) MarkedSince() int64 { return s.retired.GetMarkedSince() }

// forget leaves the keys of the crawl's files to LeftoverFiles, as they may be too
// many for one transaction.
func (t *Tx) forget(id string) {
	for _, key := range []string{keyCrawl, keyHead, keySeeds, keySpec} {
		t.delete(key + id)
	}
}

// A Leftover is a key that is no longer needed, unless it is written again.
type Leftover struct {
	key      string
	revision int64
}

func (s *State) leftover(key string) Leftover { return Leftover{key, s.stamps[key].revision} }

// Drop deletes a leftover.
func (t *Tx) Drop(l Leftover) {
	if t.stamps[l.key].revision == l.revision {
		t.depend(l.key)
		t.delete(l.key)
	}
}

// LeftoverFiles returns the keys of files whose crawls have left the ledger.
func (s *State) LeftoverFiles() (keys []Leftover) {
	for id, files := range s.files {
		if s.crawls[id] == nil {
			for _, file := range files {
				keys = append(keys, s.leftover(fileKey(id, file.Start)))
			}
		}
	}
	return keys
}

// LeftoverRequests returns the idempotency keys that were first used before a time, unless their crawls are in the ledger.
func (s *State) LeftoverRequests(before time.Time) (keys []Leftover) {
	oldest := CrawlIDPrefix(before)
	for age, digests := range s.requestsByAge { // A day has millions, and every change waits while they are looked at.
		if age > oldest {
			continue
		}
		for digest := range digests {
			if id := s.requests[digest].Crawl; id < oldest && s.crawls[id] == nil {
				keys = append(keys, s.leftover(keyRequest+digest))
			}
		}
	}
	return keys
}

// ageOf returns the part of an id that it shares with those of the same half minute.
func ageOf(id string) string { return id[:min(len(id), 6)] }

// Delete forgets a crawl that has ended, in the ledger or retired, and notes that
// its objects are to be removed. One that has retries is only hidden: see retries.go.
// It needs no room in the store. For asked, see checkNoDependents.
func (t *Tx) Delete(doomed Crawl, asked int64) error {
	id, record, c := doomed.ID, doomed.Record, t.crawl(doomed.ID)
	if c != nil && !c.state().Ended() {
		return fmt.Errorf("%w: the crawl is %s; cancel it first", ErrConflict, c.state())
	}
	if t.isGone(id) {
		return nil
	}
	if err := t.checkNoDependents(doomed, asked); err != nil {
		return err
	}
	t.noteRunDeleted(doomed)
	kept := &wire.KeptCrawl{Tenant: record.Tenant, Bytes: chargedBytes(doomed.Head)}
	if t.mayHaveRetries(id) {
		t.put(keyKept+id, kept)
	} else {
		t.erase(id, kept)
	}
	return nil
}

// erase deletes a crawl that nothing needs.
func (t *Tx) erase(id string, c *wire.KeptCrawl) {
	if t.crawl(id) == nil {
		t.addRetiredBytes(c.Tenant, -c.Bytes)
	}
	if t.retries.retired[id] != nil {
		t.delete(keyRetry + id)
	}
	t.forget(id)
	t.delete(keyDamage + id)
	t.put(keyDeleted+id, &wire.Deletion{Tenant: c.Tenant, At: t.env.Now.UnixNano()})
}

// Deletions returns, by crawl, the deletions that have not been forgotten.
func (s *State) Deletions() map[string]*wire.Deletion { return maps.Clone(s.deleted) }

// ForgetDeletion is for a crawl of which the store holds nothing any more.
func (t *Tx) ForgetDeletion(id string) { t.delete(keyDeleted + id) }
