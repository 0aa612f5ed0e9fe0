package rules

// What keep_days does to an old run depends on where the run is:
//
//	in a collection:   it is pruned. It leaves the lists of crawls, and nothing of it is erased. No capture can stand
//	                   for another, since a block or a release may later show one and hide the other.
//	no longer in one:  it is spared, or moving a run or deleting a collection would hand years of captures to keep_days.
//	never in one:      it is deleted.
//
// Nobody has discarded a run that keep_days has taken. So backups and checks reach it, until a user erases it.
// Formats before 15 thinned the pruned runs of collections. Those keep what they have.

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Prune takes a run off the lists, if its schedule still says that it is too old. For asked, see mayBeNeeded.
func (s *Catalog) Prune(t *Tx, run Crawl, asked int64) error {
	keep := s.schedules.schedule(t, run.Record.Schedule).Keep()
	if keep == 0 || t.env.Now.Add(-keep).UnixNano() < run.Record.Finished {
		return nil
	}
	return s.deleteCrawl(t, run, asked, true)
}

// IsSpared reports whether keep_days leaves a run alone, since that has left its collection or outlived it, or may have.
func (s *Catalog) IsSpared(run Crawl) bool {
	if s.collections.byID[run.Record.Collection] != nil {
		return false
	} else if run.Record.Collection != "" || run.Record.HasMoved || run.Spec.ReadsCollection() {
		return true
	}
	// Formats before 15 did not note that a run had moved. Its schedule is the only sign.
	schedule, err := s.schedules.Get(run.Record.Schedule)
	if err != nil {
		return true
	}
	spec, err := schedule.Spec()
	return err != nil || spec.Collection != ""
}

// keepWhole completes the mark of a run that is being pruned in a collection.
// The mark is settled from the start, so the run is never examined, and whatever the run needs of others stays too.
func (s *Catalog) keepWhole(t *Tx, run Crawl, mark *wire.KeptCrawl) {
	mark.Member = ownMember(run)
	mark.Member.Deleted, mark.Member.Pruned, mark.Member.Whole = true, true, true
	mark.Settled, mark.Needed = true, true
	notePrunedArrival(t, mark.Tenant)
}

// notePrunedArrival makes a collection's deletion that is under way look again.
func notePrunedArrival(t *Tx, tenant string) {
	if !t.writes(keyDependents + tenant) {
		t.touch(keyDependents + tenant)
	}
}

// IsPrunedMember reports whether a crawl is a pruned run whose captures are in a collection.
func (s *Catalog) IsPrunedMember(c Crawl) bool {
	return s.IsPrunedRun(c) && s.WasPrunedMember(c)
}

// WasPrunedMember is IsPrunedMember, but stays true from the deletion of the run's collection until the run is examined.
func (s *Catalog) WasPrunedMember(c Crawl) bool { return s.markOf(c).GetMember().GetPruned() }

// PrunedIn returns the pruned runs of a collection whose marks are in the ledger. The catalog has the others.
func (s *Catalog) PrunedIn(collection string) []string {
	return slices.DeleteFunc(slices.Clone(s.keptIn[collection]), func(id string) bool {
		return !s.kept[id].Member.Pruned
	})
}

// movePruned gives a pruned run's mark another collection, and so takes it back into the ledger if it has retired.
func (s *Catalog) movePruned(t *Tx, run Crawl, to string) error {
	mark := proto.CloneOf(s.markOf(run))
	if to == "" {
		return &BoundError{"collection", "a run that keep_days has pruned is only found through its collection; name another"}
	} else if to == mark.Collection {
		return nil
	}
	s.collections.dependOn(t, mark.Collection)
	mark.Collection = to
	mark.Hidden = false // The catalog must forget the old mark.
	t.put(keyKept+run.ID, mark)
	notePrunedArrival(t, mark.Tenant)
	return nil
}

// RetiredMarks is how many pruned runs of a collection the catalog had, at one value of its Relabelled.
type RetiredMarks struct {
	Count      int
	Relabelled int64
}

