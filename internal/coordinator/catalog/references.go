package catalog

// This file finds the references between a crawl that has left a collection and the others there. See rules/references.go.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const matchedIndexBytes, importsReadTogether = 4 << 20, 256

// A match is the search for one crawl's references.
type match struct {
	Catalog
	indexes    *archive.Index
	crawl      ledger.Crawl
	left       []string // collections
	references rules.References
	discard    bool // Otherwise damage leaves the references unknown, and a deleted crawl stays until that is mended.
}

// Match records the references of a crawl whose record says that they are not known, and reports whether there are any.
func (c Catalog) Match(ctx context.Context, id string, read *wire.ExternalSource, indexes *archive.Index) (found bool, err error) {
	m := &match{Catalog: c, indexes: indexes, left: read.Unmatched, references: rules.References{}, discard: ledger.Ask(c.Ledger, (*rules.Catalog).WantsDiscard, id)}
	switch m.crawl, err = c.Needed(ctx, "", id); {
	case IsRecordDamaged(err) && ledger.Ask(c.Ledger, (*rules.Collections).IsUnlisted, id):
		err = m.checkUnread(ctx, id, read.Tenant)
	case err != nil:
	case m.crawl.Spec.IsImport():
		err = errors.Join(m.findAndVerify(ctx), unlessGone(m.findOriginals(ctx)))
	default:
		if err = m.matchEmbeds(ctx); err == nil && read.Narrows {
			err = m.narrow(ctx, read)
		}
		if read.Matched && ledger.Ask(c.Ledger, (*rules.Collections).IsUnlisted, id) { // It needs nothing, and the references to its embeds are known.
			err = unlessDamage(err)
		}
		err = errors.Join(m.unlessIgnored(err), m.findAndVerify(ctx))
	}
	if pack.IsDamage(err) { // What has been found is listed meanwhile, and the crawl stays unmatched.
		return len(m.references) > 0, errors.Join(err, c.Ledger.Externals.NoteMatched(ctx, c.call, id, &wire.ExternalSource{Tenant: read.Tenant}, m.references), c.Ledger.Update(ctx, c.call, func(s *rules.State, t *rules.Tx) error { s.Catalog.SetUnreadable(t, id, true); return nil }))
	} else if unlessGone(err) != nil {
		return false, err
	}
	return len(m.references) > 0, c.Ledger.Externals.NoteMatched(ctx, c.call, id, read, m.references)
}

// checkUnread is for a deleted crawl whose record is damaged. It fails for as long as another crawl may refer to it.
func (m *match) checkUnread(ctx context.Context, id, tenant string) error {
	if m.discard {
		return nil
	}
	entries, _, err := m.stored(ctx, []string{id}, nil)
	if err != nil {
		return err
	}
	m.crawl = ledger.Crawl{ID: id, Record: &wire.CrawlRecord{Tenant: tenant}}
	referrers, err := m.possibleReferrers(ctx)
	if err == nil && (len(referrers) > 0 || slices.ContainsFunc(entries[id].GetNeeds(), (*wire.Need).GetMends)) {
		return errDamaged(id)
	}
	return err
}

// possibleReferrers returns the imports beside the crawl that have a revisit, or are damaged.
func (m *match) possibleReferrers(ctx context.Context) (ids []string, _ error) {
	imports, err := m.neighbours(ctx)
	for _, peer := range imports {
		for range m.revisits(ctx, peer.ID) { // An error counts too.
			ids = append(ids, peer.ID)
			break
		}
	}
	return ids, err
}

// neighbours returns the other imports that are in a collection which the crawl has left, or are just leaving that too.
// Of a crawl whose record is damaged it gives only the id.
func (m *match) neighbours(ctx context.Context) ([]ledger.Crawl, error) {
	peers, err := m.peers(ctx)
	if err != nil {
		return nil, err
	}
	leaving, err := m.leaving(ctx)
	return slices.DeleteFunc(append(peers, leaving...), func(c ledger.Crawl) bool {
		return c.ID == m.crawl.ID || ledger.Ask(m.Ledger, (*rules.Collections).IsUnlisted, c.ID) || c.Record != nil && !c.Spec.IsImport()
	}), err
}

// matchOf returns the search for the references to a crawl, as if it were deleted now.
func (c Catalog) matchOf(doomed ledger.Crawl) *match {
	return &match{Catalog: c, indexes: archive.NewIndex(c.Store, matchedIndexBytes), crawl: doomed, left: []string{doomed.Record.Collection}, references: rules.References{}}
}

