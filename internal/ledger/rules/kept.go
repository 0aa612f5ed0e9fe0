package rules

// A deleted crawl is hidden, but it is kept while other crawls may need its records. A kept crawl is in one of three states:
//
//	in use: it has a retry, or it is the base of a schedule or of a crawl in the ledger, or such a crawl needs it (needs.go).
//	idle:   none of that holds. The leader examines what retired crawls and its collection need of it (package catalog).
//	needed: the leader has found such a need. Another deletion puts that in doubt, and the leader examines the crawl again.
//
// A pruned run of a collection has such a mark too, but keeps all its records: see pruned.go.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Catalog) setKept(id string, kept *wire.KeptCrawl) {
	s.indexKept(id, s.kept[id], (*sortedSet).remove, -1)
	s.indexKept(id, kept, (*sortedSet).add, +1)
	mayHaveRetired := kept == nil && s.kept[id].GetSettled() // The crawl's record then has the mark.
	if kept.GetThinned() || mayHaveRetired {
		s.config.Retirements.Changed(id)
	}
	setOrDelete(s.kept, id, kept)
	if delete(s.doubted, id); kept != nil && !kept.Needed {
		s.doubted[id] = kept
	}
	if delete(s.overlisted, id); kept.GetMember() != nil && !kept.Member.Pruned {
		s.overlisted[id] = true
	}
	if delete(s.settled, id); kept.GetSettled() {
		s.settled[id] = true
	}
	s.indexUnapplied(id)
}

func (s *Catalog) indexKept(id string, kept *wire.KeptCrawl, edit func(*sortedSet, string), sign int) {
	if kept == nil {
		return
	}
	if s.footprints.charge(kept.Tenant, sign*bytesPerRequest); !kept.Settled {
		s.keptOf.edit(kept.Tenant, id, edit)
	}
	if kept.Member != nil {
		s.keptIn.edit(kept.Collection, id, edit)
	}
	if kept.Pruned && kept.Collection != "" || kept.Member.GetPruned() {
		s.prunedIn.edit(kept.Collection, id, edit)
	}
}

func (s *Catalog) indexUnapplied(id string) {
	delete(s.unapplied, id)
	if kept, deletion := s.kept[id], s.deleted[id]; kept != nil && (!kept.Hidden || kept.Filed != s.IsPruned(id) || !kept.Filed && !kept.FiledForOperator) || deletion != nil && !deletion.Removed {
		s.unapplied[id] = true
	}
}

// IsKept reports whether a crawl has been deleted, and exists only for others. It is false of a pruned run whose mark has retired: see Crawl.Kept.
func (s *Catalog) IsKept(id string) bool { return s.kept[id] != nil }

// WasSignedIn is for a kept crawl, whose record no longer says.
func (s *Catalog) WasSignedIn(id string) bool { return s.kept[id].GetSecret() }

// isGone reports whether a crawl is deleted as far as users can tell.
func (s *Catalog) isGone(t *Tx, id string) bool {
	t.depend(keyKept + id)
	return s.isDeleted(t, id) || s.IsKept(id)
}

// editKept changes a copy of a crawl's mark, if it has one.
func (s *Catalog) editKept(t *Tx, id string, edit func(*wire.KeptCrawl)) {
	if t.depend(keyKept + id); s.IsKept(id) {
		kept := proto.CloneOf(s.kept[id])
		if edit(kept); !kept.Settled || !proto.Equal(kept, s.kept[id]) { // Writing any other ends an exam that is under way.
			t.put(keyKept+id, kept)
		}
	}
}

func (s *Catalog) isInUse(id string) bool {
	return s.mayHaveRetries(id) || len(s.schedules.bases[id]) > 0 || s.awaitsRetirement(id) || s.collections.externals[id].GetLeft() != 0 || s.collections.isWhollyReferenced(id) || s.collections.awaitsBacklog(id)
}

// awaitsRetirement reports whether a kept crawl cannot be examined until some have left the ledger.
func (s *Catalog) awaitsRetirement(id string) bool {
	return len(s.dependents[id]) > 0 || len(s.needers[id]) > 0 || (s.kept[id].GetMember().GetPruned() || len(s.collections.ReferencesTo(id)) > 0) && s.crawls.byID[id] != nil
}

