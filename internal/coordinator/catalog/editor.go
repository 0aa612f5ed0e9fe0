package catalog

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Batch is the most crawls that one change adds.
	Batch = 1024
	// deletedAtOnce is the most that one takes out. Each may cost a segment and a leaf for each of its rows.
	deletedAtOnce = 256
	// A change ends once it has put doubtedAtOnce crawls in doubt, since its transaction depends on each.
	doubtedAtOnce = 1024
	// leastGrace lets a reader finish with a version that has just been replaced.
	leastGrace = 3 * time.Second
)

// DefaultShape gives ten million crawls trees of three levels, and a leaf about thirty new rows each time that it is written.
func DefaultShape() tree.Shape {
	return tree.Shape{Node: 64 << 10, Spill: 512 << 10, Trees: []int64{4 << 20, 128 << 20}}
}

// An Editor changes the catalog for one term of the leader. Its methods must not run at the same time.
//
// A change is written under new names, and counts only if the ledger takes it from the present leader, as the
// next version. What it replaces is deleted once the backup has that. So a deposed leader can only leave strays.
type Editor struct {
	Catalog
	Term  *ledger.Term
	Shape tree.Shape
	// Grace is how long replaced objects are kept, at least.
	Grace time.Duration
	// CheckStore returns nil if the store answers and is this cluster's.
	CheckStore func(context.Context) error

	// Replica returns the store that has copies of the segments, or nil if there is none. It may be nil itself.
	Replica func(context.Context) (store.Store, error)

	mending   mending
	imports   importsPass
	probation ledger.Probation // of the lists of garbage
	cleaned   map[string]bool  // the lists of garbage that this term has deleted
	oldAfter  string           // the last old record that this pass has seen
	oldPassed time.Time
	oldFailed error // why this pass has left a sound record where it is
}

// edit makes one change.
func (e *Editor) edit(ctx context.Context, do func(*change) error) error {
	if err := errors.Join(e.CheckStore(ctx), e.Ledger.Sync(ctx, e.consistency)); err != nil {
		return err
	}
	c := e.newChange(ledger.View(e.Ledger, (*rules.Catalog).Root), e.Shape)
	c.next.Garbage = slices.DeleteFunc(c.next.Garbage, func(r *wire.Replaced) bool { return e.cleaned[r.Lists[0]] })
	if err := do(c); err != nil {
		return err
	}
	if err := c.flush(ctx); err != nil {
		return err
	}
	return e.Term.ChangeCatalog(ctx, c.next, c.applied)
}

// AwaitBackup is the term's, but gives up soon. A full store backs up nothing, and other work may make room.
func (e *Editor) AwaitBackup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return e.Term.AwaitBackup(ctx)
}

// Add stores the records of crawls that are about to leave the ledger.
func (e *Editor) Add(ctx context.Context, retired []*wire.RetiredCrawl) error {
	return e.edit(ctx, func(c *change) (err error) {
		crawls := make([]ledger.Crawl, len(retired))
		for i, r := range retired {
			if crawls[i], err = crawlOf(r.Head.PartitionID().Crawl(), r); err != nil {
				return err
			}
		}
		return c.put(ctx, slices.DeleteFunc(crawls, func(found ledger.Crawl) bool {
			return ledger.Ask(e.Ledger, (*rules.Catalog).IsDeleted, found.ID)
		}))
	})
}