// isUnreferenced lets most crawls go at once.
func (c Catalog) isUnreferenced(ctx context.Context, doomed ledger.Crawl) bool {
	ctx, cancel := context.WithTimeout(ctx, settlePatience/2)
	defer cancel()
	m := c.matchOf(doomed)
	return m.findReferrers(ctx, m.capturesOf(doomed)) == nil && len(m.references) == 0
}

var errToBeMatched = errors.New("an import may need its originals")

// checkOrphan fails unless a pruned run whose collection has been deleted may go. Such runs are too many to be matched
// as they leave, so each is checked here. One that an import may need is then matched like any crawl that has been deleted.
func (c Catalog) checkOrphan(ctx context.Context, id string) error {
	run, err := c.Needed(ctx, "", id)
	if err != nil {
		return err
	}
	m := c.matchOf(run)
	if err = m.findReferrers(ctx, m.capturesOf(run)); len(m.references) == 0 && !pack.IsDamage(err) {
		return err
	}
	return errors.Join(errToBeMatched, c.Ledger.Update(ctx, c.call, func(s *rules.State, t *rules.Tx) error {
		s.Catalog.DiscardOrphan(t, run)
		return nil
	}))
}

// assumeReferences notes that each possible referrer needs an import whose record is damaged.
func (c Catalog) assumeReferences(ctx context.Context, doomed ledger.Crawl) error {
	m := c.matchOf(doomed)
	referrers, err := m.possibleReferrers(ctx)
	for _, id := range referrers {
		m.references.Add(doomed.ID, id, nil)
	}
	if err != nil || len(m.references) == 0 {
		return err
	}
	return c.Ledger.Externals.NoteMatched(ctx, ledger.Tidying(), doomed.ID, &wire.ExternalSource{Tenant: doomed.Record.Tenant}, m.references)
}

// unlessGone passes over a crawl that has been erased. Damage may be mended, so it leaves the references unknown.
func unlessGone(err error) error {
	if errors.Is(err, ledger.ErrNoCrawl) {
		return nil
	}
	return err
}

// matchEmbeds looks at the runs that the crawl has mended, and at those that have mended it.
func (m *match) matchEmbeds(ctx context.Context) (err error) {
	id := m.crawl.ID
	menders := ledger.Ask(m.Ledger, (*rules.Collections).Menders, id) // first, since crawls move from there
	if !ledger.Ask(m.Ledger, (*rules.Crawls).Has, id) {
		err = m.withIndex(ctx, func(x index, _ *wire.Catalog) error {
			needers, err := x.needers(ctx, id)
			for needer, need := range needers {
				if need.Mends {
					menders = append(menders, needer)
				}
			}
			return err
		})
	}
	for _, mender := range menders {
		err = errors.Join(err, unlessGone(m.referToEmbeds(ctx, mender, id)))
	}
	for _, need := range m.crawl.Head.GetPosition().GetNeeds() {
		if need.Mends {
			err = errors.Join(err, unlessGone(m.referToEmbeds(ctx, id, need.Crawl)))
		}
	}
	return errors.Join(err, m.matchUnnoted(ctx))
}

func (m *match) referToEmbeds(ctx context.Context, source, referrer string) error {
	if ledger.Ask(m.Ledger, (*rules.Collections).IsUnlisted, referrer) {
		return nil
	}
	later, err := m.reporting(source)(ctx)
	if err != nil {
		return err
	}
	earlier, err := m.reporting(referrer)(ctx)
	if err != nil {
		return err
	}
	embeds, err := m.indexes.Mends(ctx, later, earlier, m.reporting, decodeTexts, DecodeEmbeds)
	if len(embeds) > 0 {
		m.references.Add(source, referrer, embeds)
	}
	return err
}

// narrow replaces the needs that format 8 has widened.
func (m *match) narrow(ctx context.Context, read *wire.ExternalSource) error {
	needers := ledger.Ask(m.Ledger, (*rules.Checks).Followers, m.crawl.ID) // first, since crawls move from there
	err := m.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		retired, err := x.idsUnder(ctx, needersPrefix(m.crawl.ID))
		needers = append(needers, retired...)
		return err
	})
	for _, id := range needers {
		if err != nil || read.Loans[id] != nil || ledger.Ask(m.Ledger, (*rules.Collections).IsUnlisted, id) {
			continue
		}
		var needer ledger.Crawl
		var embeds []int64
		if needer, err = m.Needed(ctx, "", id); err == nil && crawl.State(needer.Record.State).Ended() {
			embeds, err = m.indexes.Narrow(ctx, Manifest(needer), m.crawl.ID, m.ArchiveOf, decodeNames)
		}
		if err = unlessGone(err); len(embeds) > 0 {
			m.references.Add(m.crawl.ID, id, embeds)
		}
	}
	return err
}

