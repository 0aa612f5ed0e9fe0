package rules

// A crawl that is deleted while another may need its pages is only kept out of sight. It is in use while it has a retry, or is the base
// of a schedule or of a crawl in the ledger, or one of those needs it (needs.go). Once it is idle, the leader examines what retired
// crawls and its collection need of it (package catalog). If anything, it is needed, until another deletion puts that in doubt.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

type catalogState struct {
	root       *wire.Catalog
	kept       map[string]*wire.KeptCrawl
	keptOf     sortedSets[string]         // by tenant, apart from those that are settled
	keptIn     sortedSets[string]         // by the collection that has some of their captures
	prunedIn   sortedSets[string]         // by the collection that they were in
	lastOf     sortedSets[string]         // by schedule
	needers    sortedSets[string]         // by crawl: those in the ledger that need it
	readers    sortedSets[string]         // by tenant: the crawls that read their collections, and have not ended
	doubted    map[string]*wire.KeptCrawl // those that are not known to be needed
	unapplied  map[string]bool            // deleted crawls that the catalog may list wrongly
	overlisted map[string]bool            // see HasOverlisted
	settled    map[string]bool            // the pruned runs whose marks may come to retire

	collectionDeleted int64 // the revision at which one last was
}

func newCatalogState() catalogState {
	return catalogState{
		keptOf: sortedSets[string]{}, keptIn: sortedSets[string]{}, prunedIn: sortedSets[string]{}, lastOf: sortedSets[string]{},
		needers: sortedSets[string]{}, readers: sortedSets[string]{},
		kept: map[string]*wire.KeptCrawl{}, doubted: map[string]*wire.KeptCrawl{}, unapplied: map[string]bool{}, overlisted: map[string]bool{},
		settled: map[string]bool{},
	}
}

func (s *State) setKept(id string, kept *wire.KeptCrawl) {
	s.indexKept(id, s.catalog.kept[id], (*sortedSet).remove, -1)
	s.indexKept(id, kept, (*sortedSet).add, +1)
	if kept.GetThinned() {
		s.config.Retirements.Changed(id)
	}
	setOrDelete(s.catalog.kept, id, kept)
	if delete(s.catalog.doubted, id); kept != nil && !kept.Needed {
		s.catalog.doubted[id] = kept
	}
	if delete(s.catalog.overlisted, id); kept.GetMember() != nil && !kept.Member.Pruned {
		s.catalog.overlisted[id] = true
	}
	if delete(s.catalog.settled, id); kept.GetSettled() {
		s.catalog.settled[id] = true
	}
	s.indexUnapplied(id)
}

func (s *State) indexKept(id string, kept *wire.KeptCrawl, edit func(*sortedSet, string), sign int) {
	if kept == nil {
		return
	}
	if s.footprints[kept.Tenant] += sign * bytesPerRequest; !kept.Settled {
		s.catalog.keptOf.edit(kept.Tenant, id, edit)
	}
	if kept.Member != nil {
		s.catalog.keptIn.edit(kept.Collection, id, edit)
	}
	if kept.LastOf != "" {
		s.catalog.lastOf.edit(kept.LastOf, id, edit)
	}
	if kept.Pruned && kept.Collection != "" || kept.Member.GetPruned() {
		s.catalog.prunedIn.edit(kept.Collection, id, edit)
	}
}

func (s *State) indexUnapplied(id string) {
	delete(s.catalog.unapplied, id)
	if kept, deletion := s.catalog.kept[id], s.deleted[id]; kept != nil && (!kept.Hidden || kept.Filed != s.IsPruned(id) || !kept.Filed && !kept.FiledForOperator) || deletion != nil && !deletion.Removed {
		s.catalog.unapplied[id] = true
	}
}

// IsKept reports whether a crawl has been deleted, and exists only for others. It is false of a pruned run whose mark has retired: see Crawl.Kept.
func (s *State) IsKept(id string) bool { return s.catalog.kept[id] != nil }