// CheckNonePruned fails if deleting a collection would erase pruned runs, or with ErrStale if it cannot tell.
func (s *Catalog) CheckNonePruned(t *Tx, c *wire.CollectionRecord, retired RetiredMarks) error {
	t.depend(keyDependents + c.Tenant)
	if t.depend(keyCatalog); retired.Relabelled != s.root.GetRelabelled() {
		return ErrStale
	}
	runs := retired.Count + len(s.PrunedIn(c.Id))
	if runs == 0 || s.collections.byID[c.Id] == nil {
		return nil
	}
	return fmt.Errorf("%w: deleting the collection would erase the captures of the runs that keep_days has pruned, "+
		"of which it has %d, and those may be the only copies. List the runs with `fairshare list --collection %s --pruned` "+
		"and move them to another collection, or erase them too with erase_pruned (--erase-pruned)", ErrConflict, runs, c.Name)
}

// IsPruned reports whether a crawl is such a run, and has its mark in the ledger. Whoever has the crawl's record should ask IsPrunedRun.
func (s *Catalog) IsPruned(id string) bool { return s.staysPruned(s.kept[id]) }

// IsPrunedRun is IsPruned, but is also true of a run whose mark has retired.
func (s *Catalog) IsPrunedRun(c Crawl) bool { return s.staysPruned(s.markOf(c)) }

func (s *Catalog) staysPruned(kept *wire.KeptCrawl) bool {
	return (kept.GetPruned() || kept.GetMember().GetPruned()) && (kept.Collection == "" || s.collections.byID[kept.Collection] != nil)
}

// IsDiscarded reports whether a crawl has been deleted, and is no such run.
func (s *Catalog) IsDiscarded(id string) bool {
	return s.IsDeleted(id) || s.IsKept(id) && !s.IsPruned(id)
}

// IsInCare reports whether a pruned run is damaged, or somebody has had it checked since it was pruned.
func (s *Catalog) IsInCare(c Crawl) bool {
	f := s.checks.Fixity(c.ID)
	return s.IsPrunedRun(c) && (len(s.checks.Damage(c.ID)) > 0 || f.Verifying || f.Last.GetBegan() >= s.markOf(c).At)
}

// HidesFiles reports whether a tenant's list of files must leave a crawl out. The operator's list, whose tenant is "", has every file that is still kept.
func (s *Catalog) HidesFiles(tenant, id string) bool {
	return s.IsDeleted(id) || tenant != "" && s.IsDiscarded(id)
}

// HidesFilesOf is HidesFiles, but also knows a run whose mark has retired, and whose collection has been deleted since.
func (s *Catalog) HidesFilesOf(tenant string, c Crawl) bool {
	return s.HidesFiles(tenant, c.ID) || tenant != "" && s.markOf(c) != nil && !s.IsPrunedRun(c)
}

// Discards returns the catalog, and the crawls that it may still have in a list of files which must leave them out.
func (s *Catalog) Discards(tenant string) (*wire.Catalog, []string) {
	return s.root, s.unappliedOf(tenant, func(id string) bool { return s.HidesFiles(tenant, id) })
}

// Unfiled returns the kept crawls whose files belong in a list, but which an earlier format has taken out of the catalog.
func (s *Catalog) Unfiled(tenant string) []string {
	return s.unappliedOf(tenant, func(id string) bool {
		kept := s.kept[id]
		return !s.HidesFiles(tenant, id) && kept.GetHidden() && !kept.Filed && !kept.FiledForOperator
	})
}

func (s *Catalog) unappliedOf(tenant string, wanted func(id string) bool) (ids []string) {
	for id := range s.unapplied {
		if (tenant == "" || tenant == cmp.Or(s.kept[id].GetTenant(), s.deleted[id].GetTenant(), tenant)) && wanted(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// discard is Delete for a pruned run.
func (s *Catalog) discard(t *Tx, run Crawl, mark *wire.KeptCrawl) {
	kept := proto.CloneOf(mark)
	s.leaveCollection(t, run, kept, true)
	s.collections.setMember(t, kept.Collection, run.ID, kept.Member, nil)
	kept.Member, kept.Pruned, kept.Needed, kept.Settled = nil, false, false, false
	kept.Discard = run.Discard
	t.put(keyKept+run.ID, kept)
}

// DiscardOrphan has a pruned run whose collection has been deleted wait until its references are known.
func (s *Catalog) DiscardOrphan(t *Tx, run Crawl) {
	t.depend(keyKept + run.ID)
	if mark := s.kept[run.ID]; mark.GetMember().GetPruned() && !s.IsPruned(run.ID) {
		run.MayBeReferenced, run.Discard = true, mark.Discard
		s.discard(t, run, mark)
	}
}
