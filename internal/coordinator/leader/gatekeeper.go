package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// noteInterval is how soon a site's long rest is durable. Until then it would
	// be forgotten only if the leader and the worker that read it both died.
	noteInterval  = 100 * time.Millisecond
	purgeInterval = time.Minute
	receiptPoll   = 5 * time.Millisecond
	// inventoryPace is the least time between two writes of the inventory. It also bounds
	// the parts, which a fresh one deletes in one transaction.
	inventoryPace = 10 * time.Millisecond
	// holdReplyFor is the longest that the reply to a patient request waits for the inventory. The worker's other crawls wait too.
	holdReplyFor = 100 * time.Millisecond
)

// gatekeeper gives the leader's gate a clock, a lock, bells for the workers that
// wait, and a memory in the ledger.
type gatekeeper struct {
	ledger       *ledger.Ledger
	term         *ledger.Term
	timer        *time.Timer
	ended        chan struct{} // closed with the term
	inventoryDue wait.Signal
	calls        gateCalls
	found        *[]uint64  // the inventory on the disks from which the coordinators have just restarted, if any
	updating     sync.Mutex // keeps older policies from overtaking newer ones

	mu       sync.Mutex
	gate     *gate.Gate
	bells    map[string]chan struct{} // by lease; closed when it has orders
	policies map[string]*wire.HostRecord
	saved    chan struct{} // closed once the notes that the gate has now are in the ledger
}

// newGatekeeper must be given leases that were read after the term began.
func newGatekeeper(l *ledger.Ledger, term *ledger.Term, leases []*wire.LeaseRecord, maxWidth int, log *slog.Logger) *gatekeeper {
	ids := make([]string, len(leases))
	for i, record := range leases {
		ids[i] = record.Lease.Id
	}
	k := &gatekeeper{
		ledger: l, term: term, timer: time.NewTimer(0), ended: make(chan struct{}), saved: make(chan struct{}),
		gate: gate.New(time.Now(), term.Epoch, ids, ledger.View(l, (*rules.Workers).LastLeave)), bells: map[string]chan struct{}{},
		inventoryDue: wait.NewSignal(), calls: gateCalls{waiting: wait.NewSignal()},
	}
	k.gate.MaxWidth, k.gate.Tenant = min(cmp.Or(maxWidth, gate.DefaultMaxWidth), gate.MaxWidth), func(id string) (string, int) {
		return ledger.Ask2(l, (*rules.Crawls).TenantOf, id)
	}
	k.gate.Changed = func(c gate.WidthChange) {
		log.Info("width changed", "server", c.Server, "from", c.From, "to", c.To, "reason", c.Reason, "tenant", c.Tenant, "slowdown", math.Round(10*c.Slowdown)/10)
	}
	k.gate.FrozenUntil = func(crawl string) time.Time {
		return ledger.Ask(l, (*rules.Crawls).FrozenUntil, crawl)
	}
	switch hosts, ok := ledger.Ask2(term.Ledger, (*rules.Hosts).Inherited, term.Term); {
	case ok && term.IsFirst():
		k.found = &hosts
	case ok:
		k.gate.Inherit(hosts)
	}
	k.gate.Barriers.Earlier = ledger.View(l, (*rules.Workers).LastPulse) // This term has yet to pulse.
	k.gate.Doubt(ledger.View(l, (*rules.Workers).Reloaded))
	k.updatePolicies()
	k.updateNotBackedUp()
	k.do(func(now time.Time) {
		k.gate.Restore(now, ledger.View(term.Ledger, (*rules.Hosts).Notes))
	})
	return k
}

// do changes the gate, and has serve attend to what that sets off.
func (k *gatekeeper) do(change func(now time.Time)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(time.Now())
	k.calls.waiting.Raise()
}

