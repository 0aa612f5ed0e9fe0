package catalog

// Any crawl can be deleted. One whose pages a later crawl may need is only kept out of sight, until nothing does.
//
// A revisit names its original directly, but can only name the base, or what the base names. So what a deleted
// crawl must keep for all who follow it is known from the nearest of them that still count.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
)

var errFollowed = errors.New("other crawls follow it in its chain")

// CheckBase must come before a crawl with a base is submitted, since the ledger may not hold that.
func (c Catalog) CheckBase(ctx context.Context, tenant, base string) error {
	if base == "" {
		return nil
	}
	found, err := c.Crawl(ctx, base)
	if errors.Is(err, ledger.ErrNoCrawl) || err == nil && found.Record.Tenant != tenant {
		return rules.ErrNoBase()
	} else if found.Spec.IsImport() {
		return &ledger.BoundError{Field: "dedup_against", Detail: "that crawl is an import, whose digests are only claims"}
	}
	return err
}

// Delete forgets a crawl that has ended.
func (c Catalog) Delete(ctx context.Context, call *ledger.Call, doomed ledger.Crawl) error {
	c.call = call
	defer c.settleAround(doomed)
	discard := doomed.Discard
	return c.withCurrent(ctx, doomed, func(doomed ledger.Crawl) error {
		doomed.Discard = discard
		doomed.IsUnreferenced = c.isUnreferenced(ctx, doomed)
		doomed.MayBeReferenced = !doomed.IsUnreferenced
		return c.delete(ctx, doomed, c.Ledger.Delete)
	})
}

// Discard has a crawl that is deleted already stop waiting for damage to be mended.
// A crawl whose record is lost needs that to be deleted at all, so only a second call gives up what imports are assumed to need of it.
func (c Catalog) Discard(ctx context.Context, call *ledger.Call, id string) error {
	c.call = call
	defer c.settleAround(ledger.Crawl{ID: id})
	isRepeated := ledger.Ask(c.Ledger, (*rules.Catalog).WantsDiscard, id)
	var unread error
	if isRepeated {
		if _, unread = c.Needed(ctx, "", id); !IsRecordDamaged(unread) && unlessGone(unread) != nil {
			return unread
		}
	}
	return c.Ledger.Update(ctx, c.call, func(s *rules.State, t *rules.Tx) error {
		if s.Catalog.AskToDiscard(t, id); IsRecordDamaged(unread) {
			s.Collections.DropImportsReferences(t, id)
		}
		return nil
	})
}

// Prune takes a run that is older than its schedule keeps them off the lists. See rules/pruned.go.
func (c Catalog) Prune(ctx context.Context, run ledger.Crawl) error {
	return c.withCurrent(ctx, run, func(run ledger.Crawl) error { return c.delete(ctx, run, c.Ledger.Prune) })
}

func (c Catalog) delete(ctx context.Context, doomed ledger.Crawl, forget func(context.Context, *ledger.Call, ledger.Crawl, func() error) error) error {
	if doomed.Record.Schedule != "" && doomed.Spec.Base() != "" && !ledger.Ask(c.Ledger, (*rules.Crawls).Has, doomed.ID) { // Its schedule may go back to that.
		entries, _, err := c.stored(ctx, []string{doomed.ID}, nil)
		if err != nil {
			return err
		} else if e := entries[doomed.ID]; e != nil {
			doomed.Spec.DedupAgainst = e.Parent
		}
	}
	return forget(ctx, c.call, doomed, func() error {
		return errors.Join(c.checkLast(ctx, doomed.ID), c.checkNoneVanished(ctx, doomed.Record.Tenant))
	})
}

