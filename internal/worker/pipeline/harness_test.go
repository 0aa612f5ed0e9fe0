package pipeline

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// A rig is one worker's resources and a web, on a simulated clock. The fetcher is the real one.
type rig struct {
	*Resources
	t     *testing.T
	began time.Time
	site  http.HandlerFunc

	verbatim string // if set, it is sent in place of what site would answer

	mu           sync.Mutex
	requests     []string // "PATH at TIME", in order
	open, most   int      // requests at once
	retryAfters  map[string]time.Duration
	diskFailures int
}

// withRig runs a test in which site answers for every host but dead.test. Afterwards,
// with every pipeline closed, nothing may be left in use.
func withRig(t *testing.T, cfg Config, site http.HandlerFunc, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, began: time.Now(), site: site, retryAfters: map[string]time.Duration{}}
		fetcher, err := fetch.NewClient(fetch.Config{SpoolDir: t.TempDir(), Dial: r.dial})
		if err != nil {
			t.Fatal(err)
		}
		cfg.Fetcher, cfg.Observe = fetcher, func(string, string, string, *fetch.Exchange, error) {}
		cfg.RetryAfter = func(host string, until time.Time) { r.locked(func() { r.retryAfters[host] = until.Sub(r.began) }) }
		cfg.CheckDenial = func(_ context.Context, _ string, err error) error { return err }
		cfg.DiskFailed = func() { r.locked(func() { r.diskFailures++ }) }
		r.Resources = NewResources(cfg)
		t.Cleanup(func() {
			fetcher.Close()
			time.Sleep(time.Hour) // for the site's handlers
			if used, crawls := r.Memory.Used(), len(r.Slots.Usage()); used != 0 || crawls != 0 {
				t.Errorf("%d bytes, and the slots of %d crawls, are still in use", used, crawls)
			}
		})
		test(t, r)
	})
}

// ample is a worker that is short of nothing.
func ample(t *testing.T) Config {
	return Config{Slots: 8, SpoolDir: t.TempDir(), WorkerBytes: 1 << 30, Memory: memory.NewTree(300 << 20), Patterns: crawl.NewPatternCache(0)}
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) dial(_ context.Context, _, address string) (net.Conn, error) {
	if strings.HasPrefix(address, "dead.test") {
		return nil, errors.New("connection refused")
	}
	if strings.HasPrefix(address, "far.test") {
		time.Sleep(2 * time.Second)
	}
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		for in := bufio.NewReader(server); r.serve(server, in) == nil; {
		}
	}()
	return client, nil
}

func (r *rig) serve(out io.Writer, in *bufio.Reader) error {
	request, err := http.ReadRequest(in)
	if err != nil {
		return err
	}
	if r.verbatim != "" {
		_, err := io.WriteString(out, r.verbatim)
		if strings.HasPrefix(r.verbatim, "HTTP/1.0") {
			return io.EOF
		}
		return err
	}
	r.locked(func() {
		r.requests = append(r.requests, fmt.Sprint(request.URL.Path, " at ", time.Since(r.began)))
		r.open++
		r.most = max(r.most, r.open)
	})
	recorder := httptest.NewRecorder()
	r.site(recorder, request)
	r.locked(func() { r.open-- })
	response := recorder.Result()
	response.ContentLength = int64(recorder.Body.Len())
	return response.Write(out)
}

func (r *rig) wantRequests(want ...string) {
	r.t.Helper()
	r.locked(func() {
		if got := strings.Join(r.requests, ", "); got != strings.Join(want, ", ") {
			r.t.Errorf("the site saw %q, want %q", got, want)
		}
	})
}

// html answers with the same page after a second.
func html(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second)
		w.Header().Set("Content-Type", "text/html")
		_, _ = io.WriteString(w, body)
	}
}

// A testCrawl is a pipeline, and a sink that keeps all that comes out of it.
type testCrawl struct {
	*Pipeline
	t          *testing.T
	terms      *partition.Terms
	lastID     int64
	embedDelay time.Duration // zero means the delay
	forbidden  atomic.Bool   // makes MayRequest say no
	onDeliver  func(Page)
	closed     sync.Once

	mu       sync.Mutex
	pages    []Page
	ends     []*wire.VisitEnd
	uploaded []byte
	panics   []error
}