// serve answers one batch of calls, and only then runs the timers. So an agent whose call waits is not taken for silent.
func (k *gatekeeper) serve() {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	calls, requests := k.calls.take(now)
	lag, allowance := k.calls.load()
	k.gate.Lag, k.gate.Barriers.Own = lag, k.term.LastPulse()
	for i, reply := range k.gate.HandleAll(now, requests) {
		if reply != nil {
			reply.Allowance = allowance
		}
		calls[i].reply <- reply
	}
	if next := k.gate.Tick(now); !next.IsZero() {
		k.timer.Reset(time.Until(next))
	}
	for _, lease := range k.gate.NewOrders() {
		k.ringLocked(lease)
	}
	if k.gate.InventoryDue() {
		k.inventoryDue.Raise()
	}
}

func (k *gatekeeper) ringLocked(lease string) {
	if bell := k.bells[lease]; bell != nil {
		close(bell)
		delete(k.bells, lease)
	}
}

// updateNotBackedUp must be called after leases are read, and before they join.
func (k *gatekeeper) updateNotBackedUp() {
	leases := ledger.View(k.ledger, (*rules.Workers).LeasesNotBackedUp)
	k.do(func(now time.Time) { k.gate.SetNotBackedUp(now, leases) })
}

func (k *gatekeeper) positions() map[string]int32 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.gate.Positions(time.Now())
}

func (k *gatekeeper) join(lease string) {
	k.do(func(now time.Time) { k.gate.Join(now, lease) })
}

func (k *gatekeeper) leave(lease string) {
	k.do(func(now time.Time) {
		k.gate.Leave(now, lease)
		k.ringLocked(lease)
	})
}

