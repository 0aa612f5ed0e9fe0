package upkeep

// A crawl that a user has deleted loses its files at once, although a ledger that is taken back to its last snapshot still has it.
// So until a snapshot has the deletion, a note in the store names the crawl, and a leader that finds it alive has it verified.

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
)

const (
	erasuresPrefix = "erasing/"
	// erasuresInNote is well below the checks that a tenant can await.
	erasuresInNote = 256
	notePatience   = 5 * time.Second
)

// erasures keeps those notes, for one term. It is not safe for concurrent use.
type erasures struct {
	catalog.Catalog
	listed    bool
	notes     map[string]bool // by name: whether it is this term's, or its crawls have been looked at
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

// review looks at the notes of earlier terms, and deletes those that no restore can need.
func (e *erasures) review(ctx context.Context) (failure error) {
	if err := e.list(ctx); err != nil {
		return err
	}
	var seen []string
	for _, name := range slices.Sorted(maps.Keys(e.notes)) {
		if !e.notes[name] && failure == nil {
			failure = e.verifyReturned(ctx, name)
			e.notes[name] = failure == nil
		}
		if e.notes[name] {
			seen = append(seen, name)
		}
	}
	for name := range e.probation.Passed(e.Ledger, seen) {
		if err := e.Store.Delete(ctx, name); err != nil {
			return err
		}
		delete(e.notes, name)
	}
	return failure
}

func (e *erasures) list(ctx context.Context) error {
	if e.listed {
		return nil
	}
	for object, err := range e.Store.List(ctx, erasuresPrefix, "") {
		if err != nil {
			return err
		} else if !e.notes[object.Name] {
			e.notes[object.Name] = false
		}
	}
	e.listed = true
	return nil
}

func (e *erasures) verifyReturned(ctx context.Context, note string) error {
	text, err := store.Read(ctx, e.Store, note)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	for id := range strings.FieldsSeq(string(text)) {
		if e.Ledger.IsDeleted(id) {
			continue
		}
		c, err := e.Needed(ctx, "", id)
		if err == nil {
			err = e.Ledger.AskToVerify(ctx, id, c.Record.Tenant)
		}
		if err != nil && !errors.Is(err, ledger.ErrNoCrawl) && !catalog.IsRecordDamaged(err) {
			return err
		}
	}
	return nil
}
