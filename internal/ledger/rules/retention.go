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
func (s *State) noteLeaving(id string) {
	if c := s.crawls[id]; c != nil && c.record != nil && c.head != nil && s.deleted[id] == nil {
		retired := Crawl{ID: id, Record: c.record, Spec: c.spec, Head: c.head, Files: s.files[id]}
		retired.Spec.Seeds = c.seeds
		s.config.Retirements.Retired(retired)
	}
}

// absent describes a crawl that the ledger does not hold.
func (s *State) absent(id string) (Crawl, error) {
	if s.deleted[id] == nil {
		return Crawl{ID: id, Label: s.collections.labels[id], Relabelled: s.catalog.root.GetRelabelled(), Kept: s.catalog.kept[id]}, ErrRetired
	}
	return Crawl{}, ErrNoCrawl
}

// IsDeleted reports whether a crawl has been deleted so lately that the store may still have its record.
func (s *State) IsDeleted(id string) bool { return s.deleted[id] != nil }

func (t *Tx) isDeleted(id string) bool {
	t.depend(keyDeleted + id)
	return t.deleted[id] != nil
}

// A Retention says how long ended crawls stay in the ledger. When the first is due, those that soon
// will be go with it, since a few large changes of the catalog cost far less than many small ones.
type Retention struct {
	Age    time.Duration
	Crawls int
}