// handle has the gate answer a request, together with whatever others wait for it.
func (k *gatekeeper) handle(ctx context.Context, request *wire.GateRequest) (*wire.GateReply, error) {
	call := k.calls.add(ctx, request)
	select {
	case reply, served := <-call.reply:
		if !served {
			return nil, errTooLate
		} else if reply != nil {
			return reply, nil
		}
		held, cancel := context.WithTimeout(ctx, holdReplyFor)
		defer cancel()
		_, _ = k.await(held, request.Lease)
		return k.handle(ctx, request) // The gate holds a reply back only once.
	case <-k.ended:
		return nil, ledger.ErrDeposed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// retryAfter puts Retry-Afters in force, and returns once they will outlive the term.
func (k *gatekeeper) retryAfter(ctx context.Context, waits map[string]int64) error {
	var saved <-chan struct{}
	k.do(func(now time.Time) {
		for host, left := range waits {
			k.gate.RetryAfter(now, host, time.Duration(left))
		}
		saved = k.saved
	})
	select {
	case <-saved:
		return nil
	case <-k.ended:
		return ledger.ErrDeposed
	case <-ctx.Done(): // also if that try at saving fails
		return ctx.Err()
	}
}

// await reports whether the gate has orders for a lease, and waits a while for some.
func (k *gatekeeper) await(ctx context.Context, lease string) (bool, error) {
	k.mu.Lock()
	if k.gate.HasOrders(lease) {
		k.mu.Unlock()
		return true, nil
	}
	if k.bells[lease] == nil {
		k.bells[lease] = make(chan struct{})
	}
	bell := k.bells[lease]
	k.mu.Unlock()

	select {
	case <-bell:
		return true, nil
	case <-time.After(timing.LongPollWait):
		return false, nil
	case <-k.ended:
		return false, ledger.ErrDeposed
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (k *gatekeeper) run(ctx context.Context) error {
	defer close(k.ended)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return follow(ctx, k.updatePolicies) })
	tasks.Go(func() error { return k.keepNotes(ctx) })
	tasks.Go(func() error { return k.keepInventory(ctx) })
	if k.found != nil {
		tasks.Go(func() error {
			stopped := k.ledger.StoppedByRestart(ctx)
			k.do(func(now time.Time) { k.gate.InheritAcrossRestart(now, *k.found, stopped) })
			return nil
		})
	}
	for {
		select {
		case <-k.timer.C:
			k.serve()
		case <-k.calls.waiting:
			k.serve()
		case <-ctx.Done():
			return tasks.Wait()
		}
	}
}

// updatePolicies tells the gate how the operator's settings have changed.
func (k *gatekeeper) updatePolicies() <-chan struct{} {
	k.updating.Lock()
	defer k.updating.Unlock()
	stored, changed := ledger.View2(k.ledger, (*rules.Hosts).List)
	policies := make(map[string]*wire.HostRecord, len(stored))
	for spelt, p := range stored { // Earlier releases kept a final dot.
		if name := gate.HostName(spelt); name == spelt || stored[name] == nil {
			policies[name] = p
		}
	}
	k.do(func(now time.Time) {
		for host, p := range policies {
			if k.policies[host] != p {
				k.gate.SetHostPolicy(now, host, gate.HostPolicy{Connections: int(p.Connections), Delay: time.Duration(p.DelayMs) * time.Millisecond, Widen: p.Widen})
			}
		}
		for host := range k.policies {
			if policies[host] == nil {
				k.gate.SetHostPolicy(now, host, gate.HostPolicy{})
			}
		}
		k.policies = policies
	})
	return changed
}

// awaitPolicy returns once the holders have heard what the ledger now says of a host or a wildcard. See gate.Receipts.
func (k *gatekeeper) awaitPolicy(ctx context.Context, name string) (partitions []string, _ error) {
	if err := k.ledger.Sync(ctx, ledger.Latest); err != nil {
		return nil, err
	}
	if _, epoch := ledger.View2(k.ledger, (*rules.Workers).Leader); epoch != k.term.Epoch { // A later gate may have made grants.
		return nil, ledger.ErrDeposed
	}
	k.updatePolicies()
	receipts := gate.Receipts{Gate: k.gate, Name: name}
	for {
		k.mu.Lock()
		complete := receipts.Complete()
		k.mu.Unlock()
		if complete {
			return receipts.Partitions, nil
		}
		select {
		case <-time.After(receiptPoll):
		case <-k.ended:
			return nil, ledger.ErrDeposed
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// keepNotes saves the gate's notes, and deletes those that have expired.
func (k *gatekeeper) keepNotes(ctx context.Context) error {
	unsaved := map[string]*wire.HostNote{}
	var purged time.Time
	return wait.Every(ctx, noteInterval, func() error {
		if now := time.Now(); now.Sub(purged) >= purgeInterval {
			purged = now
			for host, note := range ledger.View(k.term.Ledger, (*rules.Hosts).Notes) {
				if unsaved[host] == nil && note.Expires < now.UnixNano() {
					unsaved[host] = nil
				}
			}
		}
		k.mu.Lock()
		notes, saved := k.gate.Notes(time.Now()), k.saved
		k.saved = make(chan struct{})
		k.mu.Unlock()
		maps.Copy(unsaved, notes)
		err := k.term.SaveNotes(ctx, unsaved)
		if err == nil {
			clear(unsaved)
			close(saved)
		} else if errors.Is(err, ledger.ErrUnavailable) {
			return nil
		}
		return err
	})
}

// keepInventory writes the gate's inventory, for which the first grant of each host waits unless it is provisional.
func (k *gatekeeper) keepInventory(ctx context.Context) error {
	for serial := 0; k.inventoryDue.Await(ctx, time.Time{}); serial++ {
		k.mu.Lock()
		change, due := k.gate.InventoryChange(time.Now())
		k.mu.Unlock()
		if !due {
			continue
		}
		next := time.Now().Add(inventoryPace)
		err := k.term.Update(ctx, func(s *rules.State, t *rules.Tx) {
			s.Hosts.SaveInventory(t, k.term.Term, serial, change.Hosts, change.Fresh)
		})
		for errors.Is(err, ledger.ErrUnavailable) && wait.Sleep(ctx, noteInterval) {
			err = k.term.Update(ctx, func(s *rules.State, t *rules.Tx) {
				s.Hosts.SaveInventory(t, k.term.Term, serial, change.Hosts, change.Fresh)
			})
		}
		if err != nil {
			return err
		}
		k.do(k.gate.InventorySaved)
		wait.Sleep(ctx, time.Until(next))
	}
	return ctx.Err()
}
