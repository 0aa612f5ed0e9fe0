package coordinator_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A manyWorker makes a worker's calls for BenchmarkManyCrawls.
type manyWorker struct {
	*many
	lease          *wire.Lease
	pool           *rpc.Pool
	nodes          []string
	node           atomic.Int64
	agent          *gate.Agent
	digest         share.Digest
	news, answered wait.Signal

	mu     sync.Mutex
	client rpc.LeaderClient
	epoch  int64
	held   map[string]*manyCrawl
	known  map[string]*wire.AssignmentVersion
	grants []*wire.Grant
	round  time.Duration
}

func (m *many) startWorker(i int) {
	name := fmt.Sprint("worker-", i)
	w := &manyWorker{
		many: m, lease: &wire.Lease{Id: name, Name: name, Slots: 256}, pool: rpc.NewPool(must(rpc.NewSecurity(secret))),
		held: map[string]*manyCrawl{}, news: wait.NewSignal(), answered: wait.NewSignal(),
	}
	w.agent = gate.NewAgent(name, w.news.Raise)
	for _, address := range m.apis {
		w.nodes = append(w.nodes, must(rpc.NodeAddress(address)))
	}
	w.node.Store(int64(i % 3))
	m.offer(timing.RenewEvery, w.renew)
	m.repeat(timing.RenewEvery, w.report)
	loop := func(step func() error) {
		time.Sleep(rand.N(time.Second))
		for m.ctx.Err() == nil {
			if step() != nil {
				time.Sleep(100 * time.Millisecond)
			}
		}
	}
	origin := time.Now().Add(-rand.N(time.Minute))
	go loop(func() error { return w.commit(origin) })
	go loop(w.watch)
	go loop(w.listen)
	go w.send()
	go loop(func() error { return w.work(0) })
	go loop(func() error { return w.work(1) })
}

func (w *manyWorker) ledger() rpc.LedgerClient {
	return rpc.NewLedgerClient(w.pool.Conn(w.nodes[w.node.Load()]))
}

func (w *manyWorker) term() (rpc.LeaderClient, int64) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		w.mu.Lock()
		client, epoch := w.client, w.epoch
		if w.mu.Unlock(); client != nil {
			return client, epoch
		}
	}
}

func (w *manyWorker) versions() map[string]*wire.AssignmentVersion {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known
}

func (w *manyWorker) renew() {
	ctx, cancel := context.WithTimeout(w.ctx, timing.RenewTimeout)
	defer cancel()
	began := time.Now()
	reply, err := w.ledger().Renew(ctx, &wire.RenewRequest{Lease: w.lease, First: true, Held: w.versions()})
	w.record("renew", began, err == nil && !reply.Expired)
	if err != nil || reply.LeaderAddress == w.nodes[w.node.Load()] && w.killed.Load() == 0 {
		w.node.Store(rand.Int64N(3))
	}
	if err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if reply.Expired && w.round >= 0 {
		w.lost.Add(1)
		w.round = -1
	} else if !reply.Expired {
		w.round = time.Duration(reply.RoundMs) * time.Millisecond
	}
	if reply.LeaderEpoch > w.epoch && reply.LeaderAddress != "" {
		w.client, w.epoch = rpc.NewLeaderClient(w.pool.Conn(reply.LeaderAddress)), reply.LeaderEpoch
		w.leader.Store(int64(slices.Index(w.nodes, reply.LeaderAddress)))
		w.news.Raise()
		if at := w.killed.Load(); at != 0 {
			w.record("knows the new leader", time.Unix(0, at), true)
		}
	}
}

func (w *manyWorker) report() {
	leader, _ := w.term()
	usage := &wire.Usage{Lease: w.lease.Id}
	w.mu.Lock()
	for id, c := range w.held {
		usage.Demands = append(usage.Demands, &wire.Demand{
			Crawl: id, Weight: 10, Owner: c.Owner, Slots: float64(c.latency) / float64(c.latency+c.delay), LatencyS: c.latency.Seconds(), RestS: c.delay.Seconds(), Limit: "politeness",
		})
	}
	for _, g := range w.grants {
		if c := w.held[g.Crawl]; c != nil {
			usage.Flows = append(usage.Flows, &wire.FlowUsage{Crawl: g.Crawl, Busy: min(g.Slots, float64(c.latency)/float64(c.latency+c.delay)), Earned: g.Slots, Granted: g.Slots, Held: true})
		}
	}
	w.mu.Unlock()
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	began := time.Now()
	w.digest.Shorten(usage)
	grants, err := leader.Report(ctx, usage)
	w.digest.Restore(usage, grants)
	if w.record("report", began, err == nil); err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.grants = grants.GetGrants()
	}
}

