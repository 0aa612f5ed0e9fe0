package rules

// Nobody has discarded a run that keep_days has deleted. So backups and checks reach what remains of it, until its collection is deleted.

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// IsPruned reports whether a crawl is such a run, and has its mark in the ledger. Whoever has the crawl's record should ask IsPrunedRun.
func (s *State) IsPruned(id string) bool { return s.staysPruned(s.catalog.kept[id]) }

// IsPrunedRun is IsPruned, but is also true of a run whose mark has retired.
func (s *State) IsPrunedRun(c Crawl) bool { return s.staysPruned(s.markOf(c)) }

func (s *State) staysPruned(kept *wire.KeptCrawl) bool {
	return (kept.GetPruned() || kept.GetMember().GetPruned()) && (kept.Collection == "" || s.collections.byID[kept.Collection] != nil)
}

// IsDiscarded reports whether a crawl has been deleted, and is no such run.
func (s *State) IsDiscarded(id string) bool {
	return s.IsDeleted(id) || s.IsKept(id) && !s.IsPruned(id)
}

// IsInCare reports whether a pruned run is damaged, or somebody has had it checked since it was pruned.
func (s *State) IsInCare(c Crawl) bool {
	f := s.Fixity(c.ID)
	return s.IsPrunedRun(c) && (len(s.Damage(c.ID)) > 0 || f.Verifying || f.Last.GetBegan() >= s.markOf(c).At)
}

// HidesFiles reports whether a tenant's list of files must leave a crawl out. The operator's list, whose tenant is "", has every file that is still kept.
func (s *State) HidesFiles(tenant, id string) bool {
	return s.IsDeleted(id) || tenant != "" && s.IsDiscarded(id)
}

// Discards returns the catalog, and the crawls that it may still have in a list of files which must leave them out.
func (s *State) Discards(tenant string) (*wire.Catalog, []string) {
	return s.catalog.root, s.unappliedOf(tenant, func(id string) bool { return s.HidesFiles(tenant, id) })
}

// Unfiled returns the kept crawls whose files belong in a list, but which an earlier format has taken out of the catalog.
func (s *State) Unfiled(tenant string) []string {
	return s.unappliedOf(tenant, func(id string) bool {
		kept := s.catalog.kept[id]
		return !s.HidesFiles(tenant, id) && kept.GetHidden() && !kept.Filed && !kept.FiledForOperator
	})
}

func (s *State) unappliedOf(tenant string, wanted func(id string) bool) (ids []string) {
	for id := range s.catalog.unapplied {
		if (tenant == "" || tenant == cmp.Or(s.catalog.kept[id].GetTenant(), s.deleted[id].GetTenant(), tenant)) && wanted(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// discard is Delete for a pruned run.
func (t *Tx) discard(run Crawl, mark *wire.KeptCrawl) {
	kept := proto.CloneOf(mark)
	t.leaveCollection(run, kept, true)
	t.setMember(kept.Collection, run.ID, kept.Member, nil)
	kept.Member, kept.Pruned, kept.Needed, kept.Settled = nil, false, false, false
	kept.Discard = run.Discard
	t.put(keyKept+run.ID, kept)
}

// noteSuccession is for a run that is being pruned. One that no later run repeats yet can spare nothing, so it is examined again with the next.
func (t *Tx) noteSuccession(run Crawl, kept *wire.KeptCrawl) {
	schedule := run.Record.Schedule
	if latest := t.schedule(schedule).Runs.GetCrawl(); latest == run.ID || t.crawls[latest] != nil && !t.crawls[latest].state().Ended() {
		kept.LastOf = schedule
	}
	for _, id := range t.catalog.lastOf[schedule].last(HeadsPerTxn, "") {
		if kept.Member.Finished && id < run.ID {
			t.editKept(id, func(earlier *wire.KeptCrawl) { earlier.LastOf, earlier.Needed, earlier.Settled = "", false, false })
		}
	}
}
