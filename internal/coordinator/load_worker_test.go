package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	round      = 2500 * time.Millisecond // what 10,000 crawls are asked to keep to
	giantHosts = 2000
	// Every log is about as long as a polite crawl's after ten minutes.
	logSpans, logFrontierBytes = 250, 30 << 10
	// Nothing of this generation is ever collected.
	farGeneration = 1 << 20
)

// holder makes a worker's calls, over connections of its own.
type holder struct {
	*load
	lease  *wire.Lease
	pool   *rpc.Pool
	ledger rpc.LedgerClient
	claims chan *wire.GateTable // that the gate has yet to hear of

	mu     sync.Mutex
	leader rpc.LeaderClient
	epoch  int64
	held   map[string]heldCrawl
	grants []*wire.Grant
}

type heldCrawl struct {
	*wire.Assignment
	series string
}

func (l *load) startWorker(i int) {
	name, pool := fmt.Sprint("worker-", i), rpc.NewPool(must(rpc.NewSecurity(secret)))
	context.AfterFunc(l.ctx, pool.Close)
	h := &holder{
		load: l, lease: &wire.Lease{Id: name, Name: name, Slots: 64}, held: map[string]heldCrawl{}, pool: pool,
		ledger: rpc.NewLedgerClient(pool.Conn(must(rpc.NodeAddress(l.apis[i%3])))), claims: make(chan *wire.GateTable, 1024),
	}
	l.repeat(500*time.Millisecond, h.renew)
	l.repeat(round, h.commit)
	l.repeat(time.Millisecond, h.watch)
	l.tasks.Go(h.speakToGate)
	h.repeatAtLeader(500*time.Millisecond, h.report)
	h.repeatAtLeader(time.Second, func(leader rpc.LeaderClient) {
		_, _ = leader.AwaitGate(l.ctx, &rpc.AwaitGateRequest{Lease: name})
	})
	for runner := range int32(2) {
		h.repeatAtLeader(time.Second, func(leader rpc.LeaderClient) { h.work(leader, runner) })
	}
}

func (h *holder) term() (leader rpc.LeaderClient, epoch int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.leader, h.epoch
}

func (h *holder) repeatAtLeader(interval time.Duration, call func(rpc.LeaderClient)) {
	h.repeat(interval, func() {
		if leader, _ := h.term(); leader != nil {
			call(leader)
		}
	})
}

func (h *holder) renew() {
	began := time.Now()
	reply, err := h.ledger.Renew(h.ctx, &wire.RenewRequest{Lease: h.lease, First: true, Held: h.versions()})
	h.record("renew", began, err == nil && !reply.Expired)
	h.mu.Lock()
	defer h.mu.Unlock()
	if reply.GetLeaderEpoch() > h.epoch {
		h.leader, h.epoch = rpc.NewLeaderClient(h.pool.Conn(reply.LeaderAddress)), reply.LeaderEpoch
	}
}

// report says that every grant is used in full.
func (h *holder) report(leader rpc.LeaderClient) {
	usage := &wire.Usage{Lease: h.lease.Id}
	h.mu.Lock()
	for id, c := range h.held {
		demand := &wire.Demand{Crawl: id, Weight: 10, Slots: 0.4, LatencyS: 0.5, RestS: 1, Limit: "politeness"}
		if c.series == "giant" {
			demand = &wire.Demand{Crawl: id, Weight: 50, Slots: giantHosts, LatencyS: 1.4, Pending: 1e6}
		}
		usage.Demands = append(usage.Demands, demand)
	}
	for _, g := range h.grants {
		usage.Flows = append(usage.Flows, &wire.FlowUsage{Crawl: g.Crawl, Busy: g.Slots, Earned: g.Slots, Granted: g.Slots})
	}
	h.mu.Unlock()
	began := time.Now()
	grants, err := leader.Report(h.ctx, usage)
	h.record("report", began, err == nil)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.grants = grants.GetGrants()
}

// work claims to have sealed what it is asked to.
func (h *holder) work(leader rpc.LeaderClient, runner int32) {
	reply, _ := leader.Work(h.ctx, &wire.WorkRequest{Lease: h.lease.Id, Runner: runner})
	if job := reply.GetJob(); job != nil {
		file := &wire.SealedFile{Start: job.Head.SealedBytes, Length: job.Head.Position.ArchiveBytes - job.Head.SealedBytes}
		file.Crcs = make([]uint32, (file.Length+pack.SpanBytes-1)/pack.SpanBytes)
		_, _ = h.ledger.Seal(h.ctx, &wire.SealRequest{Crawl: job.Crawl, File: file})
	}
}