// crawl opens a pipeline for a crawl of a.test, which is closed when the test ends. Each adjust may change it first.
func (r *rig) crawl(name string, adjust ...func(*crawl.Spec, *Options)) *testCrawl {
	c := &testCrawl{t: r.t}
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://a.test/"}
	opts := Options{
		Crawl: name, Weight: 1, Log: slog.New(slog.DiscardHandler), Sink: c,
		MayRequest: func() bool { return !c.forbidden.Load() }, Wake: func() {},
	}
	for _, change := range adjust {
		change(&spec, &opts)
	}
	text, _ := json.Marshal(spec)
	terms, err := partition.DecodeTerms(&wire.Terms{Lease: name + "/1", Spec: text, Given: int32(len(spec.Seeds))})
	if err != nil {
		r.t.Fatal(err)
	}
	c.terms, c.Pipeline = terms, New(r.t.Context(), r.Resources, opts)
	r.t.Cleanup(c.Close)
	return c
}

// visit starts a visit of some URLs, or paths of a.test, and returns its ID.
func (c *testCrawl) visit(ctx context.Context, delay time.Duration, urls ...string) int64 {
	c.lastID++
	lent := &wire.Visit{Id: c.lastID, DelayNs: int64(delay), EmbedDelayNs: int64(cmp.Or(c.embedDelay, delay))}
	for _, url := range urls {
		if strings.HasPrefix(url, "/") {
			url = "http://a.test" + url
		}
		c.lastID++
		task := &wire.Task{Id: c.lastID, Url: url, Robots: strings.HasSuffix(url, "/robots.txt")}
		if strings.HasSuffix(url, ".png") {
			task.Path = "E"
		}
		lent.Tasks = append(lent.Tasks, task)
	}
	c.Start(ctx, lent, c.terms)
	return lent.Id
}

// finish returns the outcomes once the pipeline is idle.
func (c *testCrawl) finish() ([]Page, []*wire.VisitEnd) {
	for deadline := time.Now().Add(time.Minute); !c.Idle(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("the pipeline is stuck")
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pages, c.ends
}

func (c *testCrawl) Deliver(page Page) {
	if c.onDeliver != nil {
		c.onDeliver(page)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pages = append(c.pages, page)
}

func (c *testCrawl) EndVisit(end *wire.VisitEnd) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ends = append(c.ends, end)
}

func (c *testCrawl) Upload(_ context.Context, records io.ReaderAt, checksums *pack.Splitter) ([]*wire.Span, error) {
	data, err := io.ReadAll(io.NewSectionReader(records, 0, checksums.Size()))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uploaded = data
	return pack.Split("large", 0, checksums.Size(), checksums.Checksums()), err
}

func (c *testCrawl) Crashed(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.panics = append(c.panics, err)
}

func unzip(t *testing.T, records []byte) string {
	t.Helper()
	reader, err := gzip.NewReader(bytes.NewReader(records))
	if err != nil {
		t.Fatal(err)
	}
	text, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func linksOf(page Page) string {
	var urls []string
	for url := range crawl.Links(page.Result.Links).All() {
		urls = append(urls, string(url))
	}
	return strings.Join(urls, " ")
}

// Close may be called twice, since the end of the test calls it.
func (c *testCrawl) Close() { c.closed.Do(c.Pipeline.Close) }

// ask makes a task's requests as a holder would, until one's outcome stands.
func (c *testCrawl) ask(task *wire.Task) Page {
	for {
		c.lastID += 2
		task.Id = c.lastID
		c.Start(c.t.Context(), &wire.Visit{Id: c.lastID - 1, Tasks: []*wire.Task{task}}, c.terms)
		pages, ends := c.finish()
		if failure := ends[len(ends)-1].Failure; failure != nil && !failure.HasResult {
			c.t.Fatalf("%s: %v", task.Url, failure)
		}
		page := pages[len(pages)-1]
		if page.Result.Outcome != wire.Outcome_ASK_AGAIN {
			return page
		}
		task.Details = page.Result.Details
	}
}

func signedIn(s *crawl.Spec, _ *Options) {
	s.Session = &crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid", Value: "HIDDEN-1", Domain: "a.test", Path: "/"}}}
}