// DeleteDamaged is Delete for a crawl of which CrawlOf says that it is damaged. It belongs to one of the tenants.
func (c Catalog) DeleteDamaged(ctx context.Context, call *ledger.Call, id string, tenants []string, discard bool) error {
	c.call = call
	relabelled := ledger.View(c.Ledger, (*rules.Catalog).Root).GetRelabelled()
	entries, _, err := c.stored(ctx, []string{id}, nil)
	e := entries[id]
	if err == nil && e == nil {
		e, err = c.oldEntry(ctx, id, tenants)
	}
	if err != nil {
		return err
	}
	doomed := ledger.Crawl{ID: id, Record: &wire.CrawlRecord{Tenant: e.Tenant, Schedule: e.Schedule}, Head: &wire.Head{Position: &wire.Position{ArchiveBytes: e.Charged}}}
	doomed.Record.Collection, doomed.Relabelled = e.Collection, relabelled
	doomed.Head.Position.Needs, doomed.Kept = e.Needs, e.Kept
	if doomed.Discard = discard; slices.Contains(e.Tags, importTag) {
		doomed.Spec.Import.From, doomed.IsUnreferenced = crawl.FromUpload, true // beyond these references, since it could not be matched later
		if err := c.assumeReferences(ctx, doomed); err != nil {
			return err
		}
	} else if !discard {
		referrers, err := c.matchOf(doomed).possibleReferrers(ctx)
		doomed.MayBeReferenced = len(referrers) > 0 || err != nil
	}
	return c.delete(ctx, doomed, c.Ledger.Delete)
}

// checkUnneeded returns nil only if no retired crawl needs one.
func (c Catalog) checkUnneeded(ctx context.Context, id string) error {
	return c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		for _, err := range x.Scan(ctx, tree.Prefixed(needersPrefix(id)), nil) {
			return cmp.Or(err, errFollowed)
		}
		return nil
	})
}

// checkLast returns nil only if no retired crawl follows one in its chain, or needs it.
func (c Catalog) checkLast(ctx context.Context, id string) error {
	if err := c.checkNoOldChild(ctx, id); err != nil {
		return err
	} else if err := c.checkUnneeded(ctx, id); err != nil {
		return err
	}
	return c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		for ids := []string{id}; len(ids) > 0; ids = ids[1:] {
			children, err := x.idsUnder(ctx, childrenPrefix(ids[0]))
			if err != nil {
				return err
			} else if slices.ContainsFunc(children, func(child string) bool {
				return !ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, child)
			}) {
				return errFollowed
			}
			ids = append(ids, children...)
		}
		return nil
	})
}

// Examine decides on a kept crawl that is in doubt, and on all that are kept next to it in its chain. It returns
// what stays of each. That is nil for those that can go.
func (c Catalog) Examine(ctx context.Context, kept ledger.Kept, id string, indexes *archive.Index) (map[string]*Remains, error) {
	remains, err := c.examine(ctx, kept, id, indexes)
	for id := range remains {
		if err == nil && kept.Idle[id].GetMember().GetPruned() && kept.Collections[id] == nil {
			err = c.checkOrphan(ctx, id)
		}
	}
	return remains, err
}

func (c Catalog) examine(ctx context.Context, kept ledger.Kept, id string, indexes *archive.Index) (map[string]*Remains, error) {
	x := &exam{c, kept, indexes, map[string]*Remains{id: nil}}
	if kept.InLedger[id] { // Whatever follows it would be in the ledger too, and use it.
		return x.remains, nil
	}
	if err := c.checkNoneVanished(ctx, kept.Idle[id].Tenant); err != nil {
		return nil, err
	}
	if err := c.checkLast(ctx, id); !errors.Is(err, errFollowed) && !kept.Idle[id].Member.GetPruned() && len(ledger.Ask(c.Ledger, (*rules.Collections).ReferencesTo, id)) == 0 {
		return x.remains, err
	}
	parents := map[string]string{}
	idle, counting, err := c.surroundings(ctx, kept, id, parents)
	for _, id := range idle {
		x.remains[id] = nil
	}
	for i := 0; err == nil && i < len(counting); i++ {
		var user ledger.Crawl
		if user, err = c.Needed(ctx, "", counting[i]); err == nil {
			err = x.keepOriginalsOf(ctx, user)
		}
	}
	// A crawl is followed if one after it in its chain may still have revisits. One that only keeps originals has none.
	followed := map[string]bool{}
	for _, id := range counting {
		followed[parents[id]] = true
	}
	for _, id := range slices.Backward(idle) { // Each may need those before it.
		if err == nil && !ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, id) {
			err = x.keepForCollection(ctx, id, followed[id])
		}
		if r := x.remains[id]; followed[id] || r != nil && (r.Whole || r.Listed != nil) {
			followed[parents[id]] = true
		}
	}
	return x.remains, err
}

// Manifest returns that of a crawl's archive.
func Manifest(c ledger.Crawl) archive.Manifest {
	return archive.Manifest{
		Title: pagetext.TitleIn,
		Crawl: c.ID, Created: time.Unix(0, c.Record.GetCreated()).UTC(), Info: c.Record.GetInfo(), Head: c.Head, Files: c.Files, SignedIn: c.IsSignedIn(),
	}
}

