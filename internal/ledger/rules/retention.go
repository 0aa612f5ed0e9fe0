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
	Retired(Crawl)
	Deleted(id string)
	// Changed says that the catalog has another record for a retired crawl.
	Changed(id string)
}

type noListener struct{}

func (noListener) Loaded(string)  {}
func (noListener) Retired(Crawl)  {}
func (noListener) Changed(string) {}
func (noListener) Deleted(string) {}

// noteLeaving comes before a crawl's record or head is deleted. The two go in one
// revision, together with the mark of a deletion if that is the cause, in any order.
func (s *Catalog) noteLeaving(id string) {
	if c := s.crawls.byID[id]; c != nil && c.record != nil && c.head != nil && s.deleted[id] == nil {
		retired := Crawl{ID: id, Record: c.record, Spec: c.spec, Head: c.head, Files: s.storage.files[id]}
		retired.Spec.Seeds = c.seeds
		s.config.Retirements.Retired(retired)
	}
}

// absent describes a crawl that the ledger does not hold.
func (s *Catalog) absent(id string) (Crawl, error) {
	if s.deleted[id] == nil {
		return Crawl{ID: id, Label: s.collections.labels[id], Relabelled: s.root.GetRelabelled(), Kept: s.kept[id]}, ErrRetired
	}
	return Crawl{}, ErrNoCrawl
}

// IsDeleted reports whether a crawl has been deleted so lately that the store may still have its record.
func (s *Catalog) IsDeleted(id string) bool { return s.deleted[id] != nil }

func (s *Catalog) isDeleted(t *Tx, id string) bool {
	t.depend(keyDeleted + id)
	return s.deleted[id] != nil
}

// A Retention says how long ended crawls stay in the ledger. When the first is due, those that soon
// will be go with it, since a few large changes of the catalog cost far less than many small ones.
type Retention struct {
	Age    time.Duration
	Crawls int
}

// Retirable returns up to about limit of the ended and sealed crawls that are due, each with its base or after it.
func (s *Catalog) Retirable(now time.Time, r Retention, limit int) (due []*wire.RetiredCrawl) {
	const early, maxBytes = 8, 32 << 20
	var ended []*crawlState
	for _, id := range slices.Concat(s.crawls.lists[listKey{"", crawl.Finished}], s.crawls.lists[listKey{"", crawl.Cancelled}]) {
		if s.crawls.hasEndedForGood(s.crawls.byID[id]) && s.crawls.logged[id] == nil && !s.crawls.hasOpenSibling(s.crawls.byID[id]) {
			ended = append(ended, s.crawls.byID[id])
		}
	}
	slices.SortFunc(ended, func(a, b *crawlState) int { return cmp.Compare(a.record.Finished, b.record.Finished) })
	isDue := func(i int, r Retention) bool {
		return len(ended)-i > r.Crawls || ended[i].record.Finished < now.Add(-r.Age).UnixNano()
	}
	taken, may, hurried, bytes := map[string]bool{}, map[string]bool{}, s.tenantsInDoubt(), 0
	for i, c := range ended {
		inChain := c.spec.Base() != "" || len(c.head.Position.GetNeeds())+len(s.dependents[c.id])+len(s.needers[c.id]) > 0 || s.IsKept(c.id)
		if may[c.id] = isDue(i, r) || inChain && hurried[c.record.Tenant]; !may[c.id] {
			continue
		}
		group, stays := s.retiringWith(c.id, taken, may)
		if _, seen := may[stays]; stays != "" && (seen || !s.crawls.hasEndedForGood(s.crawls.byID[stays])) { // Otherwise that may yet take it along.
			may[c.id] = false
		}
		if len(due) == 0 && len(group) > 0 {
			r = Retention{r.Age - r.Age/early, r.Crawls - r.Crawls/early}
		}
		for _, id := range slices.Backward(group) {
			c := s.crawls.byID[id]
			taken[id], due = true, append(due, &wire.RetiredCrawl{Record: c.record, Seeds: c.seeds, Head: withPeriods(c), Files: s.storage.files[id]})
			bytes += len(c.record.Spec) + SeedBytes(c.seeds)
		}
		if len(due) >= limit || bytes > maxBytes {
			break
		}
	}
	return due
}