// findReferrers looks for imports with a revisit whose original the crawl has among its own captures.
// That another crawl has the same content counts for nothing, since that copy may be withheld, blocked or deleted.
// A damaged import keeps no other from its originals.
func (m *match) findReferrers(ctx context.Context, own *collection.Reader) (damage error) {
	imports, err := m.neighbours(ctx)
	if err != nil {
		return m.unlessIgnored(err)
	}
	finder := originalFinder{m, own, own.Originals(nil), m.ownClues(ctx)}
	for _, peer := range imports {
		needed, err := finder.isNeededBy(ctx, peer)
		if needed {
			m.references.Add(m.crawl.ID, peer.ID, nil)
		}
		if err = m.unlessIgnored(err); pack.IsDamage(err) {
			damage = err
		} else if err != nil {
			return err
		}
	}
	return damage
}

// findAndVerify is findReferrers, but also has the crawl checked if some of it could not be read.
func (m *match) findAndVerify(ctx context.Context) error {
	own := m.capturesOf(m.crawl)
	err := m.findReferrers(ctx, own)
	if own.HasPassedOver() && !m.hasAskedLately() { // That has a replica restore it, or else warns its referrers.
		_ = m.Ledger.Update(ctx, m.call, func(s *rules.State, t *rules.Tx) error {
			return s.Checks.AskToVerify(t, m.crawl.ID, m.crawl.Record.Tenant)
		}) // or the patrol will
	}
	return err
}

// hasAskedLately keeps a match that is repeated until damage is mended from having the whole crawl read each time.
func (m *match) hasAskedLately() bool {
	f := ledger.Ask(m.Ledger, (*rules.Checks).Fixity, m.crawl.ID)
	return f.Verifying || f.Last != nil && ledger.Ask(m.Ledger, (*rules.Checks).HasOwnDamage, m.crawl.ID)
}

// An originalFinder is the crawl of a match, opened for the search for originals.
type originalFinder struct {
	*match
	own       *collection.Reader
	originals *collection.Originals
	mayHave   func(clue) bool
}

// isNeededBy fails with damage if it cannot tell.
func (l originalFinder) isNeededBy(ctx context.Context, peer ledger.Crawl) (bool, error) {
	if peer.Record == nil {
		return false, errDamaged(peer.ID)
	}
	for revisit, err := range l.revisitsWith(ctx, peer.ID, l.mayHave) {
		var found bool
		if err == nil {
			_, found, err = l.originals.Of(ctx, revisit)
		}
		needed := found || l.own.HasPassedOver() // It may yet be restored.
		switch {
		case err != nil:
			return false, err
		case needed && !found && !l.crawl.Spec.IsImport():
			return false, collection.ErrPassedOver
		case needed: // An import that cannot be read is taken to have the original.
			return true, nil
		}
	}
	return false, nil
}

// unlessIgnored is unlessGone, but also passes over damage if the crawl is to be discarded.
func (m *match) unlessIgnored(err error) error {
	if m.discard {
		err = unlessDamage(err)
	}
	return unlessGone(err)
}

// findOriginals looks for the crawls that have the originals of the crawl's revisits.
func (m *match) findOriginals(ctx context.Context) error {
	if ledger.Ask(m.Ledger, (*rules.Collections).IsUnlisted, m.crawl.ID) {
		return nil
	}
	leaving, err := m.leaving(ctx)
	if err != nil {
		return err
	} else if i := slices.IndexFunc(leaving, func(c ledger.Crawl) bool { return c.Record == nil }); i >= 0 {
		return errDamaged(leaving[i].ID)
	}
	deleted := slices.DeleteFunc(slices.Clone(m.left), func(id string) bool {
		_, err := ledger.Ask2(m.Ledger, (*rules.Collections).Index, id)
		return err == nil || id == ""
	})
	formerHomes, err := m.formerNeighbours(ctx, deleted)
	if err != nil {
		return err
	}
	places := append([]*collection.Reader{m.capturesOf(m.crawl), m.capturesOf(leaving...)}, formerHomes...)
	var sources []*collection.Originals
	for _, secret := range []bool{false, true} { // One that is withheld is the last resort.
		for _, place := range places {
			sources = append(sources, place.Originals(func(c *collection.Capture) (bool, error) { return c.Secret == secret, nil }))
		}
	}
	lacking := map[int64]bool{}
	for revisit, err := range m.revisits(ctx, m.crawl.ID) {
		lacks := true
		for i := 0; err == nil && lacks && i < len(sources); i++ {
			var original collection.Capture
			var found bool
			original, found, err = sources[i].Of(ctx, revisit)
			if lacks = !found; found && original.Crawl != m.crawl.ID {
				m.references.Add(strings.Clone(original.Crawl), m.crawl.ID, nil)
			}
		}
		if err != nil {
			return err
		} else if lacks && slices.ContainsFunc(places, (*collection.Reader).HasPassedOver) {
			return collection.ErrPassedOver
		} else if lacks && len(deleted) > 0 {
			lacking[revisit.Offset] = true
		}
	}
	return m.searchDisbanded(ctx, deleted, lacking)
}