// A Thinning is a kept crawl as it was read, and the files that can replace its own.
type Thinning struct {
	Crawl ledger.Crawl
	Files []*wire.SealedFile
	*Remains
}

// Thin makes those replacements. All else in the crawls' folders becomes garbage, apart from a mark of damage and early copies.
func (e *Editor) Thin(ctx context.Context, all []Thinning) error {
	return e.edit(ctx, func(c *change) error {
		c.applied.Thinned = map[string]rules.Thinned{}
		for _, t := range all {
			if len(c.applied.Doubted) > doubtedAtOnce {
				break
			}
			id, same := t.Crawl.ID, func(a, b *wire.SealedFile) bool { return proto.Equal(a, b) }
			now, err := e.Needed(ctx, "", id)
			if errors.Is(err, ledger.ErrNoCrawl) || err == nil && (ledger.Ask(e.Ledger, (*rules.Crawls).Has, id) || !slices.EqualFunc(now.Files, t.Crawl.Files, same)) {
				continue
			} else if err = errors.Join(err, c.load(ctx, id)); err != nil {
				return err
			}
			c.doubtNeeded(c.after[id])
			now.Files, now.Head = t.Files, proto.CloneOf(now.Head)
			now.Head.Position.Needs = t.needs
			left := rules.Thinned{Listed: t.listed}
			for _, file := range t.Files {
				left.Bytes += file.Length
			}
			c.applied.Thinned[id] = left
			c.hide(id)
			if err := errors.Join(c.refile(ctx, now), c.dropOthers(ctx, now)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *change) dropOthers(ctx context.Context, thinned ledger.Crawl) error {
	needed := map[string]bool{}
	for _, file := range thinned.Files {
		names, err := archive.Objects(ctx, c.Store, file)
		if err != nil {
			return err
		}
		for _, name := range names {
			needed[name] = true
		}
	}
	for object, err := range c.Store.List(ctx, archive.Folder(thinned.ID), "") {
		if err != nil {
			return err
		}
		spared := object.Name == archive.DamageMark(thinned.ID) || archive.IsEarlyCopy(thinned.ID, object.Name, thinned.Files)
		if !needed[object.Name] && !spared && !archive.IsListing(thinned.Files, object.Name) {
			c.garbage = append(c.garbage, object.Name)
		}
		delete(needed, object.Name)
	}
	if len(needed) > 0 {
		return fmt.Errorf("a file of crawl %s: %w", thinned.ID, store.ErrNotFound)
	}
	return nil
}

// surroundings returns the deleted crawls that hang together with one in a chain, and the crawls that follow them and count.
// It notes the parent of each but the first.
func (c Catalog) surroundings(ctx context.Context, kept ledger.Kept, id string, parents map[string]string) (idle, counting []string, _ error) {
	x, top := c.indexOf(kept.Catalog), ""
	for above := id; kept.Idle[above] != nil; {
		entries, err := x.entries(ctx, above)
		if err != nil {
			return nil, nil, err
		} else if entries[above] == nil {
			break
		}
		top, above = above, entries[above].Parent
	}
	if top == "" { // It has an old record.
		return nil, nil, errFollowed
	}
	for ids := []string{top}; len(ids) > 0; ids = ids[1:] {
		if kept.Reused[ids[0]] { // It no longer says what those after it need.
			return nil, nil, errors.New("a later crawl of its chain is in use")
		} else if kept.Idle[ids[0]] == nil {
			counting = append(counting, ids[0])
			continue
		}
		children, err := x.idsUnder(ctx, childrenPrefix(ids[0]))
		if err = errors.Join(err, c.checkNoOldChild(ctx, ids[0])); err != nil {
			return nil, nil, err
		}
		for _, child := range children {
			parents[child] = ids[0]
		}
		idle, ids = append(idle, ids[0]), append(ids, children...)
	}
	if kept.Catalog.GetOld() != wire.OldRecords_OLD_GONE && ledger.View(c.Ledger, (*rules.Catalog).Root).GetVersion() != kept.Catalog.GetVersion() {
		return nil, nil, errors.New("old records have moved meanwhile")
	}
	return idle, counting, nil
}