// Retire forgets some of the crawls that Retirable returned, once the catalog has the records of all. It takes along any
// of the others that they wait for. Nothing but deletion can have changed them since.
func (s *Catalog) Retire(t *Tx, ids []string, others ...string) {
	all := map[string]bool{}
	for _, id := range slices.Concat(ids, others) {
		all[id] = true
	}
	t.depend(keyRetired)
	bytes, left := map[string]int64{}, map[string]bool{}
	for _, id := range ids {
		if s.crawls.crawl(t, id) == nil || left[id] {
			continue
		}
		group, _ := s.retiringWith(id, left, all)
		for _, id := range group {
			c := s.crawls.crawl(t, id)
			bytes[c.record.Tenant] += ChargedBytes(c.head)
			left[id] = true
			s.noteRetired(t, c)
			s.forget(t, id)
		}
	}
	newest := slices.Max(slices.AppendSeq(append([]string{s.retired.GetNewest()}, ids...), maps.Keys(left)))
	t.put(keyRetired, &wire.Retirement{Newest: newest, Reviewed: !s.NeedsReview(), Counted: s.retired == nil || s.retired.Counted})
	s.checks.oweReplica(t, false, slices.Sorted(maps.Keys(left))...)
	for tenant, n := range bytes {
		s.storage.addRetiredBytes(t, tenant, n)
	}
}

// forget leaves the keys of the crawl's files to LeftoverFiles, as they may be too
// many for one transaction.
func (s *Catalog) forget(t *Tx, id string) {
	for _, key := range []string{keyCrawl, keyHead, keySeeds, keySpec} {
		t.delete(key + id)
	}
	if c := s.crawls.byID[id]; c != nil {
		s.crawls.dropParts(t, c, nil)
		s.usage.noteLeaving(t, c)
	}
}

// A Leftover is a key that is no longer needed, unless it is written again.
type Leftover struct {
	key      string
	revision int64
}

// LeftoverMarks returns the keys with which older formats guarded against a leader that stores a record late.
func (s *Catalog) LeftoverMarks() (keys []Leftover) {
	for key := range s.keys.stamps {
		if kindOf(key) == keyRetiring {
			keys = append(keys, s.keys.leftover(key))
		}
	}
	return keys
}

// ageOf returns the part of an id that it shares with those of the same half minute.
func ageOf(id string) string { return id[:min(len(id), 6)] }

// Delete forgets a crawl that has ended, in the ledger or retired, and notes that its objects are to be removed.
// One that another crawl may need is only hidden: see kept.go. It needs no room in the store. For asked, see mayBeNeeded.
func (s *Catalog) Delete(t *Tx, doomed Crawl, asked int64) error {
	return s.deleteCrawl(t, doomed, asked, false)
}

