package ledger

// This file has the general ways to read and to change the ledger. Package rules has what there is to read and to decide.
// A function that is passed to any of them runs under the State's lock. It must be quick, and must not call the Ledger.

import (
	"context"
	"math"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// View looks at the State, or at one part of it, as this coordinator has it now. That may be out of date.
//
//	root := ledger.View(l, (*rules.Catalog).Root)
func View[P rules.Part, T any](l *Ledger, look func(*P) T) (result T) {
	l.mirror.View(func(s *rules.State) { result = look(rules.PartOf[P](s)) })
	return result
}

// View2 is View with two results.
func View2[P rules.Part, A, B any](l *Ledger, look func(*P) (A, B)) (a A, b B) {
	l.mirror.View(func(s *rules.State) { a, b = look(rules.PartOf[P](s)) })
	return a, b
}

// Ask is View for a question about one thing.
//
//	kept := ledger.Ask(l, (*rules.Catalog).IsKept, id)
func Ask[P rules.Part, About, T any](l *Ledger, look func(*P, About) T, about About) T {
	return View(l, func(part *P) T { return look(part, about) })
}

// Ask2 is Ask with two results.
func Ask2[P rules.Part, About, A, B any](l *Ledger, look func(*P, About) (A, B), about About) (A, B) {
	return View2(l, func(part *P) (A, B) { return look(part, about) })
}

// Read is a View that shows every write which was acknowledged before its request began. It fails within seconds if there is no quorum.
func Read[T any](ctx context.Context, l *Ledger, consistency Consistency, look func(*rules.State) (T, error)) (T, error) {
	if err := l.Sync(ctx, consistency); err != nil {
		return *new(T), err
	}
	return View2(l, look)
}

// Update makes a decision and writes it, on the terms of a user's call or as OwnWork. It calls decide again if what that has read changes meanwhile,
// or if it is not known whether the write has landed: see kv.Mirror.Update.
func (l *Ledger) Update(ctx context.Context, call *Call, decide func(*rules.State, *rules.Tx) error) error {
	return l.update(ctx, call, l.control, decide)
}

// update is Update in any lane.
func (l *Ledger) update(ctx context.Context, call *Call, lane *kv.Lane, decide func(*rules.State, *rules.Tx) error) error {
	return l.try(ctx, call, lane, math.MaxInt, decide)
}
