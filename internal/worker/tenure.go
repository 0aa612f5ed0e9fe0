package worker

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	watchTimeout = 2500 * time.Millisecond // the coordinator answers after a second
	// drainTimeout bounds a hand-over. What is left after it is recovered as after a crash.
	drainTimeout = 15 * time.Second
)

// A tenure is a worker's life under one lease. Nothing of a crawl carries over to the next.
type tenure struct {
	*Worker
	ctx             context.Context
	end             context.CancelFunc
	serving         context.Context // ends when the hand-over begins
	retreat         context.CancelFunc
	log             *slog.Logger
	lease           string
	nonce           string // makes names unique
	beganOutOfTouch bool

	permit   *permit
	leader   *leader
	agent    *gate.Agent
	shipper  *shipper
	repacker *repacker
	starts   starts
	lending  lending

	joined       chan struct{}
	renewNow     signal
	reportNow    signal // the leader should plan again
	gateNews     signal // there is reason to call the gate
	gateHeard    signal // a call has been answered
	flowEnded    signal
	draining     atomic.Bool
	generation   atomic.Int64
	generationMS atomic.Int64            // the least time for which one is current
	headStart    atomic.Int64            // generations that are added to every name
	cpuLoad      atomic.Pointer[float64] // as last reported
	names        atomic.Int64
	renewedAt    atomic.Pointer[time.Time] // when the latest renewal that was answered was sent
	running      sync.WaitGroup

	mu sync.Mutex
	// A crawl's latest holding comes last. Earlier ones are waiting for their borrowers to stop.
	holdings   map[string][]*holding
	borrowings map[string]*borrowing // those that are not retired
	flows      int
}

func newTenure(ctx context.Context, w *Worker) *tenure {
	t := &tenure{
		Worker: w, nonce: strings.ToLower(rand.Text()[:12]), joined: make(chan struct{}),
		renewNow: newSignal(), reportNow: newSignal(), gateNews: newSignal(), gateHeard: newSignal(), flowEnded: newSignal(),
		holdings: map[string][]*holding{}, borrowings: map[string]*borrowing{},
	}
	t.lease, t.beganOutOfTouch = w.cfg.Name+"."+t.nonce, w.outOfTouch.Load()
	t.ctx, t.end = context.WithCancel(ctx)
	t.serving, t.retreat = context.WithCancel(t.ctx)
	t.log = w.cfg.Log.With("lease", t.lease)
	t.permit = newPermit(t.ctx)
	t.leader = newLeader(t.ctx, t.gateNews.raise)
	t.agent = gate.NewAgent(t.lease, t.gateNews.raise)
	t.shipper = newShipper(t)
	t.repacker = newRepacker(w.divisible / 100 * repackPercent)
	t.cpuLoad.Store(new(0.0))
	t.renewedAt.Store(new(time.Time))
	return t
}

func (t *tenure) unique() string { return t.nonce + "-" + strconv.FormatInt(t.names.Add(1), 36) }

// headStart is by how many generations a worker names its objects ahead, once the floor has
// overtaken one. Where commits are slow and grace is short, most would otherwise be too old.
const headStart = 2

// newName names a new object that a commit will soon name.
func (t *tenure) newName() string { return t.nameAhead(0) }

// nameAhead names a new object that may take long to be committed. It belongs to
// a later generation, so the garbage collector's floor reaches it that much later.
func (t *tenure) nameAhead(long time.Duration) string {
	return pack.Name(t.generation.Load()+t.headStart.Load()+long.Milliseconds()/max(1, t.generationMS.Load()), t.unique())
}

// run returns when the lease has expired or been given back, and all work under it has stopped.
func (t *tenure) run(drain <-chan struct{}) {
	defer t.permit.set(time.Time{})
	defer t.running.Wait()
	defer t.end()
	if note := t.succession.Note; note != nil {
		note(t.lease)
	}
	t.running.Go(t.renew)
	select {
	case <-t.joined:
	case <-drain:
		return
	case <-t.ctx.Done():
		return
	}
	for _, loop := range []func(){t.watch, t.report, t.speakToGate, t.listenToGate, t.probeStore, t.watchDisk, t.runRepacker} {
		t.running.Go(loop)
	}
	if dead := t.succession.Dead; dead != "" {
		t.succession.Dead = ""
		t.running.Go(func() { t.bury(dead, t.born) })
	}
	for runner := int32(0); runner < jobRunners && t.cfg.Cell == nil; runner++ {
		t.running.Go(func() { t.runJobs(runner) })
	}
	select {
	case <-drain:
	case <-t.serving.Done():
	}
	if t.ctx.Err() == nil {
		t.drain()
	}
}

// drain hands every partition over, reports on every loan, and gives the lease back.
func (t *tenure) drain() {
	t.log.Info("handing everything over")
	t.draining.Store(true)
	t.retreat()
	t.renewNow.raise()
	t.borrow(nil)
	for _, h := range t.allHoldings() {
		h.handOver("")
	}
	ctx, cancel := context.WithTimeout(t.ctx, drainTimeout)
	defer cancel()
	for !t.idle() {
		if t.permit.left() == 0 || !t.flowEnded.await(ctx, time.Now().Add(renewInterval)) {
			t.log.Warn("could not hand everything over")
			return
		}
	}
	settled := func() bool { return t.agent.Settled() && len(t.embargoes.untold()) == 0 }
	for !settled() && t.gateHeard.await(ctx, time.Now().Add(leaderRetry)) && t.permit.left() > 0 {
	}
	t.end() // a draining worker starts no visit, so nothing is open now
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), commitTimeout)
	defer cancel()
	if _, err := t.coordinators.client(t.coordinators.choice()).Leave(ctx, &wire.LeaveRequest{Lease: t.lease}); err != nil {
		t.log.Warn("the lease is left to expire", "error", err)
	}
}

