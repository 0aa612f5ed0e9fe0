package httpapi

import (
	"context"
	"io"
	"iter"

	"github.com/harborlight/fairshare/internal/store"
)

// A pacedStore makes each read wait until the tenant whose call needs it has paid. One short list can take
// a thousand of them, and every crawl's commits need the same store.
type pacedStore struct {
	store.Store
	limiters *Limiters
}

// Pace returns a store whose reads are paid for by the tenant of the call that makes them.
func (ls *Limiters) Pace(objects store.Store) store.Store { return pacedStore{objects, ls} }

func (s pacedStore) pay(ctx context.Context) error {
	if admitted, ok := ctx.Value(admissionKey{}).(admission); ok && !admitted.caller.Operator {
		return s.limiters.of(admitted.caller.Tenant, recordReads).await(ctx, 1)
	}
	return nil
}

func (s pacedStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := s.pay(ctx); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name, offset, length)
}

func (s pacedStore) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	if err := s.pay(ctx); err != nil {
		return func(yield func(store.Object, error) bool) { yield(store.Object{}, err) }
	}
	return s.Store.List(ctx, prefix, after)
}