// Unexamined counts the crawls in doubt that were deleted since a time and have no retry, of one tenant. Those that have waited for longer may do so for good.
func (s *Catalog) Unexamined(tenant string, since time.Time) (n int) {
	for id, kept := range s.doubted {
		if kept.Tenant == tenant && kept.At > since.UnixNano() && !s.mayHaveRetries(id) {
			n++
		}
	}
	return n
}

// tenantsInDoubt returns those whose chains should retire at once, so that a kept crawl can be examined.
func (s *Catalog) tenantsInDoubt() map[string]bool {
	tenants := map[string]bool{}
	for id, kept := range s.doubted {
		tenants[kept.Tenant] = tenants[kept.Tenant] || s.awaitsRetirement(id)
	}
	for _, id := range s.orphans() {
		tenants[s.kept[id].Tenant] = tenants[s.kept[id].Tenant] || s.awaitsRetirement(id)
	}
	return tenants
}

// orphans returns some of the crawls that had captures in each collection which has been deleted.
func (s *Catalog) orphans() (ids []string) {
	for collection, all := range s.keptIn {
		if s.collections.byID[collection] == nil {
			ids = append(ids, all.last(KeysPerTxn, "")...)
		}
	}
	return ids
}

// Kept is the deleted crawls and the catalog, at one revision.
type Kept struct {
	Catalog     *wire.Catalog
	Doubted     map[string]*wire.KeptCrawl        // that are idle
	InLedger    map[string]bool                   // of those
	Idle        map[string]*wire.KeptCrawl        // all that have been deleted, and are not in use or settled
	Reused      map[string]bool                   // those that have been thinned, and are in use again
	Collections map[string]*wire.CollectionRecord // by idle crawl: the one that has some of its captures
}

// Kept returns what the leader needs to examine the kept crawls, apart from those that it passes over.
// A deletion that the catalog has lacked for longer than patience puts all of its tenant's in doubt, since a full store takes no change.
func (s *Catalog) Kept(now time.Time, patience time.Duration, passOver func(id, tenant string) bool) Kept {
	k := Kept{s.root, map[string]*wire.KeptCrawl{}, map[string]bool{}, map[string]*wire.KeptCrawl{}, map[string]bool{}, map[string]*wire.CollectionRecord{}}
	tenants, behind, overdue := map[string]bool{}, map[string]bool{}, now.Add(-patience)
	addIfIdle := func(id string) bool {
		kept := s.kept[id]
		if s.isInUse(id) || !kept.Thinned && s.mayComeToBeNeeded(kept, now) {
			k.Reused[id] = kept.Thinned
			return false
		}
		if k.Idle[id] = kept; kept.Member != nil {
			k.Collections[id] = s.collections.byID[kept.Collection]
		}
		return true
	}
	doubt := func(id string) {
		if kept := s.kept[id]; !passOver(id, kept.Tenant) && addIfIdle(id) {
			k.Doubted[id], k.InLedger[id], tenants[kept.Tenant] = kept, s.crawls.byID[id] != nil, true
		}
	}
	for id := range s.doubted {
		doubt(id)
	}
	for _, id := range s.orphans() {
		doubt(id)
	}
	for id := range s.unapplied {
		if d := s.deleted[id]; d != nil && d.At < overdue.UnixNano() && !behind[d.Tenant] {
			behind[d.Tenant] = true
			for _, id := range s.keptOf[d.Tenant] {
				doubt(id)
			}
		}
	}
	for tenant := range tenants {
		for _, id := range s.keptOf[tenant] {
			addIfIdle(id)
		}
	}
	if len(tenants) > 0 {
		for id := range s.unapplied {
			if s.IsDeleted(id) {
				k.Idle[id] = new(wire.KeptCrawl)
			}
		}
	}
	return k
}

// EraseKept completes the deletion of crawls that have been found unneeded. An external source waits until no collection lists it.
func (s *Catalog) EraseKept(t *Tx, ids []string) {
	bytes := map[string]int64{}
	for _, id := range ids {
		if t.depend(keyKept + id); s.IsKept(id) && !s.isInUse(id) && !s.collections.doubtExternalSource(t, id) {
			kept := s.kept[id]
			bytes[kept.Tenant] -= s.erase(t, id, kept)
			if t.delete(keyKept + id); kept.Member != nil {
				s.collections.setMember(t, kept.Collection, id, kept.Member, nil)
			}
		}
	}
	for tenant, n := range bytes {
		s.storage.addRetiredBytes(t, tenant, n)
	}
}

