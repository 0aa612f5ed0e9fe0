package faulttest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

const largePage = 1100 << 10 // enough to be uploaded by itself

// A site is a tree of numbered pages, spread over some hosts. Only its parent
// links to a page, so a link that is lost loses a page for good. Each page also
// links to two that came before it, so a URL that is forgotten is saved twice.
type site struct {
	index, pages, hosts int
	latency             time.Duration
	crawlDelay          time.Duration
	retryAfter          time.Duration
	large               int  // a page, or -1
	closes              bool // it asks for each connection to be closed after one answer
	outages             []siteOutage
	atLastPage          *siteOutage // it begins when that page is first asked for
	embeds              bool        // its leaves are embeds, and few of them are busy
	neverBusy           bool        // otherwise its refusals soon bring every crawl a rest of a second
	scripted            bool        // its pages name their URLs only in scripts: see renders_test.go
	domains             bool        // each host has a registered domain of its own, so a divided crawl has them in different parts
}

// What a page is. Those that cannot be fetched are leaves.
type kind int

const (
	ordinary    kind = iota
	missing          // 404
	moved            // redirects to its only child
	busy             // each crawl's first try gets a 503 with Retry-After
	forbidden        // by robots.txt
	unreachable      // its host refuses connections
	optional         // users exclude these
)

const fanOut = 4

func (s *site) children(n int) (children []int) {
	for child := fanOut*n + 1; child <= fanOut*n+fanOut && child < s.pages; child++ {
		children = append(children, child)
	}
	return children
}

func (s *site) kind(n int) kind {
	switch children := len(s.children(n)); {
	case children == 1:
		return moved
	case n%61 == 7 && !s.neverBusy && (!s.embeds || n > s.pages/2):
		return busy
	case children > 0:
		return ordinary
	}
	return map[int]kind{1: missing, 5: forbidden, 9: unreachable, 13: optional, 17: optional}[n%23]
}

// isEmbed is false for the target of a redirect, whose way began with a link.
func (s *site) isEmbed(n int) bool {
	return s.embeds && n > 0 && len(s.children(n)) == 0 && s.kind(n) <= busy && s.kind((n-1)/fanOut) != moved
}

func (s *site) url(n int) string {
	host := fmt.Sprint("h", n%s.hosts)
	if s.kind(n) == unreachable {
		host = "dead"
	}
	folder := map[kind]string{forbidden: "private", optional: "optional"}[s.kind(n)]
	if s.domains {
		return fmt.Sprintf("http://%s.s%d-%[1]s.test/%[3]s-%d", host, s.index, folder, n)
	}
	return fmt.Sprintf("http://%s.s%d.test/%s-%d", host, s.index, folder, n)
}

// A request is one line of the sites' log.
type request struct {
	serial     int
	crawl      string
	from       string // the process
	site       *site
	host, url  string
	page       int // -1 for robots.txt
	start, end time.Duration
	refused    bool        // with Retry-After
	outage     *siteOutage // that it met, if any
	answered   bool
	head       bool
}

func (r *request) isPage() bool { return r.page >= 0 && !r.site.isEmbed(r.page) }

// rest is what the request has earned under a politeness.
func (r *request) rest(p crawl.Politeness) time.Duration {
	if !r.answered || r.refused || r.outage != nil {
		return p.Delay()
	}
	return min(max(3*(r.end-r.start), p.EmbedDelay()), p.Delay())
}

// response returns the bytes that answer a request. They name it, so a record
// can be traced to the one request that it came from.
func (r *request) response() []byte {
	s, status, header := r.site, 200, "Content-Type: text/html\r\n"
	var body bytes.Buffer
	switch {
	case r.outage != nil:
		status = r.outage.status
	case r.page < 0:
		header = "Content-Type: text/plain\r\n"
		fmt.Fprintf(&body, "User-agent: *\nDisallow: /private\nCrawl-delay: %g\n", s.crawlDelay.Seconds())
	case r.refused:
		status, header = 503, fmt.Sprintf("Retry-After: %d\r\n", s.retryAfter/second)
	case s.kind(r.page) == missing:
		status = 404
	case s.kind(r.page) == moved:
		status, header = 301, "Location: "+s.url(s.children(r.page)[0])+"\r\n"
	default:
		for _, n := range append(s.children(r.page), r.page/2, r.page/fanOut) {
			if n > r.page && s.isEmbed(n) {
				fmt.Fprintf(&body, "<img src=%q>\n", s.url(n))
			} else if n > r.page || len(s.children(n)) > 0 {
				fmt.Fprintf(&body, "<a href=%q>%d</a>\n", s.url(n), n)
			}
		}
	}
	if s.scripted && r.page >= 0 && status == 200 && len(s.children(r.page)) > 0 {
		body.Reset()
		fmt.Fprintf(&body, "<script>show(%d, %d)</script>", s.index, r.page)
	}
	if r.page >= 0 && r.page == s.large && status == 200 {
		header = "Content-Type: application/octet-stream\r\n"
		noise := make([]byte, largePage)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
		body.Write(noise)
	}
	if s.closes {
		header += "Connection: close\r\n"
	}
	length := body.Len()
	if r.head {
		body.Reset()
	}
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n%sRequest: %d\r\nContent-Length: %d\r\n\r\n%s",
		status, http.StatusText(status), header, r.serial, length, body.Bytes())
}

