package upkeep

// A crawl that a user has deleted loses its files at once, although a ledger that is taken back to its last snapshot still has it.
// So until a snapshot has the deletion, a note in the store names the crawl, and a leader that finds it alive has it verified.
// Until then no running crawl reads its collection: see rules/erasures.go.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	erasuresPrefix = "erasing/"
	// erasuresInNote is well below the checks that a tenant can await.
	erasuresInNote = 256
	notePatience   = 5 * time.Second
	// returnInterval is short, since crawls wait for the first check.
	returnInterval = 250 * time.Millisecond
)

// erasures keeps those notes, for one term. It is not safe for concurrent use.
type erasures struct {
	catalog.Catalog
	listed    bool
	notes     map[string]bool // a set of names
	probation ledger.Probation
}

// note does its best, since a full store must be able to erase.
func (e *erasures) note(ctx context.Context, ids []string) {
	ctx, cancel := context.WithTimeout(ctx, notePatience)
	defer cancel()
	for some := range slices.Chunk(ids, erasuresInNote) {
		name := erasuresPrefix + rand.Text()
		err := store.Write(ctx, e.Store, name, []byte(strings.Join(some, "\n")))
		if errors.Is(err, store.ErrFull) {
			return
		}
		e.notes[name] = true
	}
}

// deleteOld deletes the notes that no restore can need. The crawls of earlier terms' notes must have been verified.
func (e *erasures) deleteOld(ctx context.Context) error {
	if !e.listed {
		for object, err := range e.Store.List(ctx, erasuresPrefix, "") {
			if err != nil {
				return err
			}
			e.notes[object.Name] = true
		}
		e.listed = true
	}
	for name := range e.probation.Passed(e.Ledger, slices.Collect(maps.Keys(e.notes))) {
		if err := e.Store.Delete(ctx, name); err != nil {
			return err
		}
		delete(e.notes, name)
	}
	return nil
}

// A returnCheck has the crawls verified that notes name, although they are alive. It is for one term, and only isDone may be called from another goroutine.
type returnCheck struct {
	catalog.Catalog
	term *ledger.Term

	epoch    int64                     // in which the notes were read
	returned map[string]*returnedCrawl // that have yet to be verified; nil until then
	done     atomic.Bool
}

type returnedCrawl struct {
	tenant, collection string
	asked              bool
}

func (r *returnCheck) isDone() bool { return r.done.Load() }

func (r *returnCheck) step(ctx context.Context) (failure error) {
	if epoch := ledger.View(r.Ledger, (*rules.Backup).Epoch); r.returned == nil || r.epoch != epoch {
		r.done.Store(false)
		returned, err := r.readNotes(ctx)
		if err != nil {
			return err
		}
		r.epoch, r.returned = epoch, returned
	} else if r.isDone() {
		return nil
	}
	waiting := map[string]bool{}
	for id, c := range r.returned {
		if ledger.Ask(r.Ledger, (*rules.Catalog).IsDeleted, id) || c.asked && !ledger.Ask(r.Ledger, (*rules.Checks).Fixity, id).Verifying {
			delete(r.returned, id)
			continue
		}
		if waiting[c.collection] = true; !c.asked {
			err := r.Ledger.Update(ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error { return s.Checks.AskToVerify(t, id, c.tenant) })
			c.asked, failure = err == nil, cmp.Or(failure, err)
		}
	}
	err := r.term.Update(ctx, func(s *rules.State, t *rules.Tx) {
		s.Collections.SetErasureCheck(t, &wire.ErasureCheck{Epoch: r.epoch, Collections: slices.Sorted(maps.Keys(waiting))})
	})
	r.done.Store(err == nil && len(r.returned) == 0)
	return errors.Join(failure, err)
}

func (r *returnCheck) readNotes(ctx context.Context) (map[string]*returnedCrawl, error) {
	returned := map[string]*returnedCrawl{}
	for note, err := range r.Store.List(ctx, erasuresPrefix, "") {
		var text []byte
		if err == nil {
			text, err = store.Read(ctx, r.Store, note.Name)
		}
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return nil, err
		}
		for id := range strings.FieldsSeq(string(text)) {
			if ledger.Ask(r.Ledger, (*rules.Catalog).IsDeleted, id) {
				continue
			}
			c, err := r.Needed(ctx, "", id)
			if err == nil {
				returned[id] = &returnedCrawl{tenant: c.Record.Tenant, collection: c.Record.Collection}
			} else if !errors.Is(err, ledger.ErrNoCrawl) && !catalog.IsRecordDamaged(err) {
				return nil, err
			}
		}
	}
	return returned, nil
}
