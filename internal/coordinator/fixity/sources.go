package fixity

// A crawl's sources are the other crawls whose records it relies on: for the originals of its revisits, for embeds that it
// has not fetched, for its references, and for all that it is a retry of. A damaged place of a source is noted for each crawl that has records in that object.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A source is one of those, with what a crawl needs of it.
type source struct {
	ledger.Crawl
	objects  map[string]bool
	unlisted bool // a list of its objects is damaged, so any may be needed
	retried  bool // so all its objects are needed
	lost     bool // needed records are out of reach, and no sealed object is to blame
}

func (s source) supplies(object string) bool { return s.unlisted || s.retried || s.objects[object] }

// neededRuns returns the records that a crawl relies on, by source.
func (k *keeper) neededRuns(ctx context.Context, c ledger.Crawl) (map[string]*archive.Runs, error) {
	runs := map[string]*archive.Runs{}
	of := func(id string) *archive.Runs {
		if runs[id] == nil {
			runs[strings.Clone(id)] = new(archive.Runs)
		}
		return runs[id]
	}
	if ledger.Ask(k.Ledger, (*rules.Collections).IsUnlisted, c.ID) { // It has only what others need.
		return runs, nil
	}
	if c.Spec.IsImport() && crawl.State(c.Record.State).Ended() {
		foundAll, err := k.catalog.EachOriginal(ctx, c, k.indexes, func(original index.Place) { of(original.Crawl).Add(original) })
		for from := range ledger.Ask(k.Ledger, (*rules.Collections).ReferencesFrom, c.ID) {
			if !foundAll { // The others may lie anywhere in it.
				of(from).Add(index.Place{Length: math.MaxInt64})
			}
		}
		return runs, err
	}
	for from, reference := range ledger.Ask(k.Ledger, (*rules.Collections).ReferencesFrom, c.ID) {
		of(from).AddAll(reference.Embeds)
	}
	parts := []ledger.Crawl{c}
	for _, id := range c.Spec.Retry.Of {
		whole := of(id)
		retried, err := k.catalog.Needed(ctx, "", id)
		if isOutOfReach(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		whole.Add(index.Place{Length: catalog.Manifest(retried).Size()})
		parts = append(parts, retried)
	}
	for _, part := range parts {
		for _, need := range part.Head.GetPosition().GetNeeds() {
			of(need.Crawl).AddAll(need.Originals)
			of(need.Crawl).AddAll(need.Embeds)
		}
		if part.Spec.Base() == "" {
			continue
		}
		err := k.indexes.EachEntry(ctx, catalog.Manifest(part), func(e *index.Entry) error {
			if original := e.Payload(c.ID); original.Crawl != c.ID {
				of(original.Crawl).Add(original)
			}
			return nil
		})
		if err != nil {
			return runs, err
		}
	}
	return runs, nil
}

func isOutOfReach(err error) bool { return errors.Is(err, ledger.ErrNoCrawl) || pack.IsDamage(err) }

// sourcesOf also returns those that it knows of if it fails for damage to an index.
func (k *keeper) sourcesOf(ctx context.Context, c ledger.Crawl) (sources []source, _ error) {
	runs, unread := k.neededRuns(ctx, c)
	for _, id := range slices.Sorted(maps.Keys(runs)) {
		found, err := k.catalog.Needed(ctx, "", id)
		s := source{Crawl: found, lost: pack.IsDamage(err), retried: slices.Contains(c.Spec.Retry.Of, id)}
		if s.ID = id; err == nil {
			s.objects, s.lost, err = runs[id].Objects(ctx, k.Store, catalog.Manifest(found))
			err = passable(err)
			s.unlisted = pack.IsDamage(err)
		}
		if err != nil && !isOutOfReach(err) {
			return nil, err
		}
		sources = append(sources, s)
	}
	return sources, passable(unread)
}

// isOfSource reports whether a place in a crawl's warning is that of a source.
func isOfSource(id string, place *wire.Ref) bool {
	return archive.IsOfAnother(id, place.Object)
}

// harms returns the damaged places of a source that matter.
func (k *keeper) harms(s source) (places []*wire.Ref) {
	known := ledger.Ask(k.Ledger, (*rules.Checks).Damage, s.ID)
	for _, place := range known {
		if strings.HasPrefix(place.Object, archive.Folder(s.ID)) && (s.supplies(place.Object) || rules.HasUnnamedDamage(known)) {
			places = append(places, place)
		}
	}
	if s.lost {
		places = append(places, &wire.Ref{Object: archive.DamageMark(s.ID), Length: 1}) // That is empty at best, so upkeep never finds it healed.
	}
	return places
}

// adoptDamage makes a crawl's warning agree with what is known of its sources.
func (k *keeper) adoptDamage(ctx context.Context, id string) error {
	c, err := k.catalog.Remaining(ctx, "", id)
	var sources []source
	if err == nil {
		sources, err = k.sourcesOf(ctx, c)
	}
	if err != nil && !isOutOfReach(err) {
		return err
	}
	var harms []*wire.Ref
	for _, s := range sources {
		harms = append(harms, k.harms(s)...)
	}
	among := func(places []*wire.Ref, place *wire.Ref) bool {
		return slices.ContainsFunc(places, func(p *wire.Ref) bool { return p.Object == place.Object })
	}
	var failed error
	noted, knowsAll := ledger.Ask(k.Ledger, (*rules.Checks).Damage, id), !pack.IsDamage(err)
	for _, place := range harms {
		if !among(noted, place) {
			failed = errors.Join(failed, k.Ledger.NoteDamage(ctx, id, place))
		}
	}
	for _, place := range noted {
		if knowsAll && isOfSource(id, place) && !among(harms, place) {
			failed = errors.Join(failed, k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.ForgetDamage(t, id, place) }))
		}
	}
	return failed
}

