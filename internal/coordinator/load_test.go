package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/ports/portstest"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

// configVariable makes the test binary a coordinator, so that each has a process
// whose CPU time can be measured.
const configVariable = "FAIRSHARE_TEST_COORDINATOR"

func TestMain(m *testing.M) {
	if encoded := os.Getenv(configVariable); encoded != "" {
		var cfg coordinator.Config
		check(json.Unmarshal([]byte(encoded), &cfg))
		cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
		check(coordinator.Run(context.Background(), cfg))
	}
	m.Run()
}

// BenchmarkDesignTarget puts the design target's calls on three coordinator
// processes: 1,000 workers that hold 10,000 crawls, 50 new crawls a second, one
// burst of 300, and users who poll. The workers fetch nothing. Run it with
// -benchtime 1x.
func BenchmarkDesignTarget(b *testing.B) {
	const workers, crawls, span = 1000, 10_000, 20 * time.Second
	ctx, cancel := context.WithCancel(b.Context())
	l := &load{ctx: ctx, samples: map[string][]time.Duration{}}
	defer func() { cancel(); l.tasks.Wait() }()
	pids := l.startCoordinators(b)
	for i := range workers {
		l.startWorker(i)
	}
	ids := make([]string, crawls)
	var filling sync.WaitGroup
	for part := range slices.Chunk(ids, crawls/20) {
		filling.Go(func() {
			for i := range part {
				part[i] = l.submit("")
			}
		})
	}
	filling.Wait()
	time.Sleep(3 * time.Second)

	l.measure(true)
	before := cpuSeconds(pids)
	l.offer(20*time.Millisecond, func() { l.submit("start") })
	l.offer(2*time.Millisecond, func() { l.get("status", "/v1/crawls/"+ids[rand.N(crawls)]) })
	l.offer(100*time.Millisecond, func() { l.get("list", "/v1/crawls?state=running&limit=100") })
	time.Sleep(span / 2)
	for range 300 {
		l.tasks.Go(func() { l.submit("burst") })
		time.Sleep(time.Second / 400)
	}
	time.Sleep(span/2 - 750*time.Millisecond)
	cores := cpuSeconds(pids)
	l.measure(false)

	for i := range cores {
		cores[i] = (cores[i] - before[i]) / span.Seconds()
	}
	b.Logf("cores of each coordinator: %.2f", cores)
	var lines []string
	for name, samples := range l.samples {
		slices.Sort(samples)
		at := func(q float64) time.Duration {
			return samples[int(q*float64(len(samples)-1))].Round(100 * time.Microsecond)
		}
		lines = append(lines, fmt.Sprintf("%-14s n=%-6d p50=%-8v p99=%-8v max=%v", name, len(samples), at(0.5), at(0.99), at(1)))
	}
	slices.Sort(lines)
	fmt.Println(strings.Join(lines, "\n"))
}

type load struct {
	ctx   context.Context
	tasks sync.WaitGroup
	apis  []string
	pool  *rpc.Pool

	mu        sync.Mutex
	measuring bool
	samples   map[string][]time.Duration
}

func (l *load) measure(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.measuring = on
}