func (w *manyWorker) work(runner int32) error {
	leader, _ := w.term()
	reply, err := leader.Work(w.ctx, &wire.WorkRequest{Lease: w.lease.Id, Runner: runner})
	if job := reply.GetJob(); job != nil {
		file := &wire.SealedFile{Start: job.Head.SealedBytes, Length: job.Head.Position.ArchiveBytes - job.Head.SealedBytes}
		file.Crcs = make([]uint32, (file.Length+pack.SpanBytes-1)/pack.SpanBytes)
		_, err = w.ledger().Seal(w.ctx, &wire.SealRequest{Crawl: job.Crawl, File: file})
	}
	return err
}

// send and listen are those of session.gateLink.
func (w *manyWorker) send() {
	var told int64
	for w.ctx.Err() == nil {
		select {
		case <-w.news:
		case <-wait.Until(w.agent.Tick(time.Now())):
			continue
		}
		leader, epoch := w.term()
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		began := time.Now()
		request := w.agent.Request(began, epoch)
		reply, err := leader.Gate(ctx, request)
		cancel()
		if w.record("gate", began, err == nil); err != nil {
			time.Sleep(50 * time.Millisecond)
			w.news.Raise()
			continue
		}
		w.agent.Deliver(time.Now(), reply)
		w.answered.Raise()
		if request.Complete && reply.Sequence == request.Sequence && told != epoch {
			if told = epoch; w.killed.Load() != 0 {
				w.record("has told the new gate", time.Unix(0, w.killed.Load()), true)
			}
		}
	}
}

func (w *manyWorker) listen() error {
	leader, _ := w.term()
	reply, err := leader.AwaitGate(w.ctx, &rpc.AwaitGateRequest{Lease: w.lease.Id})
	if reply.GetOrders() {
		w.answered.Lower()
		w.news.Raise()
		w.answered.Await(w.ctx, time.Time{})
	}
	return err
}

// commit keeps to the interval that ship.schedule would.
func (w *manyWorker) commit(origin time.Time) error {
	w.mu.Lock()
	interval := max(time.Second, min(w.round, 5*time.Second).Truncate(time.Second))
	w.mu.Unlock()
	time.Sleep(time.Until(origin.Add(time.Since(origin).Truncate(interval) + interval)))
	request := &wire.CommitRequest{Lease: w.lease.Id}
	var crawls []*manyCrawl
	w.mu.Lock()
	for id, c := range w.held {
		if c.dirty.Swap(false) || c.done.Load() {
			commit := &wire.Commit{Crawl: id, Token: c.Head.Token, Position: w.position(c.sequence + 1), Generation: farGeneration, Version: c.Version}
			if c.done.Load() {
				commit.Ending = wire.Ending_FINISH
			}
			request.Commits, crawls = append(request.Commits, commit), append(crawls, c)
		}
	}
	w.mu.Unlock()
	if len(crawls) == 0 {
		return nil
	}
	began := time.Now()
	reply, err := w.ledger().Commit(w.ctx, request)
	w.record("commit", began, err == nil && !slices.ContainsFunc(reply.Results, (*wire.CommitResult).GetRejected))
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, result := range reply.GetResults() {
		if !result.Rejected {
			crawls[i].sequence++
			w.heads.Add(1)
		}
	}
	return nil
}

func (w *manyWorker) watch() error {
	reply, err := w.ledger().Watch(w.ctx, &wire.WatchRequest{Lease: w.lease.Id, Known: w.versions()})
	if len(reply.GetRemoved())+len(reply.GetChanged()) == 0 {
		time.Sleep(time.Millisecond)
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range reply.Removed {
		if c := w.held[id]; c != nil {
			c.done.Store(true)
			c.wake.Raise()
			delete(w.held, id)
		}
	}
	for _, a := range reply.Changed {
		if c := w.held[a.Crawl]; c != nil {
			c.Assignment, c.sequence = a, a.Head.Position.GetSequence()
			continue
		}
		c := &manyCrawl{Assignment: a, sequence: a.Head.Position.GetSequence(), wake: wait.NewSignal()}
		w.held[a.Crawl] = c
		go c.begin(w)()
	}
	w.known = make(map[string]*wire.AssignmentVersion, len(w.held))
	for id, c := range w.held {
		w.known[id] = &wire.AssignmentVersion{Token: c.Head.Token, Version: c.Version}
	}
	return nil
}
