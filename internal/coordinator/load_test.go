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
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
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
// processes for a minute: 1,000 workers that hold 10,000 crawls, of which 100 are
// giants that borrow every spare slot; 50 new crawls a second, and one burst of 300;
// and 2,000 tenants who poll each crawl every 5 s. The workers fetch nothing. Run it
// with -benchtime 1x.
func BenchmarkDesignTarget(b *testing.B) {
	const workers, tenants, crawls, giants, span = 1000, 2000, 10_000, 100, time.Minute
	ctx, cancel := context.WithCancel(b.Context())
	l := &load{ctx: ctx, samples: map[string][]time.Duration{}}
	defer func() { cancel(); l.tasks.Wait() }()
	defer debug.SetGCPercent(debug.SetGCPercent(4000)) // or our own pauses would count as theirs
	pids := l.startCoordinators(b)
	for i := range workers {
		l.startWorker(i)
	}
	tokens := fill(tenants, l.addTenant)
	ids := fill(crawls, func(i int) string {
		if i%(crawls/giants) == 0 {
			return l.submit(tokens[i%tenants], "giant")
		}
		return l.submit(tokens[i%tenants], "steady")
	})
	l.offer(20*time.Millisecond, func() { l.submit(tokens[rand.N(tenants)], "start") })
	l.offer(200*time.Millisecond, func() { l.get("list", secret, "/v1/crawls?limit=100") })
	for i, id := range ids {
		l.repeat(5*time.Second, func() { l.get("status", tokens[i%tenants], "/v1/crawls/"+id) })
	}
	time.Sleep(20 * time.Second)

	runtime.GC()
	b.Log("measuring at", l.apis)
	l.measure(true)
	before := cpuSeconds(pids)
	time.Sleep(span / 2)
	for range 300 {
		l.tasks.Go(func() { l.submit(tokens[0], "burst") })
		time.Sleep(time.Second / 400)
	}
	time.Sleep(span/2 - 750*time.Millisecond)
	cores := cpuSeconds(pids)
	l.measure(false)
	for _, pid := range pids { // before they complain that the workers have gone
		check(syscall.Kill(pid, syscall.SIGKILL))
	}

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

// fill returns the results of n calls, of which 20 run at once.
func fill(n int, call func(i int) string) []string {
	results := make([]string, n)
	var calls errgroup.Group
	calls.SetLimit(20)
	for i := range results {
		calls.Go(func() error { results[i] = call(i); return nil })
	}
	check(calls.Wait())
	return results
}

type load struct {
	ctx   context.Context
	tasks sync.WaitGroup
	apis  []string
	store store.Store
	logs  sync.Map // see position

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
	policy := upkeep.DefaultPolicy()
	policy.Grace = 0 // so that every log is old enough to be read by the collector
	for name, address := range peers {
		cfg := coordinator.Config{Name: name, Dir: b.TempDir(), Listen: address, Peers: peers, StoreURL: storeURL, Secret: secret, Upkeep: policy}
		process := exec.Command(os.Args[0])
		process.Env = append([]string{configVariable + "=" + string(must(json.Marshal(cfg))), "GOMAXPROCS=8", "GOGC=300"}, os.Environ()...)
		process.Stderr = os.Stderr
		check(process.Start())
		b.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
		l.apis, pids = append(l.apis, address), append(pids, process.Process.Pid)
	}
	for _, address := range l.apis {
		await(b, address, "/healthz", http.StatusOK, nil)
	}
	l.store = must(store.Open(l.ctx, storeURL))
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 1024
	http.DefaultTransport.(*http.Transport).MaxIdleConns = 0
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

func (l *load) addTenant(i int) (token string) {
	var created api.Credentials
	must(call(l.apis[i%3], "POST", "/v1/tenants", fmt.Sprintf(`{"name": "t%d"}`, i), &created))
	return created.Token
}

// submit names a crawl after the time and its series, for its holder to measure.
func (l *load) submit(token, series string) string {
	var created api.Crawl
	began := time.Now()
	body := fmt.Sprintf(`{"name": "%d %s", "seeds": ["http://news.test/"]}`, began.UnixNano(), series)
	_, _ = callAs(token, l.apis[rand.N(3)], "POST", "/v1/crawls", body, &created)
	l.record("submit", began, created.ID != "")
	return created.ID
}

func (l *load) get(name, token, path string) {
	began := time.Now()
	response, err := callAs(token, l.apis[rand.N(3)], "GET", path, "", nil)
	l.record(name, began, err == nil && response.StatusCode == http.StatusOK)
}
