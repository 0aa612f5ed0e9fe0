package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
)

// OverrideRisk is what an operator must be told before Override.
const OverrideRisk = `The ledger will go on from the freshest log among the coordinators that are here.
  - Whatever only the missing ones held is lost for good, even if they return:
    saved pages may vanish, counts may fall, and fencing tokens may be issued twice.
  - If the missing ones are in fact running, beyond a cut in the network, there will be
    two ledgers, and each will delete the other's objects from the store.
  - Until they are replaced, fewer disks hold each write.
Make sure that the missing ones are stopped, and restart every worker afterwards.`

// An operator's word is about the present outage. It must not lie in wait for the next.
const waiverLifetime = 30 * time.Second

// Inspect asks the coordinator whose API is at address about its member. It
// works without a quorum.
func Inspect(ctx context.Context, secret, address string) (Status, error) {
	security, err := rpc.NewSecurity(secret)
	if err != nil {
		return Status{}, err
	}
	c := newCaller(security)
	defer c.close()
	return c.status(ctx, address)
}

// Override tells coordinators that have no quorum to go on without the disks of
// the named ones, which are absent or empty. See OverrideRisk. It reaches them
// through the one whose API is at address, and returns when that one serves again.
func Override(ctx context.Context, secret, address string, without []string) error {
	security, err := rpc.NewSecurity(secret)
	if err != nil {
		return err
	}
	c := newCaller(security)
	defer c.close()
	if err := c.call(ctx, address, waivePath, changeTimeout, without, nil); err != nil {
		return fmt.Errorf("override at %s: %w", address, err)
	}
	for wait.Sleep(ctx, watchInterval) {
		status, err := c.status(ctx, address)
		switch {
		case err != nil:
			return err
		case status.ID == 0 && len(status.Waived) == 0:
			return fmt.Errorf("the override was not enough, and has lapsed: %s", status.Waiting)
		case status.Serving && len(status.Waived) == 0:
			return nil
		}
	}
	return ctx.Err()
}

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
	m.cfg.Log.Warn("ledger: the operator has given up on some members; writes that only they held are lost", "members", names)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Waived, m.waiverUntil = names, time.Now().Add(waiverLifetime)
	return nil
}
