package pipeline

// A site may show a newcomer a teaser, or "begin a search", with the status 200. Nothing in that answer shows it. But such pages are
// short, so each page that is the shortest yet at its host is measured again by a visitor who has walked there. If that visitor
// is offered more, the crawl warns. The requests are HEADs, and what is saved does not depend on them. See journal entry 279.

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A host of n pages has about ln n that are the shortest yet. maxMeasured is for one whose pages come by falling length.
	maxMeasured = 10
	// maxMeasuredHosts bounds those that are remembered. Then all begin again.
	maxMeasuredHosts = 4096
	// repeats is how often both visitors must be offered the same lengths again, since a page may vary by chance.
	repeats = 4
	// measureTimeout bounds the wait for a server that never answers HEAD.
	measureTimeout = 5 * time.Second
)

// shortestPages are those that this worker has had of a crawl's hosts.
type shortestPages struct {
	mu     sync.Mutex
	byHost map[string]shortestPage
}

type shortestPage struct{ bytes, measured int }

// takes reports whether a page is to be measured.
func (s *shortestPages) takes(host string, bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, known := s.byHost[host]
	if known && (bytes >= old.bytes || old.measured == maxMeasured) {
		return false
	}
	if s.byHost == nil || !known && len(s.byHost) >= maxMeasuredHosts {
		s.byHost = map[string]shortestPage{}
	}
	s.byHost[strings.Clone(host)] = shortestPage{bytes, old.measured + 1}
	return true
}

// end spares a host at which there is nothing more to learn.
func (s *shortestPages) end(host string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byHost[strings.Clone(host)] = shortestPage{measured: maxMeasured}
}

// isTeaser reports whether a site offers more of a page to a visitor who has come from the seed, than the response has.
// It makes its requests within the visit, with the usual rests. If the visit must end meanwhile, it reports false.
func (p *Pipeline) isTeaser(v *visit, r *response) bool {
	way := strings.Fields(crawl.Details(r.task.Details).Get(crawl.WayToPage))
	if len(way) == 0 || !r.cookies.HasSession() { // If only the seed gives out ids, the holder warns anyway.
		return false
	}
	if r.Header("Content-Length")+r.Header("Content-Encoding") == "" { // A HEAD would have no length either.
		return false
	}
	host, size := weburl.Host(r.URL), len(r.page())
	if size == 0 || v.mayChange(r.task) || !p.shortest.takes(host, size) {
		return false
	}
	v.series.Settle()
	m := &measurer{p: p, v: v, page: r.task}
	isTeaser := m.gains(way, size)
	if isTeaser || m.isBlind {
		p.shortest.end(host)
	}
	return isTeaser
}

// A measurer asks for the lengths of pages, on behalf of one that is about to be saved.
type measurer struct {
	p    *Pipeline
	v    *visit
	page *wire.Task

	failed  bool // It makes no further request.
	isBlind bool // The site refuses HEAD, or gives no lengths.
}

// gains takes the length that a newcomer has got. A greeting or a list of pages lately seen makes the seed longer too, and does not count.
func (m *measurer) gains(way []string, size int) bool {
	var walker cookies.List
	asWalker := func(url string) int { return m.length(url, &walker) }
	asNewcomer := func(url string) int { return m.length(url, new(cookies.List)) }
	seed := ""
	for _, url := range way {
		if asWalker(url) > 0 && seed == "" { // The steps before it are redirects.
			seed = url
		}
	}
	if seed == "" || len(walker) == 0 {
		return false
	}
	whole := asWalker(m.page.Url)
	if whole <= size || whole-size <= asWalker(seed)-asNewcomer(seed) {
		return false
	}
	for i := range 2 * repeats {
		isWalkers := (i+1)/2%2 == 1 // They do not simply alternate, as two servers may.
		if isWalkers && asWalker(m.page.Url) != whole || !isWalkers && asNewcomer(m.page.Url) != size {
			return false
		}
	}
	return true
}

// length returns that of a page, or 0. It adds the ids that the site gives out to the visitor's.
func (m *measurer) length(url string, ids *cookies.List) int {
	p, v := m.p, m.v
	if m.failed = m.failed || !p.rest(v, m.page); m.failed {
		return 0
	}
	if p.swapSlot(v, m.page); v.slot == nil || !p.passBrake(v) {
		m.failed = true
		return 0
	}
	head := headWithIDs(m.page, url, *ids)
	head.TimeoutNs = int64(measureTimeout)
	if head.Details = []byte(crawl.Details("").WithFlag(crawl.Measures)); url == m.page.Url {
		head.Via = m.page.Via
	}
	began, detours := time.Now(), v.detours
	r, err := p.get(v, head)
	v.lastEnd, v.end.TookNs, v.detours = time.Now(), nil, detours
	v.pageEnd, v.requests, v.busy = v.lastEnd, v.requests+1, v.busy+v.lastEnd.Sub(began)
	if err != nil {
		m.failed, m.isBlind = true, true
		return 0
	}
	defer r.disk.Release()
	defer r.Close()
	*ids = ids.Then(r.Began, r.cookies.IDs())
	length, err := strconv.Atoi(r.Header("Content-Length"))
	switch {
	case r.Status == http.StatusTooManyRequests, r.Status == http.StatusServiceUnavailable:
		v.end.Refused = true
		fallthrough
	case r.Status >= http.StatusBadRequest && url != m.page.Url, r.Status == http.StatusOK && (err != nil || r.Header("Content-Encoding") != ""):
		m.failed, m.isBlind = true, true
	case r.Status == http.StatusOK:
		v.end.TookNs = new(int64(r.Took))
		return length
	}
	return 0
}
