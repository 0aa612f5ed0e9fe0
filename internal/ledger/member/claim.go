package member

// A cluster claims its store with an empty object that bears its identity. A
// second ledger over the same store would collect the first one's data as garbage.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	storeTimeout = 15 * time.Second
	// A cluster that has claimed its store only checks again in passing: the
	// ledger must not wait for a store that is down.
	recheckTimeout = time.Second
)

var errNeedsRestore = errors.New("no coordinator has any data")

// clusterForEmptyDisks returns the cluster that members without any data may begin: a
// new one if nobody has claimed the store. Restoring the store's own cluster takes the
// operator's instruction, since these may be new coordinators with a mistyped --store,
// unless one of them remembers that it is of that cluster.
func (m *Member) clusterForEmptyDisks(ctx context.Context, s survey) (string, error) {
	ctx, cancel := context.WithTimeout(store.Hurried(ctx), storeTimeout)
	defer cancel()
	owners, err := store.Owners(ctx, m.cfg.Store)
	if err != nil {
		return "", fmt.Errorf("cannot tell whether the store has a cluster already: %w", err)
	}
	known := s.claimedCluster()
	if len(owners) == 0 && known != "" {
		return "", fmt.Errorf("no coordinator has any data left of cluster %s, and the store is not that cluster's; check --store", known)
	}
	if len(owners) == 0 {
		return strings.ToLower(rand.Text()), nil
	}
	if slices.Contains(owners, known) {
		owners = []string{known}
	}
	if len(owners) > 1 {
		return "", fmt.Errorf("no coordinator has any data, and the store's gateways lead to the clusters %v; check --store", owners)
	}
	if !s.restoreWanted() && known != owners[0] {
		return "", fmt.Errorf("%w, but the store belongs to cluster %s; "+
			"to bring that back, run `fairshare ledger restore %s`; or start afresh with an empty store", errNeedsRestore, owners[0], m.cfg.Advertise)
	}
	store.Bind(m.cfg.Store, owners[0], m.cfg.Log)
	return owners[0], m.checkBackedUp(ctx)
}

// checkBackedUp returns nil if the store has a copy of the ledger.
func (m *Member) checkBackedUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(store.Hurried(ctx), storeTimeout)
	defer cancel()
	exists, err := backup.Exists(ctx, m.cfg.Store)
	if err == nil && !exists {
		return errors.New("the store has no copy of the ledger, so only a coordinator's directory can bring it back")
	}
	return err
}

// claimStore returns once the store is known to be this cluster's. It comes
// after the ledger has a quorum, so that a crash while founding leaves no claim
// without a ledger; and before it answers, so that none has data without a claim.
func (m *Member) claimStore(ctx context.Context, cluster string) error {
	if m.Status().Claimed {
		return m.awaitStore(ctx, cluster, m.recheckStore)
	}
	if err := m.awaitStore(ctx, cluster, m.claim); err != nil {
		return err
	}
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	r := m.disk.record
	r.Claimed = true
	defer m.publishRecord()
	return m.disk.save(r)
}

// awaitStore repeats a step until it succeeds. A wrong store may be the right one in a moment,
// as when a volume is mounted late, so it gives up only on a new folder that cannot be made.
func (m *Member) awaitStore(ctx context.Context, cluster string, step func(context.Context, string) error) error {
	var reminder wait.Reminder
	for {
		err := step(ctx, cluster)
		if err == nil {
			return nil
		}
		if _, ofPath := errors.AsType[*fs.PathError](err); ofPath && errors.Is(err, store.ErrForeign) {
			return fmt.Errorf("check --store: %w", err)
		}
		m.update(func(s *Status) { s.Waiting = "check --store: " + err.Error() })
		if reminder.Due() {
			m.cfg.Log.Warn("ledger: waiting for this cluster's store; check --store", "error", err)
		}
		if !wait.Sleep(ctx, watchInterval) {
			return context.Cause(ctx)
		}
	}
}

// recheckStore holds back a member that has just been started with a mistyped or an unmounted store, and has joined
// the others. Members that bootstrap leave that to the backup. Once it has served, a wrong store is an
// outage like any other, and so is one wrong gateway: store.Bind keeps calls from those.
func (m *Member) recheckStore(ctx context.Context, cluster string) error {
	if wait.Closed(m.ready) || !m.Bootstrapping().QuorumEnded.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	check := store.CheckOwners
	if owners, _ := store.Owners(ctx, m.cfg.Store); slices.Contains(owners, cluster) {
		check = store.CheckOwner // which asks only a gateway that has the claim
	}
	if err := check(ctx, m.cfg.Store, cluster); errors.Is(err, store.ErrForeign) {
		return err
	}
	return nil
}

func (m *Member) claim(ctx context.Context, cluster string) error {
	ctx, cancel := context.WithTimeout(store.Hurried(ctx), storeTimeout)
	defer cancel()
	return store.Claim(ctx, m.cfg.Store, cluster)
}
