package hold

// A borrower that has yet to hear of a new epoch may have stored its pages in a copy of the store, which the coordinators
// have left. So a holder looks for such objects in its own store, before it commits them in a later epoch than the borrower's proof.

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// borrowedObjects are those that borrowers have reported, and that may not be committed yet.
type borrowedObjects struct {
	mu      sync.Mutex
	reports []*borrowedReport
}

type borrowedReport struct {
	objects []string
	epoch   int64 // for which the borrower's store was proven
	taken   bool  // the partition has them
	inNext  bool  // the commit under way has them, or an earlier one had
}

// note must come before the partition sees the request, and taken after.
func (b *borrowedObjects) note(request *wire.ExchangeRequest) (taken func()) {
	if len(request.Spans) == 0 {
		return func() {}
	}
	r := &borrowedReport{epoch: request.ProvenEpoch}
	for _, span := range request.Spans {
		r.objects = append(r.objects, span.GetRef().GetObject(), span.GetEntries().GetObject())
	}
	r.objects = slices.Compact(slices.DeleteFunc(r.objects, func(name string) bool { return name == "" }))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reports = append(b.reports, r)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		r.taken = true
	}
}

// beginCommit must come before the partition begins one.
func (b *borrowedObjects) beginCommit() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.reports {
		r.inNext = r.taken
	}
}

func (b *borrowedObjects) committed() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reports = slices.DeleteFunc(b.reports, func(r *borrowedReport) bool { return r.inNext })
}

func (b *borrowedObjects) unprovenIn(epoch int64) (objects []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.reports {
		if r.epoch < epoch {
			objects = append(objects, r.objects...)
		}
	}
	return objects
}

// findBorrowed fails with frontier.ErrLost if the store lacks such an object. The next holder then fetches those pages again.
func (h *holder) findBorrowed() error {
	isMissing := func(err error) bool { return errors.Is(err, store.ErrNotFound) }
	for _, object := range h.borrowed.unprovenIn(h.epoch) {
		err := wait.Retry(h.ctx, isMissing, func() error {
			body, err := h.cfg.Health.Store.Get(h.ctx, object, 0, 1)
			if err != nil {
				return err
			}
			return body.Close()
		})
		if isMissing(err) {
			return fmt.Errorf("%w: a borrower has saved %s to another store", frontier.ErrLost, object)
		} else if err != nil {
			return errNotHeld
		}
	}
	return nil
}