// ApplyDeletions takes some of the crawls that have been deleted out of the catalog, or hides them if they are kept.
func (e *Editor) ApplyDeletions(ctx context.Context) error {
	_, ids := ledger.View2(e.Ledger, (*rules.Catalog).UnappliedDeletions)
	if ids = ids[:min(len(ids), deletedAtOnce)]; len(ids) == 0 {
		return nil
	}
	erased := ledger.View(e.Ledger, (*rules.Catalog).Deletions)
	return e.edit(ctx, func(c *change) error {
		var hidden []string
		err := errors.Join(e.AwaitBackup(ctx), c.load(ctx, ids...))
		for i := 0; err == nil && i < len(ids) && len(c.applied.Doubted) <= doubtedAtOnce; i++ {
			id := ids[i]
			if erased[id] != nil {
				c.applied.Removed, err = append(c.applied.Removed, id), c.remove(ctx, id)
				continue
			}
			c.applied.Filed[id] = ledger.Ask(e.Ledger, (*rules.Catalog).IsPruned, id)
			if c.applied.Hidden = append(c.applied.Hidden, id); c.after[id] != nil {
				c.hide(id)
				hidden = append(hidden, id)
			}
		}
		if err == nil {
			err = e.deleteOld(ctx, erased, ids)
		}
		if err != nil {
			return err
		}
		return c.rewrite(ctx, hidden)
	})
}

// Reencrypt puts the secrets of the next crawls after one under the present key. It returns where to go
// on, or "" at the end, and how many secrets no key opens.
func (e *Editor) Reencrypt(ctx context.Context, after string) (next string, locked int, _ error) {
	x, r, secret := e.indexOf(ledger.View(e.Ledger, (*rules.Catalog).Root)), tree.Prefixed(entriesPrefix), tree.Tagged(secretTag)
	r.From += after + "\x00"
	var ids, stale []string
	for row, err := range x.Scan(ctx, r, secret) {
		if err != nil {
			return after, 0, err
		}
		if secret.Wants(row) {
			if ids = append(ids, lastPart(row.Key)); len(ids) == deletedAtOnce {
				next = ids[len(ids)-1]
				break
			}
		}
	}
	_, records, err := e.stored(ctx, ids, nil)
	cipher := e.Ledger.Cipher()
	for id, data := range records {
		if c, _ := decode(id, data); cipher.DecryptSpec(c.Spec).Encrypted != "" {
			locked++
		} else if cipher.EncryptSpec(c.Spec).Encrypted != c.Spec.Encrypted {
			stale = append(stale, id)
		}
	}
	if err == nil && len(stale) > 0 {
		err = e.edit(ctx, func(c *change) error {
			if err := c.load(ctx, stale...); err != nil {
				return err
			}
			return c.rewrite(ctx, slices.DeleteFunc(stale, func(id string) bool { return c.after[id] == nil }))
		})
	}
	if err != nil {
		return after, 0, err
	}
	return next, locked, nil
}

