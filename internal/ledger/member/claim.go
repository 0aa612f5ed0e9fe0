package member

// A cluster claims its store with an empty object that bears its identity. A
// second ledger over the same store would collect the first one's data as garbage.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
)

const (
	storeTimeout = 15 * time.Second
	// A cluster that has claimed its store only checks again in passing: the
	// ledger must not wait for a store that is down.
	recheckTimeout = time.Second
)

var errForeignStore = errors.New("the store belongs to another cluster")

// owners lists the clusters that have claimed the store.
func (m *Member) owners(ctx context.Context) ([]string, error) {
	var owners []string
	for object, err := range m.cfg.Store.List(ctx, store.OwnerPrefix, "") {
		if err != nil {
			return nil, err
		}
		owners = append(owners, strings.TrimPrefix(object.Name, store.OwnerPrefix))
	}
	return owners, nil
}

// mayFound returns nil if members without any data may found a cluster.
func (m *Member) mayFound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	owners, err := m.owners(ctx)
	if err != nil {
		return fmt.Errorf("cannot tell whether the store has a cluster already: %w", err)
	}
	if len(owners) > 0 {
		return fmt.Errorf("no coordinator has any data, but the store belongs to cluster %s; "+
			"restore a coordinator's directory, or start afresh with an empty store", owners[0])
	}
	return nil
}

// claimStore returns once the store is known to be this cluster's. It comes
// after the ledger has a quorum, so that a crash while founding leaves no claim
// without a ledger; and before it answers, so that none has data without a claim.
func (m *Member) claimStore(ctx context.Context, cluster string) error {
	if m.Status().Claimed {
		// It does not claim again: an empty store is an unmounted or a mistyped one.
		ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
		defer cancel()
		if err := store.CheckOwner(ctx, m.cfg.Store, cluster); errors.Is(err, store.ErrForeign) {
			return fmt.Errorf("check --store: %w", err)
		}
		return nil
	}
	for {
		err := m.claim(ctx, cluster, storeTimeout)
		if err == nil {
			break
		}
		if errors.Is(err, errForeignStore) {
			return err
		}
		m.cfg.Log.Warn("ledger: waiting for the store, to claim it", "error", err)
		if !wait.Sleep(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	r := m.disk.record
	r.Claimed = true
	defer m.publishRecord()
	return m.disk.save(r)
}

// claim looks again after it has written, in case another cluster did the same.
func (m *Member) claim(ctx context.Context, cluster string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	owners, err := m.owners(ctx)
	if err == nil && len(owners) == 0 {
		if err = m.cfg.Store.Put(ctx, store.OwnerPrefix+cluster, strings.NewReader(""), 0); err == nil {
			owners, err = m.owners(ctx)
		}
	}
	for _, owner := range owners {
		if owner != cluster {
			return fmt.Errorf("%w, %s, and not to this one, %s: check --store", errForeignStore, owner, cluster)
		}
	}
	return err
}