// Retirable returns up to about limit of the ended and sealed crawls that are due, each with its base or after it.
func (s *State) Retirable(now time.Time, r Retention, limit int) (due []*wire.RetiredCrawl) {
	const early, maxBytes = 8, 32 << 20
	var ended []*crawlState
	for _, id := range slices.Concat(s.lists[listKey{"", crawl.Finished}], s.lists[listKey{"", crawl.Cancelled}]) {
		if s.hasEndedForGood(s.crawls[id]) && s.logged[id] == nil {
			ended = append(ended, s.crawls[id])
		}
	}
	slices.SortFunc(ended, func(a, b *crawlState) int { return cmp.Compare(a.record.Finished, b.record.Finished) })
	isDue := func(i int, r Retention) bool {
		return len(ended)-i > r.Crawls || ended[i].record.Finished < now.Add(-r.Age).UnixNano()
	}
	taken, may, hurried, bytes := map[string]bool{}, map[string]bool{}, s.tenantsInDoubt(), 0
	for i, c := range ended {
		inChain := c.spec.Base() != "" || len(c.head.Position.GetNeeds())+len(s.dependents[c.id])+len(s.catalog.needers[c.id]) > 0 || s.IsKept(c.id)
		if may[c.id] = isDue(i, r) || inChain && hurried[c.record.Tenant]; !may[c.id] {
			continue
		}
		group, stays := s.retiringWith(c.id, taken, may)
		if _, seen := may[stays]; stays != "" && (seen || !s.hasEndedForGood(s.crawls[stays])) { // Otherwise that may yet take it along.
			may[c.id] = false
		}
		if len(due) == 0 && len(group) > 0 {
			r = Retention{r.Age - r.Age/early, r.Crawls - r.Crawls/early}
		}
		for _, id := range slices.Backward(group) {
			c := s.crawls[id]
			taken[id], due = true, append(due, &wire.RetiredCrawl{Record: c.record, Seeds: c.seeds, Head: c.head, Files: s.files[id]})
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
func (t *Tx) Retire(ids []string, others ...string) {
	all := map[string]bool{}
	for _, id := range slices.Concat(ids, others) {
		all[id] = true
	}
	t.depend(keyRetired)
	bytes, left := map[string]int64{}, map[string]bool{}
	for _, id := range ids {
		if t.crawl(id) == nil || left[id] {
			continue
		}
		group, _ := t.retiringWith(id, left, all)
		for _, id := range group {
			c := t.crawl(id)
			bytes[c.record.Tenant] += ChargedBytes(c.head)
			left[id] = true
			t.noteRetired(c)
			t.forget(id)
		}
	}
	newest := slices.Max(slices.AppendSeq(append([]string{t.retired.GetNewest()}, ids...), maps.Keys(left)))
	t.put(keyRetired, &wire.Retirement{Newest: newest, Reviewed: !t.NeedsReview(), Counted: t.retired == nil || t.retired.Counted})
	t.oweReplica(false, slices.Sorted(maps.Keys(left))...)
	for tenant, n := range bytes {
		t.addRetiredBytes(tenant, n)
	}
}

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

// LeftoverMarks returns the keys with which older formats guarded against a leader that stores a record late.
func (s *State) LeftoverMarks() (keys []Leftover) {
	for key := range s.stamps {
		if kindOf(key) == keyRetiring {
			keys = append(keys, s.leftover(key))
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

// Delete forgets a crawl that has ended, in the ledger or retired, and notes that its objects are to be removed.
// One that another crawl may need is only hidden: see kept.go. It needs no room in the store. For asked, see mayBeNeeded.
func (t *Tx) Delete(doomed Crawl, asked int64) error { return t.deleteCrawl(doomed, asked, false) }

// Prune is Delete for a run, if its schedule still says that it is too old. Its collection loses nothing until it has been examined.
func (t *Tx) Prune(run Crawl, asked int64) error {
	if keep := t.schedule(run.Record.Schedule).Keep(); keep == 0 || t.env.Now.Add(-keep).UnixNano() < run.Record.Finished {
		return nil
	}
	return t.deleteCrawl(run, asked, true)
}

func (t *Tx) deleteCrawl(doomed Crawl, asked int64, pruned bool) error {
	id, record, c := doomed.ID, doomed.Record, t.crawl(doomed.ID)
	if c != nil && !c.state().Ended() {
		return fmt.Errorf("%w: the crawl is %s; cancel it first", ErrConflict, c.state())
	}
	if t.isGone(id) {
		if !pruned && t.IsPruned(id) {
			t.discard(doomed, t.catalog.kept[id])
		}
		return nil
	}
	current, err := t.current(doomed)
	if err != nil {
		return err
	} else if doomed.Kept != nil { // It is a pruned run, whose mark has retired.
		if !pruned {
			t.discard(doomed, doomed.Kept)
		}
		return nil
	}
	t.depend(keyDependents + record.Tenant)
	t.noteRunDeleted(doomed)
	kept := &wire.KeptCrawl{Tenant: record.Tenant, Bytes: ChargedBytes(doomed.Head), At: t.env.Now.UnixNano(), Collection: current.Record.Collection}
	kept.Secret, kept.Pruned, kept.Discard = current.IsSignedIn(), pruned, doomed.Discard
	needed := t.mayBeNeeded(doomed, asked) || t.isExternalSource(id) || mayBeReferenced(current) || len(t.ReferencesTo(id)) > 0 || t.isWhollyReferenced(id)
	if t.collections.byID[kept.Collection] != nil && pruned {
		kept.Member = ownMember(current)
		kept.Member.Deleted, kept.Member.Pruned = true, true
		t.noteSuccession(current, kept)
	} else {
		t.leaveCollection(current, kept, needed)
	}
	t.setMember(kept.Collection, id, t.memberOf(current), kept.Member)
	if needed || kept.Member != nil || t.isBase(doomed) || t.mayHaveRetries(id) || t.awaitsBacklog(id) {
		t.put(keyKept+id, kept)
	} else {
		t.addRetiredBytes(kept.Tenant, -t.erase(id, kept))
	}
	return nil
}

// leaveCollection puts in doubt a deleted crawl's sources, and the references to it if it may be needed.
func (t *Tx) leaveCollection(c Crawl, kept *wire.KeptCrawl, needed bool) {
	if t.doubtExternalSourcesOf(c); needed {
		t.editExternalSource(c.ID, kept.Tenant, func(g *wire.ExternalSource) {
			if t.noteLeft(g, kept.Collection); mayBeReferenced(c) {
				noteUnmatched(g, kept.Collection)
			}
			g.Doubted = true
		})
	}
}

// erase deletes a crawl that nothing needs. It returns what must be taken from its tenant's retired bytes.
func (t *Tx) erase(id string, c *wire.KeptCrawl) (retiredBytes int64) {
	if t.crawl(id) == nil {
		retiredBytes = c.Bytes
	}
	if t.retries.retired[id] != nil {
		t.delete(keyRetry + id)
	}
	t.forget(id)
	t.delete(keyDamage + id)
	t.forgetFixity(id, c.Tenant)
	if t.collections.labels[id] != nil {
		t.delete(keyLabel + id)
	}
	if t.IsReleased(id) {
		t.delete(keyReleased + id)
	}
	t.put(keyDeleted+id, &wire.Deletion{Tenant: c.Tenant, At: t.env.Now.UnixNano(), Pruned: t.staysPruned(c)})
	return retiredBytes
}

// Deletions returns, by crawl, the deletions that have not been forgotten.
func (s *State) Deletions() map[string]*wire.Deletion { return maps.Clone(s.deleted) }

// ForgetDeletions is for crawls of which the store holds nothing any more. The replica gets a last look too.
func (t *Tx) ForgetDeletions(ids []string) {
	for _, id := range ids {
		t.delete(keyDeleted + id)
	}
	t.oweReplica(true, ids...)
}