// NoteNeeded ends the doubt about a crawl, unless another has come since it was examined.
func (s *Catalog) NoteNeeded(t *Tx, id string, examined Kept) {
	if kept := examined.Doubted[id]; kept != nil && !kept.Needed && kept == s.kept[id] {
		s.editKept(t, id, func(kept *wire.KeptCrawl) {
			kept.Needed, kept.Unreadable = true, false
			// An earlier format may have pruned it just before the upgrade.
			kept.Settled = kept.Settled || s.IsPrunedMember(Crawl{ID: id}) && !kept.Thinned
		})
	}
}

// Root returns nil until its first change.
func (s *Catalog) Root() *wire.Catalog { return s.root }

// UnappliedDeletions returns the catalog, and the deleted crawls that it may list wrongly.
func (s *Catalog) UnappliedDeletions() (*wire.Catalog, []string) {
	return s.root, slices.Collect(maps.Keys(s.unapplied))
}

// Applied is what a change of the catalog has done about deleted and relabelled crawls.
type Applied struct {
	Labels          map[string]*wire.Label
	Removed, Hidden []string
	SignedIn        []string        // kept crawls whose records no longer say so, nor their marks yet
	Filed           map[string]bool // for each that it has hidden or thinned: whether it lists its files for its tenant
	Doubted         []string        // the parents of those that it has removed, and the crawls that are needed less
	Thinned         map[string]Thinned
	Marks           map[string]*wire.KeptCrawl // that it has taken over
}

// Thinned is what is left of a kept crawl.
type Thinned struct {
	Bytes, Listed int64
}

// Change reports false if another change has taken that version.
func (s *Catalog) Change(t *Tx, next *wire.Catalog, applied Applied) bool {
	if t.depend(keyCatalog); s.root.GetVersion() != next.Version-1 {
		return proto.Equal(s.root, next) // an earlier try may have landed
	}
	t.put(keyCatalog, next)
	s.collections.dropLabels(t, applied.Labels)
	s.dropMarks(t, applied.Marks)
	s.checks.oweReplica(t, true, slices.Sorted(maps.Keys(applied.Thinned))...)
	for _, id := range applied.Removed {
		if s.isDeleted(t, id) {
			t.put(keyDeleted+id, &wire.Deletion{Tenant: s.deleted[id].Tenant, At: s.deleted[id].At, Removed: true, Pruned: s.deleted[id].Pruned})
		}
	}
	freed := map[string]int64{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Concat(applied.Hidden, applied.Doubted, applied.SignedIn), maps.Keys(applied.Thinned))))) {
		s.editKept(t, id, func(kept *wire.KeptCrawl) {
			if filed, said := applied.Filed[id]; said {
				kept.Filed, kept.FiledForOperator, kept.Pruned = filed, true, kept.Pruned || kept.Member.GetPruned()
			}
			if left, thinned := applied.Thinned[id]; thinned {
				s.collections.doubtExternalSource(t, id)
				freed[kept.Tenant] += kept.Bytes - left.Bytes
				kept.Bytes, kept.Thinned, kept.Settled, kept.Needed = left.Bytes, true, false, false
				if was := proto.CloneOf(kept.Member); was != nil {
					if kept.Member.Urls, kept.Member.Bytes = left.Listed, left.Bytes; left.Listed == 0 {
						kept.Member = nil
					}
					s.collections.setMember(t, kept.Collection, id, was, kept.Member)
				}
			}
			kept.Secret = kept.Secret || slices.Contains(applied.SignedIn, id)
			kept.Hidden = kept.Hidden || slices.Contains(applied.Hidden, id)
			kept.Needed = kept.Needed && (kept.Settled || !slices.Contains(applied.Doubted, id))
		})
	}
	for tenant, n := range freed {
		s.storage.addRetiredBytes(t, tenant, -n)
	}
	return true
}
