package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	// LedgerPrefix begins the names of the ledger's copy, which has room of its own: see reserve.go, and Apart.
	LedgerPrefix = "ledger/"
	// ApartMarker is an empty object in the main store that says that the ledger's copy lies elsewhere.
	// A coordinator that has not been told where would otherwise take old disks for good ones.
	ApartMarker = LedgerPrefix + "apart"
	// apartSuffix follows the cluster's identity in that other store's claim, so that neither passes for the other.
	apartSuffix = "-ledger"
)

// Apart returns the store for a ledger whose copy is kept apart from the main store, in which it may have
// been so far. It reads and deletes in both, so the copy moves with its next snapshot, even if main is full.
// Binding it binds main.
func Apart(main, own Store) Store { return &apart{main: main, own: own} }

// LedgerBaton returns the baton of a store that Apart has made, and nil for any other.
func LedgerBaton(home, ledger Store) *Baton {
	if a, ok := ledger.(*apart); ok {
		return &Baton{Home: home, Shared: a, Use: AsLedgerStore}
	}
	return nil
}

type apart struct {
	binding
	main, own Store
	bound     atomic.Bool // own is
	marked    atomic.Bool // main has ApartMarker
}

func (a *apart) bind(o *owner) {
	a.binding.bind(o)
	Bind(a.main, strings.TrimPrefix(o.claim, OwnerPrefix), o.log)
}

func (a *apart) claims(ctx context.Context) ([]Object, error) {
	if c, ok := a.main.(claimable); ok {
		return c.claims(ctx)
	}
	return listClaims(ctx, a.main)
}

func (a *apart) prepare(ctx context.Context) error {
	if c, ok := a.main.(claimable); ok {
		return c.prepare(ctx)
	}
	return nil
}

// storesOf returns those in which a name may lie, beginning with the one where it belongs.
func (a *apart) storesOf(ctx context.Context, name string) ([]Store, error) {
	namesBaton := strings.HasPrefix(name, sharedPrefix)
	if !strings.HasPrefix(name, LedgerPrefix) && !namesBaton {
		return []Store{a.main}, nil
	}
	if o := a.owner.Load(); o != nil && !a.bound.Load() {
		if err := a.bindOwn(ctx, o); err != nil {
			return nil, fmt.Errorf("--ledger-store: %w", err)
		}
	}
	if namesBaton {
		return []Store{a.own}, nil
	}
	return []Store{a.own, a.main}, nil
}

// bindOwn claims the ledger's store only if none has been used yet. From then on, one without the claim is a wrong one.
func (a *apart) bindOwn(ctx context.Context, o *owner) error {
	identity := strings.TrimPrefix(o.claim, OwnerPrefix) + apartSuffix
	_, err := Read(ctx, a.main, ApartMarker)
	if errors.Is(err, ErrNotFound) {
		err = Claim(ctx, a.own, identity)
	} else if err == nil {
		a.marked.Store(true) // A full main store would refuse the marker again and again, and delay each upload.
	}
	if err == nil {
		Bind(a.own, identity, o.log)
		a.bound.Store(true)
	}
	return err
}

// Put stores an empty object of the ledger in both stores, since it may be what stops coordinators that know only main.
func (a *apart) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	stores, err := a.storesOf(ctx, name)
	if err != nil {
		return err
	}
	if len(stores) > 1 && !a.marked.Load() {
		err = Write(ctx, a.main, ApartMarker, nil)
		a.marked.Store(err == nil)
	}
	if len(stores) > 1 && size == 0 && err == nil {
		err = Write(ctx, a.main, name, nil)
	}
	if err != nil && !errors.Is(err, ErrFull) {
		return err
	}
	return stores[0].Put(ctx, name, data, size)
}

func (a *apart) Get(ctx context.Context, name string, offset, length int64) (body io.ReadCloser, _ error) {
	stores, err := a.storesOf(ctx, name)
	for _, s := range stores {
		if body, err = s.Get(ctx, name, offset, length); !errors.Is(err, ErrNotFound) {
			break
		}
	}
	return body, err
}

// List leaves ApartMarker out. It sorts in memory, as the ledger has few objects.
func (a *apart) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		objects, err := a.list(ctx, prefix, after)
		if err != nil {
			yield(Object{}, err)
		}
		for _, object := range objects {
			if object.Name != ApartMarker && !yield(object, nil) {
				return
			}
		}
	}
}

func (a *apart) list(ctx context.Context, prefix, after string) (objects []Object, _ error) {
	stores, err := a.storesOf(ctx, prefix)
	for _, s := range stores {
		for object, err := range s.List(ctx, prefix, after) {
			if err != nil {
				return nil, err
			}
			objects = append(objects, object)
		}
	}
	slices.SortStableFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(objects, func(a, b Object) bool { return a.Name == b.Name }), err
}

func (a *apart) Delete(ctx context.Context, name string) error {
	stores, err := a.storesOf(ctx, name)
	for _, s := range stores {
		err = errors.Join(err, s.Delete(ctx, name))
	}
	return err
}