func (h *holder) speakToGate() {
	for sequence := int64(1); ; sequence++ {
		select {
		case <-h.ctx.Done():
			return
		case table := <-h.claims:
			if leader, epoch := h.term(); leader != nil {
				began := time.Now()
				_, err := leader.Gate(h.ctx, &wire.GateRequest{
					Lease: h.lease.Id, Epoch: epoch, Sequence: sequence, Answered: sequence - 1, Complete: true, Tables: []*wire.GateTable{table},
				})
				h.record("gate", began, err == nil)
			}
		}
	}
}

// claim tells the gate that a crawl wants its hosts, or is done with them.
func (h *holder) claim(c heldCrawl, gone bool) {
	reports := make([]*wire.GateReport, 1)
	if c.series == "giant" {
		reports = make([]*wire.GateReport, giantHosts)
	}
	for i := range reports {
		reports[i] = &wire.GateReport{Host: fmt.Sprintf("www%d.%s.test", i, c.Crawl), Want: 1, Gone: gone}
	}
	for part := range slices.Chunk(reports, 500) {
		id := int64(crc32.ChecksumIEEE([]byte(c.Crawl)))
		h.claims <- &wire.GateTable{Id: id, Crawl: c.Crawl, Token: c.Head.Token, Weight: 1, Connections: 1, Reports: part}
	}
}

// position returns what every crawl's commit of a sequence names. Its log is in the store.
func (l *load) position(sequence int64) *wire.Position {
	once, _ := l.logs.LoadOrStore(sequence, sync.OnceValue(func() *wire.Position {
		const spanBytes = 7000
		entry := &wire.LogEntry{Sequence: sequence, Frontier: make([]byte, logFrontierBytes)}
		for i := range int64(logSpans) {
			ref := &wire.Ref{Object: pack.Name(1, fmt.Sprintf("%012d-%d", i, i)), Length: spanBytes, Crc: 1}
			entry.Spans = append(entry.Spans, &wire.Span{Start: (sequence + i) * spanBytes, Ref: ref})
		}
		p := &wire.Position{
			Sequence: sequence, Saved: sequence, Discovered: 5 * sequence, ArchiveBytes: (sequence + logSpans) * spanBytes, OldestGeneration: 1,
		}
		w := pack.NewWriter(pack.Name(farGeneration, fmt.Sprintf("%016d", sequence)))
		p.Log = append(p.Log, w.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}}))))
		for range 2 { // further pieces, of one field that no log has
			p.Log = append(p.Log, w.Section([]byte{15 << 3, 0}))
		}
		check(w.Upload(context.Background(), l.store))
		return p
	}))
	return once.(func() *wire.Position)()
}

// commit advances every crawl. Those that come during the benchmark finish at their third.
func (h *holder) commit() {
	request := &wire.CommitRequest{Lease: h.lease.Id}
	h.mu.Lock()
	for id, c := range h.held {
		c.Head.Position = h.position(c.Head.Position.Sequence + 1)
		commit := &wire.Commit{Crawl: id, Token: c.Head.Token, Position: c.Head.Position, Generation: farGeneration, Version: c.Version}
		if c.Head.Position.Sequence == 3 && (c.series == "start" || c.series == "burst") {
			commit.Ending = wire.Ending_FINISH
		}
		request.Commits = append(request.Commits, commit)
	}
	h.mu.Unlock()
	began := time.Now()
	reply, err := h.ledger.Commit(h.ctx, request)
	h.record("commit", began, err == nil && !slices.ContainsFunc(reply.Results, (*wire.CommitResult).GetRejected))
}

func (h *holder) versions() map[string]*wire.AssignmentVersion {
	h.mu.Lock()
	defer h.mu.Unlock()
	versions := make(map[string]*wire.AssignmentVersion, len(h.held))
	for id, c := range h.held {
		versions[id] = &wire.AssignmentVersion{Token: c.Head.Token, Version: c.Version}
	}
	return versions
}

func (h *holder) watch() {
	reply, _ := h.ledger.Watch(h.ctx, &wire.WatchRequest{Lease: h.lease.Id, Known: h.versions()})
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range reply.GetRemoved() {
		h.claim(h.held[id], true)
		delete(h.held, id)
	}
	for _, a := range reply.GetChanged() {
		var spec struct{ Name string }
		check(json.Unmarshal(a.Spec, &spec))
		var sent int64
		c := heldCrawl{Assignment: a}
		must(fmt.Sscan(spec.Name, &sent, &c.series))
		if c.series == "start" || c.series == "burst" {
			h.record(c.series, time.Unix(0, sent), true)
		}
		h.held[a.Crawl] = c
		h.claim(c, false)
	}
}
