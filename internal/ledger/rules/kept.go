package rules

// A crawl that is deleted while another may need its pages is only kept out of sight. It is in use while it has a retry, or is the base
// of a schedule or of a crawl in the ledger. Nothing new can begin to use it. Once it is idle, the leader examines
// whether retired crawls have revisits that name it (package catalog). If so it is needed, until a deletion in its chain puts that in doubt.

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

type catalogState struct {
	root      *wire.Catalog
	kept      map[string]*wire.KeptCrawl
	keptOf    sortedSets[string]         // by tenant
	doubted   map[string]*wire.KeptCrawl // those that are not known to be needed
	unapplied map[string]bool            // deleted crawls that the catalog may still list
}

func newCatalogState() catalogState {
	return catalogState{keptOf: sortedSets[string]{}, kept: map[string]*wire.KeptCrawl{}, doubted: map[string]*wire.KeptCrawl{}, unapplied: map[string]bool{}}
}

func (s *State) setKept(id string, kept *wire.KeptCrawl) {
	if old := s.catalog.kept[id]; old != nil && kept == nil {
		s.catalog.keptOf.edit(old.Tenant, id, (*sortedSet).remove)
		s.footprints[old.Tenant] -= bytesPerRequest
	} else if old == nil && kept != nil {
		s.catalog.keptOf.edit(kept.Tenant, id, (*sortedSet).add)
		s.footprints[kept.Tenant] += bytesPerRequest
	}
	if kept.GetThinned() {
		s.config.Retirements.Changed(id)
	}
	setOrDelete(s.catalog.kept, id, kept)
	if delete(s.catalog.doubted, id); kept != nil && !kept.Needed {
		s.catalog.doubted[id] = kept
	}
	s.indexUnapplied(id)
}

func (s *State) indexUnapplied(id string) {
	delete(s.catalog.unapplied, id)
	if kept, deletion := s.catalog.kept[id], s.deleted[id]; kept != nil && !kept.Hidden || deletion != nil && !deletion.Removed {
		s.catalog.unapplied[id] = true
	}
}

// IsKept reports whether a crawl has been deleted, and exists only for others.
func (s *State) IsKept(id string) bool { return s.catalog.kept[id] != nil }

// isGone reports whether a crawl is deleted as far as users can tell.
func (t *Tx) isGone(id string) bool {
	t.depend(keyKept + id)
	return t.isDeleted(id) || t.IsKept(id)
}

// editKept changes a copy of a crawl's mark, if it has one.
func (t *Tx) editKept(id string, edit func(*wire.KeptCrawl)) {
	if t.depend(keyKept + id); t.IsKept(id) {
		kept := proto.CloneOf(t.catalog.kept[id])
		edit(kept)
		t.put(keyKept+id, kept)
	}
}

func (s *State) isInUse(id string) bool {
	return s.mayHaveRetries(id) || len(s.dependents[id]) > 0 || len(s.schedules.bases[id]) > 0
}

// tenantsInDoubt returns those whose chains should retire at once, so that a kept crawl can be examined.
func (s *State) tenantsInDoubt() map[string]bool {
	tenants := map[string]bool{}
	for id, kept := range s.catalog.doubted {
		tenants[kept.Tenant] = tenants[kept.Tenant] || len(s.dependents[id]) > 0
	}
	return tenants
}

// Kept is the deleted crawls and the catalog, at one revision.
type Kept struct {
	Catalog  *wire.Catalog
	Doubted  map[string]*wire.KeptCrawl // that are idle
	InLedger map[string]bool            // of those
	Bytes    map[string]int64           // of all that are idle
}

// IsIdle reports whether a crawl has been deleted, and is not in use.
func (k Kept) IsIdle(id string) bool {
	_, idle := k.Bytes[id]
	return idle
}