// WasSignedIn is for a kept crawl, whose record no longer says.
func (s *State) WasSignedIn(id string) bool { return s.catalog.kept[id].GetSecret() }

// isGone reports whether a crawl is deleted as far as users can tell.
func (t *Tx) isGone(id string) bool {
	t.depend(keyKept + id)
	return t.isDeleted(id) || t.IsKept(id)
}

// editKept changes a copy of a crawl's mark, if it has one.
func (t *Tx) editKept(id string, edit func(*wire.KeptCrawl)) {
	if t.depend(keyKept + id); t.IsKept(id) {
		kept := proto.CloneOf(t.catalog.kept[id])
		if edit(kept); !kept.Settled || !proto.Equal(kept, t.catalog.kept[id]) { // Writing any other ends an exam that is under way.
			t.put(keyKept+id, kept)
		}
	}
}

func (s *State) isInUse(id string) bool {
	return s.mayHaveRetries(id) || len(s.schedules.bases[id]) > 0 || s.awaitsRetirement(id) || s.collections.externals[id].GetLeft() != 0 || s.isWhollyReferenced(id) || s.awaitsBacklog(id)
}

// awaitsRetirement reports whether a kept crawl cannot be examined until some have left the ledger.
func (s *State) awaitsRetirement(id string) bool {
	return len(s.dependents[id]) > 0 || len(s.catalog.needers[id]) > 0 || (s.catalog.kept[id].GetMember().GetPruned() || len(s.ReferencesTo(id)) > 0) && s.crawls[id] != nil
}

// Unexamined counts the crawls in doubt that were deleted since a time and have no retry, of one tenant. Those that have waited for longer may do so for good.
func (s *State) Unexamined(tenant string, since time.Time) (n int) {
	for id, kept := range s.catalog.doubted {
		if kept.Tenant == tenant && kept.At > since.UnixNano() && !s.mayHaveRetries(id) {
			n++
		}
	}
	return n
}