// formerNeighbours reads the collections that the crawl has left. One that has been deleted has no index, so it reads the imports that were there.
func (m *match) formerNeighbours(ctx context.Context, deleted []string) ([]*collection.Reader, error) {
	places, there := m.formerHomes(), *m
	there.left = deleted
	imports, err := there.peers(ctx)
	for some := range slices.Chunk(imports, importsReadTogether) {
		places = append(places, m.capturesOf(some...))
	}
	return places, err
}

// hasAllOriginals reports whether an import's collection has a sound and open original for each of its revisits.
// That ends its reference to a damaged source that has been discarded. It counts on no external source, since that is not matched when it leaves.
func (c Catalog) hasAllOriginals(ctx context.Context, referrer ledger.Crawl) bool {
	m := &match{Catalog: c, indexes: archive.NewIndex(c.Store, matchedIndexBytes)}
	home := m.home(referrer)
	originals := home.Originals(func(o *collection.Capture) (bool, error) {
		if o.Secret || o.IsImported() && o.Deleted {
			return false, nil
		}
		return ledger.View(m.Ledger, func(s *rules.State) bool {
			return s.Collections.IsReliable(referrer.Record.Collection, o.Crawl, o.Payload(o.Crawl).Crawl)
		}), nil
	})
	for revisit, err := range m.revisits(ctx, referrer.ID) {
		if err != nil || home == nil {
			return false
		} else if _, found, err := originals.Of(ctx, revisit); !found || err != nil {
			return false
		}
	}
	return true
}

// peers returns the imports that have captures in the collections that the crawl has left. Of one whose record is damaged it gives only the id.
func (m *match) peers(ctx context.Context) (imports []ledger.Crawl, _ error) {
	for _, id := range m.left {
		for query, more := (ledger.Query{Tenant: m.crawl.Record.Tenant, Limit: 256}), id != ""; more; more = query.Before != "" {
			page, err := m.Search(ctx, query, Filter{Collection: id, Imports: true})
			if err != nil {
				return nil, err
			}
			imports, query.Before = append(imports, page.Crawls...), page.Next
		}
	}
	return slices.DeleteFunc(imports, func(c ledger.Crawl) bool { return c.Record != nil && c.Head.GetPosition().GetSaved() == 0 }), nil
}

// leaving returns the other ended crawls that have left those collections, and have not been matched yet. Of one whose record is damaged it gives only the id.
func (m *match) leaving(ctx context.Context) (others []ledger.Crawl, _ error) {
	for id, g := range ledger.View(m.Ledger, (*rules.Collections).Unmatched) {
		if id == m.crawl.ID || !slices.ContainsFunc(g.Unmatched, func(left string) bool { return left != "" && slices.Contains(m.left, left) }) {
			continue
		} else if c, err := m.Needed(ctx, "", id); IsRecordDamaged(err) {
			others = append(others, ledger.Crawl{ID: id})
		} else if unlessGone(err) != nil {
			return nil, err
		} else if crawl.State(c.Record.GetState()).Ended() {
			others = append(others, c)
		}
	}
	return others, nil
}

// home returns nil for a crawl that is in no collection.
func (m *match) home(c ledger.Crawl) *collection.Reader {
	index, err := ledger.Ask2(m.Ledger, (*rules.Collections).Index, c.Record.Collection)
	if err != nil {
		return nil
	}
	return m.captures(m.indexes, index.Collection)
}

// capturesOf reads some crawls as if they were a collection.
func (m *match) capturesOf(crawls ...ledger.Crawl) *collection.Reader {
	manifest := new(wire.CollectionManifest)
	for _, c := range crawls {
		manifest.Memberships = append(manifest.Memberships, &wire.Membership{Now: &wire.Member{Crawl: c.ID}})
	}
	return collection.NewReader(m.indexes, func(context.Context, string) (*wire.CollectionManifest, error) { return manifest, nil }, m.ArchiveOf, time.Minute)
}
