package ledger_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

func TestTermInheritsTheInventoryOfTheOneJustBeforeIt(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		time.Sleep(time.Second) // for all to see the leader at work: its first pulse may precede their start
		old := c.term
		check(old.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, old.Term, 0, []uint64{1, 2}, true) }))
		check(old.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, old.Term, 1, []uint64{2, 3}, true) }))
		check(old.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, old.Term, 1, []uint64{2, 3}, true) })) // as after an error
		check(old.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, old.Term, 2, []uint64{1 << 31}, false) }))
		c.lead(1)
		if err := old.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, old.Term, 3, []uint64{4}, false) }); !errors.Is(err, ledger.ErrDeposed) {
			c.Errorf("a deposed leader's write: %v", err)
		}
		hosts, ok := ledger.Ask2(c.term.Ledger, (*rules.Hosts).Inherited, c.term.Term)
		if slices.Sort(hosts); !ok || !slices.Equal(hosts, []uint64{2, 3, 1 << 31}) {
			c.Errorf("inherited %v, %v", hosts, ok)
		}
		c.lead(2)
		if hosts, ok := ledger.Ask2(c.term.Ledger, (*rules.Hosts).Inherited, c.term.Term); ok {
			c.Errorf("inherited %v from a term that wrote nothing", hosts)
		}
		check(c.term.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, c.term.Term, 0, nil, true) }))
		c.lead(0)
		if hosts, ok := ledger.Ask2(c.term.Ledger, (*rules.Hosts).Inherited, c.term.Term); !ok || len(hosts) > 0 {
			c.Errorf("inherited %v, %v from an idle term", hosts, ok)
		}
	})
}

// After a restore or an override, hosts have been given out that the ledger no longer lists.
func TestCoordinatorThatSawNoLeaderAtWorkInheritsNothing(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		settle()
		check(c.term.Update(c.ctx, func(s *rules.State, tx *rules.Tx) { s.Hosts.SaveInventory(tx, c.term.Term, 0, []uint64{1}, true) }))
		c.setFaults(ledgertest.Faults{Cut: true})
		settle()
		client, restored := c.kv.Client(99), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		c.clients = append(c.clients, client)
		c.tasks.Go(func() { _ = restored.Run(c.ctx, client) })
		settle()
		if hosts, ok := ledger.Ask2(must(restored.Lead(c.ctx, "restored")).Ledger, (*rules.Hosts).Inherited, must(restored.Lead(c.ctx, "restored")).Term); ok {
			c.Errorf("inherited %v", hosts)
		}
	})
}

func TestARestartedCoordinatorKnowsThatALeaseEndedLongAgo(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		c.join("w").kill()
		time.Sleep(10 * time.Second)
		left := ledger.View(c.ledgers[0], (*rules.Workers).LastLeave)
		time.Sleep(10 * time.Minute)
		restarted := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		c.tasks.Go(func() { _ = restarted.Run(c.ctx, c.clients[1]) })
		check(restarted.Sync(c.ctx, ledger.Latest))
		if got := ledger.View(restarted, (*rules.Workers).LastLeave); left.IsZero() || got.Before(left) || time.Since(got) < 4*time.Minute || !ledger.View(c.ledgers[0], (*rules.Workers).LastLeave).Equal(left) {
			c.Errorf("a lease ended %v ago, and it takes that for %v", time.Since(left), time.Since(got))
		}
	})
}