// web serves the sites over pipes, and logs every request.
type web struct {
	c         *cluster
	sites     []*site
	handshake time.Duration // that each connection takes to open
	// refusing, unless nil, is told when a Retry-After is about to be sent.
	refusing func(to *process, r *request)

	mu      sync.Mutex
	log     []*request      // in order of start
	refused map[string]bool // by crawl and URL
	lost    map[string]int  // by crawl: see unheard
}

func newWeb(c *cluster, d *dice) *web {
	w := &web{c: c, refused: map[string]bool{}, lost: map[string]int{}}
	for i := range 4 {
		s := &site{index: i, pages: 20 + d.below(60), hosts: pick(d, 1, 2, 5), latency: pick(d, 20*ms, 150*ms, 600*ms), retryAfter: 3 * second, large: -1, domains: c.parts > 1 || c.splits}
		switch i {
		case 0: // a giant, which can use every slot
			s.pages, s.hosts, s.latency = 400+d.below(400), pick(d, 6, 24), pick(d, 200*ms, 500*ms)
		case 1:
			s.crawlDelay = pick(d, 0, 500*ms)
		case 2:
			s.large = pick(d, -1, -1, s.pages-1)
		}
		w.sites = append(w.sites, s)
	}
	return w
}

func (w *web) dial(ctx context.Context, from *process, address string) (net.Conn, error) {
	route := w.c.routeFrom(from.node)
	if route == dropping {
		<-ctx.Done()
	}
	if strings.HasPrefix(address, "dead.") || from.dead() || route != open {
		return nil, errors.New("connection refused")
	}
	time.Sleep(w.handshake)
	client, server := net.Pipe()
	w.c.tasks.Go(func() {
		pprof.SetGoroutineLabels(context.Background()) // it is no goroutine of the crawl that dialled
		defer server.Close()
		defer context.AfterFunc(from.ctx, func() { server.Close() })()
		for in := bufio.NewReader(server); w.serve(from, server, in); {
		}
	})
	return client, nil
}

// serve answers one request, and reports whether the connection is still open.
func (w *web) serve(from *process, conn net.Conn, in *bufio.Reader) bool {
	asked, err := http.ReadRequest(in)
	if err != nil {
		return false
	}
	if route := w.c.routeFrom(from.node); route != open {
		w.mu.Lock()
		w.lost[crawlOf(asked)]++
		w.mu.Unlock()
		if route == dropping {
			_, _ = in.ReadByte() // until the crawler hangs up
		}
		return false
	}
	r := w.begin(from, asked)
	// Reading notices at once if the crawler hangs up. Setting a deadline fails only if it has.
	latency := w.c.dice.between(r.site.latency/2, r.site.latency*3/2)
	if r.outage != nil && r.outage.status == hangs {
		latency = r.outage.to - r.start
	}
	_ = conn.SetReadDeadline(time.Now().Add(latency))
	if _, err = in.ReadByte(); errors.Is(err, os.ErrDeadlineExceeded) && (r.outage == nil || r.outage.responds()) {
		_ = conn.SetReadDeadline(time.Time{})
		if r.refused && w.refusing != nil {
			w.refusing(from, r)
		}
		_, err = conn.Write(r.response())
	}
	w.c.log.Info("request", "node", from.id, "crawl", r.crawl, "url", r.url, "began", r.start, "refused", r.refused, "error", err)
	w.mu.Lock()
	defer w.mu.Unlock()
	r.end, r.answered = w.c.now(), err == nil
	return r.answered
}

func crawlOf(asked *http.Request) string {
	_, crawl, _ := strings.Cut(asked.UserAgent(), "crawl/")
	return crawl
}

// unheard counts a crawl's requests that were lost on a broken route, and so are not in the log.
func (w *web) unheard(crawl string) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lost[crawl]
}

func (w *web) begin(from *process, asked *http.Request) *request {
	r := &request{host: asked.Host, url: "http://" + asked.Host + asked.URL.Path, page: -1, end: never, head: asked.Method == http.MethodHead}
	r.crawl, r.from = crawlOf(asked), from.id
	var host, index int
	_, _ = fmt.Sscanf(r.host, "h%d.s%d", &host, &index) // the judge finds any URL that is wrong
	if _, number, ok := strings.Cut(asked.URL.Path, "-"); ok {
		_, _ = fmt.Sscan(number, &r.page)
	}
	r.site = w.sites[index]

	w.mu.Lock()
	defer w.mu.Unlock()
	if o := r.site.atLastPage; o != nil && r.page == r.site.pages-1 {
		o.interval = interval{w.c.now(), w.c.now() + o.to}
		r.site.outages, r.site.atLastPage = append(r.site.outages, *o), nil
	}
	r.outage = r.site.outageAt(w.c.now(), r.page < 0)
	if r.outage == nil && r.page >= 0 && r.site.kind(r.page) == busy && !w.refused[r.crawl+r.url] {
		r.refused, w.refused[r.crawl+r.url] = true, true
	}
	r.serial, r.start = len(w.log), w.c.now()
	w.log = append(w.log, r)
	return r
}

// requests returns a copy of the log.
func (w *web) requests() []request {
	w.mu.Lock()
	defer w.mu.Unlock()
	log := slices.Grow([]request(nil), len(w.log))
	for _, r := range w.log {
		log = append(log, *r)
	}
	return log
}
