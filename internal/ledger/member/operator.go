package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// OverrideRisk is what an operator must be told before Override.
const OverrideRisk = `The ledger will go on from the freshest log among the coordinators that are here,
or from the store's copy if that is newer. No count that was shown falls.
  - Changes that were accepted while the store was away, and that only the missing ones
    held, are lost even if they return: new crawls, cancellations, new or revoked tokens.
  - If the missing ones are in fact running, beyond a cut in the network, they lose
    the store to the ones that are here, and must be restarted to rejoin.
  - Until they are replaced, fewer disks hold each write.`

// An operator's instruction is about the present outage, so it must lapse before the next.
const waiverLifetime = 30 * time.Second

var errNeedsTakeOver = errors.New("the coordinators have --replica or --ledger-store, which the cluster that this store was copied from may still use. " +
	"If this is to be that cluster from now on, add --take-over. For a trial, start them without --replica, and with a copy of any --ledger-store, which they can take over")

// Inspect asks the coordinator whose API is at address about its member. It
// works without a quorum.
func Inspect(ctx context.Context, secret, address string) (Status, error) {
	security, err := rpc.NewLedgerSecurity(secret)
	if err != nil {
		return Status{}, err
	}
	c := newCaller(security)
	defer c.close()
	return c.status(ctx, address, statusTimeout)
}

// Override tells coordinators that have no quorum to go on without the disks of
// the named ones, which are absent or empty. See OverrideRisk. It reaches them
// through the one whose API is at address, and returns when that one serves again.
func Override(ctx context.Context, secret, address string, without []string) error {
	return instruct(ctx, secret, address, waivePath, without)
}

// A RestoreOrder is what the operator says about a restore.
type RestoreOrder struct {
	// TakeOver gives this cluster its replica and its ledger store, which another copy of the cluster may be using.
	TakeOver bool
	// FormerStopped spares the wait for former coordinators that do not answer.
	FormerStopped bool
}

// Restore tells coordinators whose disks are all empty to become the cluster that their store belongs to. It returns
// when they have bootstrapped, the former coordinators can no longer serve users, and the first try to read the store's copy has ended.
func Restore(ctx context.Context, secret, address string, order RestoreOrder) error {
	return instruct(ctx, secret, address, restorePath, order)
}

// instruct passes the operator's instruction to one member, and waits until that serves or the instruction lapses.
func instruct(ctx context.Context, secret, address, path string, request any) error {
	security, err := rpc.NewLedgerSecurity(secret)
	if err != nil {
		return err
	}
	c := newCaller(security)
	defer c.close()
	if err := c.call(ctx, address, path, storeTimeout, request, nil); err != nil {
		return fmt.Errorf("the coordinator at %s: %w", address, err)
	}
	for wait.Sleep(ctx, pollInterval) {
		var status Status
		err := c.call(ctx, address, statusPath, storeTimeout, struct{}{}, &status) // It is busy bootstrapping, and may be slow to answer.
		switch {
		case err != nil:
			return fmt.Errorf("ask %s: %w", address, err)
		case len(status.Waived) > 0 || status.Restore:
		case status.ID == 0:
			return fmt.Errorf("that was not enough, and has lapsed: %s", status.Waiting)
		case status.Serving && !status.Restoring:
			return nil
		}
	}
	return ctx.Err()
}

func (m *Member) allowRestore(ctx context.Context, order RestoreOrder) error {
	if m.cfg.TakeOver != nil && !order.TakeOver && m.Status().ID == 0 {
		return errNeedsTakeOver
	}
	for name, status := range m.survey(ctx) {
		if status.ID == 0 && status.Disk.Epoch == 0 {
			continue
		}
		if takesOver := order.TakeOver && m.cfg.TakeOver != nil; m.Status().Restoring || m.Status().Serving && (takesOver || order.FormerStopped) {
			m.update(func(*Status) { m.bootstrapping.FormerStopped = m.bootstrapping.FormerStopped || order.FormerStopped }) // A restore may be waiting.
			if takesOver {
				return m.cfg.TakeOver(ctx)
			}
			return nil
		}
		return fmt.Errorf("%s has data, so the coordinators need no restore: they catch up from the store once all are running", name)
	}
	if err := m.checkBackedUp(ctx); err != nil {
		return err
	}
	if m.cfg.TakeOver != nil {
		if err := m.cfg.TakeOver(ctx); err != nil {
			return err
		}
	}
	m.cfg.Log.Warn("ledger: the operator wants the cluster restored from the store")
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Restore, m.status.Restoring, m.waiverUntil = true, m.cfg.BackedUp, time.Now().Add(waiverLifetime)
	m.bootstrapping.FormerStopped = order.FormerStopped
	return nil
}

// TriedOpening is backup.Config.Tried.
func (m *Member) TriedOpening() { m.update(func(s *Status) { s.Restoring = false }) }

func (m *Member) waive(ctx context.Context, names []string) error {
	s := m.survey(ctx)
	if leaders := s.leaders(); len(leaders) > 0 {
		return fmt.Errorf("the ledger has a leader, %s, and needs no override", leaders[0].Name)
	}
	if len(names) == 0 {
		return errors.New("name the coordinators to go on without")
	}
	known := sortedNames(m.cfg.Peers)
	for _, status := range s {
		known = append(known, status.Disk.Roster...)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("there is no coordinator called %q", name)
		}
	}
	m.cfg.Log.Warn("ledger: the operator has given up on some members", "members", names)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Waived, m.waiverUntil = names, time.Now().Add(waiverLifetime)
	return nil
}