func (t *tenure) idle() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.flows == 0
}

// watch follows the ledger's assignments.
func (t *tenure) watch() {
	request := &wire.WatchRequest{Lease: t.lease, Known: map[string]*wire.AssignmentVersion{}}
	for t.ctx.Err() == nil {
		var reply *wire.WatchReply
		err := persist(t.ctx, nil, func() error {
			return t.coordinators.call(t.ctx, watchTimeout, func(ctx context.Context, c rpc.LedgerClient) (err error) {
				reply, err = c.Watch(ctx, request)
				return err
			})
		})
		if err != nil || reply.Revision < request.Revision {
			continue
		}
		request.Revision = reply.Revision
		for _, crawl := range reply.Removed {
			delete(request.Known, crawl)
			t.letGo(crawl)
		}
		for _, a := range reply.Changed {
			t.assign(a, request.Known[a.Crawl].GetToken() != a.Head.Token)
			request.Known[a.Crawl] = &wire.AssignmentVersion{Token: a.Head.Token, Version: a.Version}
		}
		if slices.ContainsFunc(reply.Changed, keepsLosingHolders) {
			t.renewNow.raise()
		}
		if t.cfg.Cell != nil && len(request.Known) == 0 {
			t.retreat()
		}
	}
}

func (t *tenure) letGo(crawl string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.holdings[crawl] {
		h.stop(errLetGo)
	}
}

func (t *tenure) assign(a *wire.Assignment, newToken bool) {
	if newToken {
		t.letGo(a.Crawl)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !newToken {
		if h := t.latestHolding(a.Crawl); h != nil {
			h.update(a)
		}
		return
	}
	t.retire(a.Crawl)
	if t.isSuspect(a) {
		t.startFlow(func() { t.try(a) }, func() {})
		return
	}
	h := newHolding(t, a)
	if t.draining.Load() {
		h.handOver("")
	}
	t.holdings[a.Crawl] = append(t.holdings[a.Crawl], h)
	t.startFlow(h.run, func() {
		t.holdings[a.Crawl] = slices.DeleteFunc(t.holdings[a.Crawl], func(other *holding) bool { return other == h })
		if len(t.holdings[a.Crawl]) == 0 {
			delete(t.holdings, a.Crawl)
		}
	})
}

// startFlow is called under the lock, and calls forget under it when run has returned.
func (t *tenure) startFlow(run, forget func()) {
	t.flows++
	t.running.Go(func() {
		run()
		t.mu.Lock()
		defer t.mu.Unlock()
		forget()
		t.flows--
		t.flowEnded.raise()
	})
}

func (t *tenure) latestHolding(crawl string) *holding {
	if all := t.holdings[crawl]; len(all) > 0 && all[len(all)-1].flow.ctx.Err() == nil {
		return all[len(all)-1]
	}
	return nil
}

func (t *tenure) allHoldings() []*holding {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Concat(slices.Collect(maps.Values(t.holdings))...)
}

// lenderOf returns the holding that should answer a borrower, if there is one.
func (t *tenure) lenderOf(request *wire.ExchangeRequest) *holding {
	t.mu.Lock()
	all := slices.Clone(t.holdings[request.Crawl])
	t.mu.Unlock()
	for i, h := range all {
		if p := h.partition.Load(); p != nil && (i == len(all)-1 || p.Lends(request.Loan)) {
			return h
		}
	}
	return nil
}

func (t *tenure) move(moves []*wire.Move) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, move := range moves {
		if h := t.latestHolding(move.Crawl); h != nil {
			h.handOver(move.Successor)
		}
	}
}

// borrow makes the borrowings match the grants.
func (t *tenure) borrow(grants []*wire.Grant) {
	failing, _ := t.store.failing()
	t.mu.Lock()
	defer t.mu.Unlock()
	wanted := map[string]*wire.Grant{}
	for _, g := range grants {
		if !t.draining.Load() && g.Borrowed && t.latestHolding(g.Crawl) == nil {
			wanted[g.Crawl] = g
		}
	}
	for crawl, b := range t.borrowings {
		if wanted[crawl].GetHolderAddress() != b.address {
			t.retire(crawl)
		}
	}
	for crawl, g := range wanted {
		if b := t.borrowings[crawl]; b != nil {
			b.setGrant(g.Slots)
		} else if failing < storePatience {
			b := newBorrowing(t, g)
			t.borrowings[crawl] = b
			t.startFlow(b.run, func() {
				if t.borrowings[crawl] == b {
					delete(t.borrowings, crawl)
				}
			})
		}
	}
}

func (t *tenure) retire(crawl string) {
	if b := t.borrowings[crawl]; b != nil {
		b.retire()
		delete(t.borrowings, crawl)
	}
}