func (s *Catalog) deleteCrawl(t *Tx, doomed Crawl, asked int64, pruned bool) error {
	id, record, c := doomed.ID, doomed.Record, s.crawls.crawl(t, doomed.ID)
	if c != nil && !c.state().Ended() {
		return fmt.Errorf("%w: the crawl is %s; cancel it first", ErrConflict, c.state())
	}
	if s.isGone(t, id) {
		if !pruned && s.IsPruned(id) {
			s.discard(t, doomed, s.kept[id])
		}
		return nil
	}
	current, err := s.collections.current(t, doomed)
	if err != nil {
		return err
	} else if doomed.Kept != nil { // It is a pruned run, whose mark has retired.
		if !pruned {
			s.discard(t, doomed, doomed.Kept)
		}
		return nil
	}
	if pruned {
		if s.collections.dependOn(t, current.Record.Collection); s.IsSpared(current) {
			return nil
		}
	}
	t.depend(keyDependents + record.Tenant)
	s.schedules.noteRunDeleted(t, doomed)
	kept := &wire.KeptCrawl{Tenant: record.Tenant, Bytes: ChargedBytes(doomed.Head), At: t.env.Now.UnixNano(), Collection: current.Record.Collection}
	kept.Secret, kept.Pruned, kept.Discard = current.IsSignedIn(), pruned, doomed.Discard
	needed := s.mayBeNeeded(t, doomed, asked) || s.collections.isExternalSource(t, id) || mayBeReferenced(current) || len(s.collections.ReferencesTo(id)) > 0 || s.collections.isWhollyReferenced(id)
	if pruned && kept.Collection != "" {
		s.keepWhole(t, current, kept)
	} else {
		s.leaveCollection(t, current, kept, needed)
	}
	s.collections.setMember(t, kept.Collection, id, s.collections.memberOf(current), kept.Member)
	if needed || kept.Member != nil || s.isBase(t, doomed) || s.mayHaveRetries(id) || s.collections.awaitsBacklog(id) {
		t.put(keyKept+id, kept)
	} else {
		s.storage.addRetiredBytes(t, kept.Tenant, -s.erase(t, id, kept))
	}
	return nil
}

// leaveCollection puts in doubt a deleted crawl's sources, and the references to it if it may be needed.
func (s *Catalog) leaveCollection(t *Tx, c Crawl, kept *wire.KeptCrawl, needed bool) {
	if !c.Spec.IsImport() { // URLs have left the backlog, or never entered it, because this crawl had them.
		s.collections.doubtBacklog(t, kept.Collection, kept.Secret, "", c.ID)
	}
	if s.collections.doubtExternalSourcesOf(t, c); needed {
		s.collections.editExternalSource(t, c.ID, kept.Tenant, func(g *wire.ExternalSource) {
			if s.collections.noteLeft(t, g, kept.Collection); mayBeReferenced(c) {
				noteUnmatched(g, kept.Collection)
			}
			g.Doubted = true
		})
	}
}

// erase deletes a crawl that nothing needs. It returns what must be taken from its tenant's retired bytes.
func (s *Catalog) erase(t *Tx, id string, c *wire.KeptCrawl) (retiredBytes int64) {
	if s.crawls.crawl(t, id) == nil {
		retiredBytes = c.Bytes
	}
	if s.retries.retired[id] != nil {
		t.delete(keyRetry + id)
	}
	s.forget(t, id)
	t.delete(keyDamage + id)
	s.checks.forgetFixity(t, id, c.Tenant)
	if s.collections.labels[id] != nil {
		t.delete(keyLabel + id)
	}
	if s.accounts.IsReleased(id) {
		t.delete(keyReleased + id)
	}
	t.put(keyDeleted+id, &wire.Deletion{Tenant: c.Tenant, At: t.env.Now.UnixNano(), Pruned: s.staysPruned(c)})
	return retiredBytes
}

// Deletions returns, by crawl, the deletions that have not been forgotten.
func (s *Catalog) Deletions() map[string]*wire.Deletion { return maps.Clone(s.deleted) }

// ForgetDeletions is for crawls of which the store holds nothing any more. The replica gets a last look too.
func (s *Catalog) ForgetDeletions(t *Tx, ids []string) {
	for _, id := range ids {
		t.delete(keyDeleted + id)
	}
	s.checks.oweReplica(t, true, ids...)
}

// setDeletion charges for the mark that a deleted crawl leaves for a while.
func (s *Catalog) setDeletion(id string, deletion *wire.Deletion) {
	if old := s.deleted[id]; old != nil {
		s.footprints.charge(old.Tenant, -bytesPerCrawl)
	}
	if deletion != nil {
		s.footprints.charge(deletion.Tenant, bytesPerCrawl)
	}
	setOrDelete(s.deleted, id, deletion)
	s.indexUnapplied(id)
}
