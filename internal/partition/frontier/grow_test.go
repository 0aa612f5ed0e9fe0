package frontier

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
)

var (
	growURLs    = flag.Int("grow.urls", 2e6, "BenchmarkGrow: the size to reach")
	growHosts   = flag.Int("grow.hosts", 20_000, "BenchmarkGrow: hosts, with sizes by Zipf's law")
	growUniform = flag.Bool("grow.uniform", false, "BenchmarkGrow: hosts are alike, and so is every seen URL's chance of being linked")
	growSteady  = flag.Duration("grow.steady", 15*time.Second, "BenchmarkGrow: how long to hold the target rate at each size")
)

const (
	targetRate    = 22_000 // new URLs a second
	growPageLinks = 100    // one in ten is new, so a tenth of all URLs are fetched
)

// BenchmarkGrow grows one frontier as fast as it will go, committing every
// second. At each of several sizes it holds the target rate for a while, and
// then resumes from the last commit with an empty cache. Run it with
//
//	GOMAXPROCS=1 go test ./internal/partition/frontier -run '^$' -bench Grow -timeout 0 -grow.urls 80000000
//
// CPU is the whole process's, the folder store included, less the time spent
// on making up links.
func BenchmarkGrow(b *testing.B) {
	folder, err := store.Open(context.Background(), "file://"+b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	counted := &countingStore{Store: folder}
	pool := newPool(b, b.TempDir(), 200<<20)
	defer pool.Close()
	g := &grower{holder: newHolder(b, pool, counted), web: newWeb(), store: counted, committed: time.Now()}
	defer func() { g.Close() }()

	for _, size := range []int{1e6, 5e6, 10e6, 20e6, 40e6, 60e6, 80e6, math.MaxInt} {
		size = min(size, *growURLs)
		fast := g.run(size, math.Inf(1))
		g.catchUp()
		steady := g.run(g.web.urls+int(growSteady.Seconds()*targetRate), targetRate)
		g.catchUp()
		stored, err := storedBytes(folder, g.named)
		if err != nil {
			b.Fatal(err)
		}
		fmt.Printf("%3dM URLs: flat out %6.0f new/s, %4.1f µs each | held %5.0f new/s on %2.0f%% of a core, timers late p99 %v, most unsieved %dk\n",
			size/1e6, fast.rate, fast.cores/fast.rate*1e6, steady.rate, 100*steady.cores, steady.lateness, steady.unsieved/1000)
		fmt.Printf("           peak RSS %s MB, heap %d MB (%d charged), cache %d MB, stored %d B/URL, uploaded %d B/URL in %d objects, largest log %d KB, runs %v\n",
			peakMegabytes(), heapBytes()>>20, g.memoryUsed()>>20, pool.diskUsed()>>20, stored/g.discovered, counted.putBytes.Load()/g.discovered, counted.puts.Load(), g.largestLog>>10, g.runs())
		g.resume()
		if size == *growURLs {
			b.ReportMetric(steady.cores, "cores")
			b.ReportMetric(fast.rate, "new/s")
			return
		}
	}
}

type grower struct {
	*holder
	web        *web
	store      *countingStore
	turns      []string // hosts with URLs, in the order in which they are visited
	visit      []Item
	committed  time.Time
	inFlight   *PendingCommit
	finished   chan []byte
	largestLog int
}

type phase struct {
	rate, cores float64
	lateness    time.Duration
	unsieved    int64
}

// run fetches pages until the web has size URLs, at no more than rate new ones a second.
func (g *grower) run(size int, rate float64) (p phase) {
	start, cpu, first := time.Now(), cpuTime(), g.web.urls
	var making time.Duration
	late := []time.Duration{0}
	for g.web.urls < size {
		g.commitInBackground()
		stats := g.Stats()
		if stats.Err != nil {
			g.t.Fatalf("%v", stats.Err)
		}
		p.unsieved = max(p.unsieved, stats.Unsieved)
		if ahead := float64(g.web.urls-first) > rate*time.Since(start).Seconds(); ahead || stats.Throttled != "" || !g.nextPage() {
			due := time.Now().Add(2 * time.Millisecond)
			time.Sleep(time.Until(due))
			late = append(late, time.Since(due))
			continue
		}
		began := time.Now()
		links := g.web.page()
		making += time.Since(began)
		g.Add(g.visit[0].Entry, links)
		g.Done(g.visit[0])
		if g.visit = g.visit[1:]; len(g.visit)%8 == 0 {
			runtime.Gosched() // as a worker does whenever it waits for a socket
		}
	}
	slices.Sort(late)
	elapsed := time.Since(start).Seconds()
	p.rate, p.cores = float64(g.web.urls-first)/elapsed, (cpuTime()-cpu-making).Seconds()/elapsed
	p.lateness = late[len(late)*99/100].Round(100 * time.Microsecond)
	return p
}

// nextPage visits the hosts in turn, and reports whether there is a page to fetch.
func (g *grower) nextPage() bool {
	if g.web.urls == 0 {
		g.Seed([]crawl.Entry{{URL: string(g.web.url(0))}})
		g.web.urls++
	}
	g.Changed(func(host string, ready int, _ string) {
		if _, listed := g.ready[host]; !listed && ready > 0 {
			g.ready[host], g.turns = ready, append(g.turns, host)
		}
	})
	for len(g.visit) == 0 && len(g.turns) > 0 {
		host, ready := g.turns[0], 0
		g.turns = g.turns[1:]
		if g.visit, ready = g.Take(host, 8); ready > 0 {
			g.turns = append(g.turns, host)
		} else {
			delete(g.ready, host)
		}
	}
	return len(g.visit) > 0
}

func (g *grower) commitInBackground() {
	select {
	case data := <-g.finished:
		if data == nil {
			g.t.Fatalf("a commit failed")
		}
		g.record(g.inFlight, data)
		g.inFlight, g.largestLog = nil, max(g.largestLog, g.logBytes())
	default:
	}
	if g.inFlight == nil && time.Since(g.committed) >= time.Second {
		commit, finished := g.BeginCommit(len(g.log) > 0 && g.logBytes() > 2*len(g.log[0])), make(chan []byte, 1)
		g.inFlight, g.finished, g.committed = commit, finished, time.Now()
		go func() {
			data, _ := commit.Finish(context.Background())
			finished <- data
		}()
	}
}

// catchUp waits until exactly the web's URLs are committed as discovered.
func (g *grower) catchUp() {
	for g.Stats().Unsieved > 0 || g.inFlight != nil {
		if err := g.Stats().Err; err != nil {
			g.t.Fatalf("%v", err)
		}
		time.Sleep(10 * time.Millisecond)
		g.commitInBackground()
	}
	if g.commit(); g.discovered != int64(g.web.urls) {
		g.t.Fatalf("discovered %d URLs of %d", g.discovered, g.web.urls)
	}
}

// resume reopens the frontier, and reports the cost of its first URL and of its first second.
func (g *grower) resume() {
	g.Close()
	g.cfg.Pool.running.Wait()
	g.turns, g.visit = nil, nil
	gets, bytes, start := g.store.gets.Load(), g.store.getBytes.Load(), time.Now()
	g.store.latency.Store(int64(5 * time.Millisecond))
	defer g.store.latency.Store(0)
	for g.reopen(); !g.nextPage(); {
		<-g.woken
	}
	fmt.Printf("           resume at 5 ms a request: log %d KB, first URL after %v, %d requests, %d KB",
		g.logBytes()>>10, time.Since(start).Round(time.Millisecond), g.store.gets.Load()-gets, (g.store.getBytes.Load()-bytes)>>10)
	time.Sleep(startupPeriod - time.Since(start))
	fmt.Printf("; %d KB in the first second\n", (g.store.getBytes.Load()-bytes)>>10)
}

func (g *grower) runs() (runs [kinds]int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for k, t := range g.trees {
		runs[k] = len(t)
	}
	return runs
}

// A web makes up URLs of about 85 bytes. Of the links to known ones, half
// favour the oldest and half the newest. Links ignore the page's own host,
// which is the worst case for the seen tree.
type web struct {
	urls   int
	random *rand.Rand
	words  [4096]string
	links  crawl.LinksBuilder
	text   []byte
}

func newWeb() *web {
	w := &web{random: rand.New(rand.NewPCG(1, 2))}
	for i := range w.words {
		for range 4 + i%6 {
			w.words[i] += string(rune('a' + w.random.IntN(26)))
		}
	}
	return w
}

// choose maps random bits to a number below n.
func choose(bits uint64, n int) int {
	fraction := float64(bits>>11) / (1 << 53)
	if *growUniform {
		return int(fraction * float64(n))
	}
	return min(int(math.Exp(fraction*math.Log(float64(n+1))))-1, n-1)
}

func (w *web) url(id int) []byte {
	var source rand.PCG
	source.Seed(uint64(id), uint64(id))
	host, bits := choose(source.Uint64(), *growHosts), source.Uint64()
	b := append(append(w.text[:0], "https://www."...), w.words[host%4096]...)
	b = append(strconv.AppendInt(b, int64(host), 10), ".example/"...)
	b = append(append(b, w.words[bits%16]...), '/')
	b = append(strconv.AppendUint(b, 2000+bits>>4%26, 10), '/')
	for i := range 4 {
		b = append(append(b, w.words[bits>>(12+12*i)%4096]...), '-')
	}
	w.text = append(strconv.AppendInt(b, int64(id), 10), ".html"...)
	return w.text
}

func (w *web) page() crawl.Links {
	w.links.Reset()
	for i := range growPageLinks {
		id := choose(w.random.Uint64(), w.urls)
		if i%10 == 0 {
			id = w.urls
			w.urls++
		} else if w.random.IntN(2) == 0 {
			id = w.urls - 1 - id
		}
		w.links.Add(w.url(id), crawl.HopLink)
	}
	return w.links.Links()
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func peakMegabytes() string {
	status, _ := os.ReadFile("/proc/self/status")
	match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if match == nil {
		return "unknown"
	}
	kilobytes, _ := strconv.Atoi(string(match[1]))
	return strconv.Itoa(kilobytes >> 10)
}

func storedBytes(s store.Store, named map[string]bool) (sum int64, err error) {
	for o, err := range s.List(context.Background(), "data/", "") {
		if err != nil {
			return 0, err
		}
		if named[o.Name] {
			sum += o.Size
		}
	}
	return sum, nil
}

type countingStore struct {
	store.Store
	puts, putBytes, gets, getBytes, latency atomic.Int64
}

func (s *countingStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	s.puts.Add(1)
	s.putBytes.Add(size)
	return s.Store.Put(ctx, name, data, size)
}

func (s *countingStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	time.Sleep(time.Duration(s.latency.Load()))
	s.gets.Add(1)
	s.getBytes.Add(length)
	return s.Store.Get(ctx, name, offset, length)
}