// tenantsInDoubt returns those whose chains should retire at once, so that a kept crawl can be examined.
func (s *State) tenantsInDoubt() map[string]bool {
	tenants := map[string]bool{}
	for id, kept := range s.catalog.doubted {
		tenants[kept.Tenant] = tenants[kept.Tenant] || s.awaitsRetirement(id)
	}
	return tenants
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
func (s *State) Kept(now time.Time, patience time.Duration, passOver func(id, tenant string) bool) Kept {
	k := Kept{s.catalog.root, map[string]*wire.KeptCrawl{}, map[string]bool{}, map[string]*wire.KeptCrawl{}, map[string]bool{}, map[string]*wire.CollectionRecord{}}
	tenants, behind, overdue := map[string]bool{}, map[string]bool{}, now.Add(-patience)
	addIfIdle := func(id string) bool {
		kept := s.catalog.kept[id]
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
		if kept := s.catalog.kept[id]; !passOver(id, kept.Tenant) && addIfIdle(id) {
			k.Doubted[id], k.InLedger[id], tenants[kept.Tenant] = kept, s.crawls[id] != nil, true
		}
	}
	for id := range s.catalog.doubted {
		doubt(id)
	}
	for collection, ids := range s.catalog.keptIn {
		if s.collections.byID[collection] == nil {
			for _, id := range ids.last(KeysPerTxn, "") {
				doubt(id)
			}
		}
	}
	for id := range s.catalog.unapplied {
		if d := s.deleted[id]; d != nil && d.At < overdue.UnixNano() && !behind[d.Tenant] {
			behind[d.Tenant] = true
			for _, id := range s.catalog.keptOf[d.Tenant] {
				doubt(id)
			}
		}
	}
	for tenant := range tenants {
		for _, id := range s.catalog.keptOf[tenant] {
			addIfIdle(id)
		}
	}
	if len(tenants) > 0 {
		for id := range s.catalog.unapplied {
			if s.IsDeleted(id) {
				k.Idle[id] = new(wire.KeptCrawl)
			}
		}
	}
	return k
}

// EraseKept completes the deletion of crawls that have been found unneeded. An external source waits until no collection lists it.
func (t *Tx) EraseKept(ids []string) {
	bytes := map[string]int64{}
	for _, id := range ids {
		if t.depend(keyKept + id); t.IsKept(id) && !t.isInUse(id) && !t.doubtExternalSource(id) {
			kept := t.catalog.kept[id]
			bytes[kept.Tenant] -= t.erase(id, kept)
			if t.delete(keyKept + id); kept.Member != nil {
				t.setMember(kept.Collection, id, kept.Member, nil)
			}
		}
	}
	for tenant, n := range bytes {
		t.addRetiredBytes(tenant, n)
	}
}

// NoteNeeded ends the doubt about a crawl, unless another has come since it was examined.
func (t *Tx) NoteNeeded(id string, examined Kept) {
	if kept := examined.Doubted[id]; kept != nil && !kept.Needed && kept == t.catalog.kept[id] {
		t.editKept(id, func(kept *wire.KeptCrawl) { kept.Needed, kept.Unreadable = true, false })
	}
}

// Catalog returns nil until its first change.
func (s *State) Catalog() *wire.Catalog { return s.catalog.root }

// UnappliedDeletions returns the catalog, and the deleted crawls that it may list wrongly.
func (s *State) UnappliedDeletions() (*wire.Catalog, []string) {
	return s.catalog.root, slices.Collect(maps.Keys(s.catalog.unapplied))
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
	Settled       bool
}

// ChangeCatalog reports false if another change has taken that version.
func (t *Tx) ChangeCatalog(next *wire.Catalog, applied Applied) bool {
	if t.depend(keyCatalog); t.catalog.root.GetVersion() != next.Version-1 {
		return proto.Equal(t.catalog.root, next) // an earlier try may have landed
	}
	t.put(keyCatalog, next)
	t.dropLabels(applied.Labels)
	t.dropMarks(applied.Marks)
	t.oweReplica(true, slices.Sorted(maps.Keys(applied.Thinned))...)
	for _, id := range applied.Removed {
		if t.isDeleted(id) {
			t.put(keyDeleted+id, &wire.Deletion{Tenant: t.deleted[id].Tenant, At: t.deleted[id].At, Removed: true, Pruned: t.deleted[id].Pruned})
		}
	}
	freed := map[string]int64{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Concat(applied.Hidden, applied.Doubted, applied.SignedIn), maps.Keys(applied.Thinned))))) {
		t.editKept(id, func(kept *wire.KeptCrawl) {
			if filed, said := applied.Filed[id]; said {
				kept.Filed, kept.FiledForOperator, kept.Pruned = filed, true, kept.Pruned || kept.Member.GetPruned()
			}
			if left, thinned := applied.Thinned[id]; thinned {
				t.doubtExternalSource(id)
				freed[kept.Tenant] += kept.Bytes - left.Bytes
				kept.Bytes, kept.Thinned, kept.Settled, kept.Needed = left.Bytes, true, left.Settled, left.Settled
				if was := proto.CloneOf(kept.Member); was != nil {
					if kept.Member.Urls, kept.Member.Bytes = left.Listed, left.Bytes; left.Listed == 0 {
						kept.Member = nil
					}
					t.setMember(kept.Collection, id, was, kept.Member)
				}
			}
			kept.Secret = kept.Secret || slices.Contains(applied.SignedIn, id)
			kept.Hidden = kept.Hidden || slices.Contains(applied.Hidden, id)
			kept.Needed = kept.Needed && (kept.Settled || !slices.Contains(applied.Doubted, id))
		})
	}
	for tenant, n := range freed {
		t.addRetiredBytes(tenant, -n)
	}
	return true
}