// Tidy deletes what changes have replaced, and moves rows on to the larger trees.
func (e *Editor) Tidy(ctx context.Context) error {
	root, cleaned := ledger.View(e.Ledger, (*rules.Catalog).Root), map[string]bool{}
	var lists []string
	for _, r := range root.GetGarbage() {
		lists = append(lists, r.Lists[0])
	}
	passed := e.probation.Passed(e.Ledger, lists)
	var due []*wire.Replaced
	for _, r := range root.GetGarbage() {
		if cleaned[r.Lists[0]] = e.cleaned[r.Lists[0]]; !cleaned[r.Lists[0]] && passed[r.Lists[0]] && time.Since(time.Unix(0, r.At)) > max(e.Grace, leastGrace) {
			due = append(due, r)
		}
	}
	if e.cleaned = cleaned; len(due) > 0 {
		if err := errors.Join(e.CheckStore(ctx), e.AwaitBackup(ctx)); err != nil {
			return err
		}
	}
	for _, r := range due {
		if err := e.clean(ctx, r); err != nil {
			return err
		}
		cleaned[r.Lists[0]] = true
	}
	for spills := 0; spills < 8 && e.Shape.Overflows(ledger.View(e.Ledger, (*rules.Catalog).Root).GetIndex()); spills++ {
		if err := e.edit(ctx, func(*change) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// clean passes over a list that is gone. An earlier term has deleted it, or else its objects are strays.
func (e *Editor) clean(ctx context.Context, r *wire.Replaced) error {
	nodes := e.indexOf(nil).Nodes
	for _, list := range r.Lists {
		rows, err := nodes.Read(ctx, list)
		if err != nil && !pack.IsDamage(err) {
			return err
		}
		deletes := store.NewGroup(ctx)
		for _, row := range rows {
			deletes.Go(func(ctx context.Context) error { return e.Store.Delete(ctx, row.Key) })
		}
		if err := deletes.Wait(); err != nil {
			return err
		}
		if err := nodes.Delete(ctx, list); err != nil {
			return err
		}
	}
	return nil
}

// A Checker goes through the catalog's objects, a part at a time. It deletes those of changes that
// never counted, and replaces each lost copy of the others. It needs no fence, and can run beside an Editor.
type Checker struct {
	Catalog
	AwaitBackup, CheckStore func(context.Context) error

	version       int64             // up to which all is checked
	latest, round map[string]string // by prefix: the last name that each of two walks has seen
}

// Check looks at the objects that are new since its last call, and at some of the older ones.
func (k *Checker) Check(ctx context.Context, older int) error {
	const recentVersions, newer = 50, 20_000
	root := ledger.View(k.Ledger, (*rules.Catalog).Root)
	if root == nil || older == 0 && root.Version == k.version {
		return nil
	}
	if err := errors.Join(k.CheckStore(ctx), k.AwaitBackup(ctx)); err != nil {
		return err
	}
	if k.latest == nil {
		k.latest, k.round = map[string]string{}, map[string]string{}
		for _, prefix := range []string{indexPrefix, segmentsPrefix} { // A term may be too short for all.
			k.round[prefix] = tree.Name(prefix, rand.Int64N(root.Version))
		}
	}
	x, spared := k.indexOf(root), map[string]bool{}
	for _, r := range root.Garbage {
		for _, list := range r.Lists {
			rows, _ := x.Read(ctx, list) // Those of one that is lost only go early.
			for _, name := range append(keysOf(rows), list) {
				spared[name] = true
			}
		}
	}
	var errs []error
	k.version = root.Version
	for _, prefix := range []string{indexPrefix, segmentsPrefix} {
		after, more, err := x.check(ctx, prefix, max(k.latest[prefix], tree.Name(prefix, max(0, root.Version-recentVersions))), root.Version, newer, spared)
		if k.latest[prefix], errs = after, append(errs, err); more {
			k.version = 0
		}
		if older > 0 {
			after, more, err := x.check(ctx, prefix, k.round[prefix], root.Version, older, spared)
			if k.round[prefix], errs = after, append(errs, err); !more {
				k.round[prefix] = ""
			}
		}
	}
	return errors.Join(errs...)
}

// check goes through up to n nodes after a name, and returns where to go on. No later version than its own can need one that this does not.
func (x index) check(ctx context.Context, prefix, after string, version int64, n int, spared map[string]bool) (last string, more bool, _ error) {
	names := map[string]bool{}
	last = after
	for object, err := range x.Store.List(ctx, prefix, after) {
		if err != nil {
			return after, true, err
		}
		if more = len(names) == n; more || tree.Version(prefix, object.Name) > version {
			break
		}
		last, names[strings.TrimSuffix(object.Name, tree.Twin)] = object.Name, true
	}
	checks := store.NewGroup(ctx)
	for name := range maps.Keys(names) {
		if spared[name] {
			continue
		}
		checks.Go(func(ctx context.Context) error {
			return x.Check(ctx, name, func(rows []*tree.Row) (bool, error) {
				if prefix == indexPrefix {
					return x.Has(ctx, name, rows[0].Key)
				}
				entries, err := x.entries(ctx, keysOf(rows)...)
				return slices.ContainsFunc(rows, func(row *tree.Row) bool {
					return slices.Contains([]string{name, unknownSegment}, entries[row.Key].GetSegment())
				}), err
			})
		})
	}
	return last, more, checks.Wait()
}