// Kept returns what the leader needs to examine the kept crawls, apart from those that it passes over.
// A deletion that the catalog has lacked since before overdue puts all of its tenant's in doubt, since a full store takes no change.
func (s *State) Kept(overdue time.Time, passOver func(id, tenant string) bool) Kept {
	k := Kept{s.catalog.root, map[string]*wire.KeptCrawl{}, map[string]bool{}, map[string]int64{}}
	tenants, behind := map[string]bool{}, map[string]bool{}
	doubt := func(id string) {
		if kept := s.catalog.kept[id]; !s.isInUse(id) && !passOver(id, kept.Tenant) {
			k.Doubted[id], k.InLedger[id], tenants[kept.Tenant] = kept, s.crawls[id] != nil, true
		}
	}
	for id := range s.catalog.doubted {
		doubt(id)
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
			if !s.isInUse(id) {
				k.Bytes[id] = s.catalog.kept[id].Bytes
			}
		}
	}
	if len(tenants) > 0 {
		for id := range s.catalog.unapplied {
			if s.IsDeleted(id) {
				k.Bytes[id] = 0
			}
		}
	}
	return k
}

// EraseKept completes the deletion of crawls that have been found unneeded.
func (t *Tx) EraseKept(ids []string) {
	bytes := map[string]int64{}
	for _, id := range ids {
		if t.depend(keyKept + id); t.IsKept(id) && !t.isInUse(id) {
			kept := t.catalog.kept[id]
			bytes[kept.Tenant] -= t.erase(id, kept)
			t.delete(keyKept + id)
		}
	}
	for tenant, n := range bytes {
		t.addRetiredBytes(tenant, n)
	}
}

// NoteNeeded ends the doubt about a crawl, unless another has come since it was examined.
func (t *Tx) NoteNeeded(id string, examined Kept) {
	if kept := examined.Doubted[id]; kept != nil && !kept.Needed && kept == t.catalog.kept[id] {
		t.editKept(id, func(kept *wire.KeptCrawl) { kept.Needed = true })
	}
}

// Catalog returns nil until its first change.
func (s *State) Catalog() *wire.Catalog { return s.catalog.root }

// UnappliedDeletions returns the catalog, and the deleted crawls that it may still list.
func (s *State) UnappliedDeletions() (*wire.Catalog, []string) {
	return s.catalog.root, slices.Collect(maps.Keys(s.catalog.unapplied))
}

// Applied is what a change of the catalog has done about deleted and relabelled crawls.
type Applied struct {
	Labels          map[string]*wire.Label
	Removed, Hidden []string
	Doubted         []string         // the parents of those that it has removed
	Thinned         map[string]int64 // the bytes that are left of each
}

// ChangeCatalog reports false if another change has taken that version.
func (t *Tx) ChangeCatalog(next *wire.Catalog, applied Applied) bool {
	if t.depend(keyCatalog); t.catalog.root.GetVersion() != next.Version-1 {
		return proto.Equal(t.catalog.root, next) // an earlier try may have landed
	}
	t.put(keyCatalog, next)
	t.dropLabels(applied.Labels)
	for _, id := range applied.Removed {
		if t.isDeleted(id) {
			t.put(keyDeleted+id, &wire.Deletion{Tenant: t.deleted[id].Tenant, At: t.deleted[id].At, Removed: true})
		}
	}
	freed := map[string]int64{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Concat(applied.Hidden, applied.Doubted), maps.Keys(applied.Thinned))))) {
		t.editKept(id, func(kept *wire.KeptCrawl) {
			if left, thinned := applied.Thinned[id]; thinned {
				freed[kept.Tenant] += kept.Bytes - left
				kept.Bytes, kept.Thinned = left, true
			}
			kept.Hidden = kept.Hidden || slices.Contains(applied.Hidden, id)
			kept.Needed = kept.Needed && !slices.Contains(applied.Doubted, id)
		})
	}
	for tenant, n := range freed {
		t.addRetiredBytes(tenant, -n)
	}
	return true
}
