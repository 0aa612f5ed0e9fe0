package rules

// Nobody has discarded a run that keep_days has deleted. So backups and checks reach what remains of it, until its collection is deleted.

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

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

// noteSuccession is for a run that is being pruned. One that no later run repeats yet can spare nothing, so it is examined again with the next.
func (s *Catalog) noteSuccession(t *Tx, run Crawl, kept *wire.KeptCrawl) {
	schedule := run.Record.Schedule
	if latest := s.schedules.schedule(t, schedule).Runs.GetCrawl(); latest == run.ID || s.crawls.byID[latest] != nil && !s.crawls.byID[latest].state().Ended() {
		kept.LastOf = schedule
	}
	for _, id := range s.lastOf[schedule].last(HeadsPerTxn, "") {
		if kept.Member.Finished && id < run.ID {
			s.editKept(t, id, func(earlier *wire.KeptCrawl) { earlier.LastOf, earlier.Needed, earlier.Settled = "", false, false })
		}
	}
}