func (l *load) record(name string, began time.Time, ok bool) {
	if !ok {
		name += " FAILED"
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.measuring {
		l.samples[name] = append(l.samples[name], time.Since(began))
	}
}

func (l *load) startCoordinators(b *testing.B) (pids []int) {
	peers, storeURL := map[string]string{"a": portstest.Coordinator(b), "b": portstest.Coordinator(b), "c": portstest.Coordinator(b)}, "file://"+b.TempDir()
	for name, address := range peers {
		cfg := coordinator.Config{Name: name, Dir: b.TempDir(), Listen: address, Peers: peers, StoreURL: storeURL, Secret: secret}
		process := exec.Command(os.Args[0])
		process.Env = append(os.Environ(), configVariable+"="+string(must(json.Marshal(cfg))), "GOMAXPROCS=4")
		process.Stderr = os.Stderr
		check(process.Start())
		b.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
		l.apis, pids = append(l.apis, address), append(pids, process.Process.Pid)
	}
	for _, address := range l.apis {
		await(b, address, "/healthz", http.StatusOK, nil)
	}
	l.pool = rpc.NewPool(must(rpc.NewSecurity(secret)))
	b.Cleanup(l.pool.Close)
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 64
	return pids
}

// cpuSeconds reads Linux's account of each process, in ticks of 10 ms.
func cpuSeconds(pids []int) (seconds []float64) {
	for _, pid := range pids {
		var user, system float64
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
		must(fmt.Sscan(fields[13]+" "+fields[14], &user, &system))
		seconds = append(seconds, (user+system)/100)
	}
	return seconds
}

// offer calls do at an interval, without waiting for it.
func (l *load) offer(interval time.Duration, do func()) {
	l.repeat(interval, func() { l.tasks.Go(do) })
}

func (l *load) repeat(interval time.Duration, do func()) {
	l.tasks.Go(func() {
		time.Sleep(rand.N(interval))
		for tick := time.Tick(interval); l.ctx.Err() == nil; <-tick {
			do()
		}
	})
}

// submit names a crawl after its series and the time, for its holder to measure.
func (l *load) submit(series string) string {
	var created api.Crawl
	began := time.Now()
	body := fmt.Sprintf(`{"name": "%d %s", "seeds": ["http://news.test/"]}`, began.UnixNano(), series)
	_, _ = call(l.apis[rand.N(3)], "POST", "/v1/crawls", body, &created)
	l.record("submit", began, created.ID != "")
	return created.ID
}

func (l *load) get(name, path string) {
	began := time.Now()
	response, err := call(l.apis[rand.N(3)], "GET", path, "", nil)
	l.record(name, began, err == nil && response.StatusCode == http.StatusOK)
}

// holder makes a worker's calls.
type holder struct {
	*load
	lease  *wire.Lease
	ledger rpc.LedgerClient

	mu     sync.Mutex
	leader string
	held   map[string]*wire.Assignment
}

func (l *load) startWorker(i int) {
	name := fmt.Sprint("worker-", i)
	h := &holder{
		load: l, lease: &wire.Lease{Id: name, Name: name, Slots: 64}, held: map[string]*wire.Assignment{},
		ledger: rpc.NewLedgerClient(l.pool.Conn(must(rpc.NodeAddress(l.apis[i%3])))),
	}
	l.repeat(500*time.Millisecond, h.renew)
	l.repeat(500*time.Millisecond, h.report)
	l.repeat(time.Second, h.commit)
	l.repeat(time.Millisecond, h.watch)
}

func (h *holder) renew() {
	began := time.Now()
	reply, err := h.ledger.Renew(h.ctx, &wire.RenewRequest{Lease: h.lease, First: true})
	h.record("renew", began, err == nil && !reply.Expired)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.leader = reply.GetLeaderAddress()
}

func (h *holder) report() {
	usage := &wire.Usage{Lease: h.lease.Id}
	h.mu.Lock()
	leader := h.leader
	for id := range h.held {
		usage.Demands = append(usage.Demands, &wire.Demand{Crawl: id, Weight: 1, Slots: 2, LatencyS: 0.2})
	}
	h.mu.Unlock()
	if began := time.Now(); leader != "" {
		_, err := rpc.NewLeaderClient(h.pool.Conn(leader)).Report(h.ctx, usage)
		h.record("report", began, err == nil)
	}
}

func (h *holder) commit() {
	request := &wire.CommitRequest{Lease: h.lease.Id}
	h.mu.Lock()
	for id, a := range h.held {
		n := a.Head.Position.Sequence + 1
		piece := &wire.Ref{Object: fmt.Sprintf("data/00000001/%032d", n), Offset: n << 10, Length: 4096, Crc: 1}
		a.Head.Position = &wire.Position{Sequence: n, Saved: 5 * n, Discovered: 25 * n, ArchiveBytes: n << 15, Log: []*wire.Ref{piece, piece, piece}}
		request.Commits = append(request.Commits, &wire.Commit{Crawl: id, Token: a.Head.Token, Position: a.Head.Position, Generation: 1})
	}
	h.mu.Unlock()
	began := time.Now()
	reply, err := h.ledger.Commit(h.ctx, request)
	h.record("commit", began, err == nil && !slices.ContainsFunc(reply.Results, (*wire.CommitResult).GetRejected))
}

func (h *holder) watch() {
	request := &wire.WatchRequest{Lease: h.lease.Id, Known: map[string]*wire.AssignmentVersion{}}
	h.mu.Lock()
	for id, a := range h.held {
		request.Known[id] = &wire.AssignmentVersion{Token: a.Head.Token, Version: a.Version}
	}
	h.mu.Unlock()
	reply, _ := h.ledger.Watch(h.ctx, request)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range reply.GetRemoved() {
		delete(h.held, id)
	}
	for _, a := range reply.GetChanged() {
		h.held[a.Crawl] = a
		var spec struct{ Name string }
		check(json.Unmarshal(a.Spec, &spec))
		var sent int64
		var series string
		if _, err := fmt.Sscan(spec.Name, &sent, &series); err == nil {
			h.record(series, time.Unix(0, sent), true)
		}
	}
}