// A spreader passes each crawl's damage on to those that rely on it.
type spreader struct {
	*keeper
	spread map[string]spreading // by crawl
}

type spreading struct {
	damage string    // as it was
	again  time.Time // even if that stays the same, since crawls that run come to rely on more
}

func (s *spreader) step(ctx context.Context) (failed error) {
	for _, id := range slices.AppendSeq(ledger.View(s.Ledger, (*rules.Checks).DamagedCrawls), maps.Keys(s.spread)) {
		c, _ := s.Ledger.CachedCrawl(id)
		places, gaps, began := ledger.Ask(s.Ledger, (*rules.Checks).Damage, id), c.Head.GetGaps(), time.Now()
		damage := fmt.Sprint(len(gaps), ledger.Ask(s.Ledger, (*rules.Catalog).IsKept, id))
		for _, place := range places {
			damage += place.Object
		}
		if last := s.spread[id]; last.damage == damage && began.Before(last.again) {
			continue
		}
		err := s.passOn(ctx, id, places, len(gaps) > 0)
		rest := max(restoreRest, 100*time.Since(began))
		if err != nil {
			failed, rest = err, failureRest
		}
		if s.spread[id] = (spreading{damage, time.Now().Add(rest)}); err == nil && len(places)+len(gaps) == 0 {
			delete(s.spread, id)
		}
	}
	return failed
}

func (s *spreader) passOn(ctx context.Context, id string, places []*wire.Ref, hasGaps bool) error {
	own := slices.DeleteFunc(slices.Clone(places), func(p *wire.Ref) bool { return isOfSource(id, p) })
	if len(own) < len(places) {
		if err := s.adoptDamage(ctx, id); err != nil || len(own) == 0 && !hasGaps {
			return err
		}
	}
	followers, err := s.catalog.Followers(ctx, id)
	for _, follower := range followers {
		err = errors.Join(err, s.adoptDamage(ctx, follower))
	}
	return errors.Join(err, s.forgetThinned(ctx, id, own))
}

// forgetThinned takes from a deleted crawl's places those that it no longer keeps. No list would show why the alert goes on.
func (s *spreader) forgetThinned(ctx context.Context, id string, places []*wire.Ref) error {
	if ledger.Ask(s.Ledger, (*rules.Crawls).Has, id) {
		return nil
	}
	c, err := s.catalog.Needed(ctx, "", id)
	var kept map[string]bool
	if err == nil && c.Kept == nil {
		return nil
	} else if err == nil {
		kept, err = s.namesOf(ctx, c, func(item) bool { return true })
	}
	for _, place := range places {
		if err == nil && !kept[place.Object] {
			err = s.Term.Update(ctx, func(state *rules.State, t *rules.Tx) { state.Checks.ForgetDamage(t, id, place) })
		}
	}
	if isOutOfReach(err) {
		return nil
	}
	return err
}
