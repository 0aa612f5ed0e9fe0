package rules

// The places at which readers have met damage have keys of their own, since most
// damage is found long after its crawl has left the ledger.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

// A crawl has one place for each damaged object, up to maxDamagedPlaces. Further ones are noted when a reader
// meets them after these have been restored. A store that has lost everything can add 40 MB to the ledger.
const maxDamagedPlaces, maxDamagedCrawls = 8, 50_000

// Damage returns the places at which a crawl is known to be damaged, apart from the gaps of its head.
func (s *Checks) Damage(id string) []*wire.Ref { return s.damage[id].GetPlaces() }

// SomeDamaged returns up to n crawls that have such places. Each call may choose others.
func (s *Checks) SomeDamaged(n int) (ids []string) {
	for id := range s.damage {
		if ids = append(ids, id); len(ids) == n {
			break
		}
	}
	return ids
}

// NoteDamage adds a place to a crawl's. The objects of a deleted crawl are missing for a good reason.
func (s *Checks) NoteDamage(t *Tx, id string, place *wire.Ref) {
	t.depend(keyDamage + id)
	places := s.Damage(id)
	known := slices.ContainsFunc(places, func(p *wire.Ref) bool { return p.Object == place.Object })
	full := len(places) == maxDamagedPlaces || len(s.damage) >= maxDamagedCrawls
	if !known && !full && !s.catalog.isDeleted(t, id) {
		t.put(keyDamage+id, &wire.Damage{Places: append(slices.Clip(places), place)})
	}
}

// ForgetDamage takes a place from a crawl's.
func (s *Checks) ForgetDamage(t *Tx, id string, place *wire.Ref) {
	var rest *wire.Damage
	if places := slices.DeleteFunc(slices.Clone(s.Damage(id)), func(p *wire.Ref) bool { return proto.Equal(p, place) }); len(places) > 0 {
		rest = &wire.Damage{Places: places}
	}
	t.replace(keyDamage+id, rest)
}

// HasUnnamedDamage reports whether a crawl may be damaged in more objects than Damage names.
func HasUnnamedDamage(places []*wire.Ref) bool { return len(places) == maxDamagedPlaces }

// Followers returns the crawls in the ledger that have one as their base, or need records of it.
func (s *Checks) Followers(id string) []string {
	return slices.Concat(s.catalog.dependents[id], s.catalog.needers[id])
}

// HasOwnDamage leaves out what a crawl only suffers from in another's folder.
func (s *Checks) HasOwnDamage(id string) bool {
	isOwn := func(place *wire.Ref) bool { return !archive.IsOfAnother(id, place.Object) }
	return s.crawls.byID[id] != nil && len(s.crawls.byID[id].head.GetGaps()) > 0 || slices.ContainsFunc(s.Damage(id), isOwn)
}
