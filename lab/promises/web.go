//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Plan is one submission, and the site that is made for it. Every path of the
// site begins with /sSITE/, so that any URL leads back to its plan.
type Plan struct {
	Site         int
	Kind, Tenant string
	Keyed        bool

	Pages, Fan, Hosts, LatencyMs int
	Shared                       string `json:",omitempty"` // a host that other plans use too
	Rich                         bool   `json:",omitempty"` // embeds, redirects, errors, and links out of scope
	Cross                        bool   `json:",omitempty"` // links across the tree
	CrawlDelay, RetryAfter       int    `json:",omitempty"`
	ThirdParty                   bool   `json:",omitempty"`
	QuickPages                   int    `json:",omitempty"` // so many have no latency

	Weight, DelayMs, Conns, MaxDepth int
	MaxPages, MaxFrontier, MaxSlots  int  `json:",omitempty"`
	Include, Exclude                 bool `json:",omitempty"`
}

const (
	thirdPartyHost = "cdn.common.test"
	guardedHost    = "guarded.test" // the operator allows it one connection, with this rest
	guardedRestMs  = 120
	passwordHeader = "X-Password"
	endless        = 1 << 40
	skipPattern    = `/skip\d+$`
	latePattern    = `/late\d+$`
	// allButSample excludes every page whose number does not end in 000.
	allButSample = `/p(\d*[1-9]\d{0,2})$`
)

func (p *Plan) url(name string, i int) string {
	host := fmt.Sprintf("s%d.test", p.Site)
	if p.Shared != "" {
		host = p.Shared
	} else if name != "style" && i%p.Hosts != 0 {
		host = fmt.Sprintf("h%d.%s", i%p.Hosts, host)
	}
	return p.urlAt(host, name, i)
}

func (p *Plan) urlAt(host, name string, i int) string {
	return "http://" + host + "/s" + strconv.Itoa(p.Site) + "/" + name + strconv.Itoa(i)
}

func (p *Plan) seed() string { return p.url("p", 0) }

func (p *Plan) request() map[string]any {
	scope := map[string]any{"kind": "host", "max_depth": p.MaxDepth}
	if p.Shared != "" {
		scope["kind"] = "prefix"
	} else if p.Hosts > 1 {
		scope["kind"] = "domain"
	}
	if p.Include {
		scope["include"] = []string{`/in\d+$`, `/skip\d+$`}
	}
	if p.Exclude {
		scope["exclude"] = []string{skipPattern}
	}
	limits := map[string]any{}
	for name, n := range map[string]int{"max_pages": p.MaxPages, "max_frontier": p.MaxFrontier, "max_slots": p.MaxSlots} {
		if n > 0 {
			limits[name] = n
		}
	}
	return map[string]any{"name": p.Kind, "seeds": []string{p.seed()}, "weight": p.Weight, "scope": scope, "limits": limits,
		"politeness": map[string]any{"delay_ms": p.DelayMs, "connections": p.Conns}}
}

// fields are the settings that the crawl begins with, as a View has them.
func (p *Plan) fields() map[string]string {
	exclude := ""
	if p.Exclude {
		exclude = skipPattern
	}
	return map[string]string{"name": p.Kind, "weight": strconv.Itoa(p.Weight), "delay": strconv.Itoa(p.DelayMs), "conns": strconv.Itoa(p.Conns),
		"pages": strconv.Itoa(p.MaxPages), "slots": strconv.Itoa(p.MaxSlots), "frontier": strconv.Itoa(p.MaxFrontier), "exclude": exclude, "state": "active"}
}

var urlForm = regexp.MustCompile(`^http://([^/]+)/s(\d+)/([a-z]+)(\d+)$`)

// split takes apart a URL that some plan made. For any other, site is 0.
func split(url string) (site int, name string, i int) {
	m := urlForm.FindStringSubmatch(url)
	if m == nil {
		return 0, "", 0
	}
	site, _ = strconv.Atoi(m[2])
	i, _ = strconv.Atoi(m[4])
	return site, m[3], i
}

func hostOf(url string) string {
	host, _, _ := strings.Cut(strings.TrimPrefix(url, "http://"), "/")
	return host
}

func isRobots(url string) bool { return strings.HasSuffix(url, "/robots.txt") }

func mix(values ...int) int {
	x := uint64(0x9e3779b97f4a7c15)
	for _, v := range values {
		x = (x ^ uint64(v)) * 0xbf58476d1ce4e5b9
		x ^= x >> 29
	}
	return int(x >> 33)
}

// A ref is a URL that a resource names, and how: a, img, css, url or redirect.
type ref struct {
	how, url string
	inScope  bool
}

func (p *Plan) depth(page int) (depth int) {
	for ; page > 0; page = (page - 1) / p.Fan {
		depth++
	}
	return depth
}

// resource is the site when it is well. The server and the judge both read it.
func (p *Plan) resource(name string, i int) (status int, refs []ref) {
	switch name {
	case "gone":
		return 404, nil
	case "moved":
		return 301, []ref{{"redirect", p.url("target", i), true}}
	case "style":
		return 200, []ref{{"url", p.url("image", 1000000+i), true}}
	case "p":
	default:
		return 200, nil
	}
	shallow := p.depth(i) < p.MaxDepth
	link := func(url string, inScope bool) { refs = append(refs, ref{"a", url, inScope && shallow}) }
	for child := i*p.Fan + 1; child <= i*p.Fan+p.Fan && child < p.Pages; child++ {
		link(p.url("p", child), true)
	}
	if p.Cross {
		link(p.url("p", mix(p.Site, i, 1)%p.Pages), true)
		link(p.url("p", mix(p.Site, i, 2)%p.Pages), true)
	}
	link(p.seed(), true)
	if p.RetryAfter > 0 && i == 1 {
		link(p.url("busy", i), true)
	}
	if p.ThirdParty {
		refs = append(refs, ref{"img", p.urlAt(thirdPartyHost, "image", i), true})
	}
	if !p.Rich {
		return 200, refs
	}
	other := fmt.Sprintf("x%d.test", p.Site)
	switch mix(p.Site, i) % 16 {
	case 0:
		refs = append(refs, ref{"img", p.url("image", i), true})
	case 1:
		refs = append(refs, ref{"img", p.urlAt(other, "image", i), true})
	case 2:
		refs = append(refs, ref{"css", p.url("style", i%3), true})
	case 3:
		link(p.url("moved", i), true)
	case 4:
		link(p.url("gone", i), true)
	case 5:
		link(p.url("secret", i), true)
	case 6:
		link(p.url("skip", i), !p.Exclude)
	case 7:
		link(p.urlAt(other, "in", i), p.Include)
	case 8:
		link(p.urlAt(other, "out", i), false)
	case 9, 10:
		link(p.url("late", i), true)
	case 11:
		if p.Pages < 200 && mix(p.Site, i, 3)%4 == 0 {
			link(p.url("flaky", i), true)
		}
	case 12:
		if mix(p.Site, i, 3)%24 == 0 {
			link(p.url("big", i), true)
		}
	case 13:
		link(p.url("trap", i)+"/a/a/a/a/a", false)
	}
	return 200, refs
}

// web serves every site, byte by byte as it logs them.
type web struct {
	history *recorder
	plans   sync.Map // site to *Plan
	asked   sync.Map // URLs that fail the first time, and have
	harm    sync.Map // site to a status, or to -1 for a reset
	nonce   atomic.Int64

	sites   sync.Map                   // a scene's host to its func(visit) reply
	served  sync.Map                   // the nonces of those hosts to their *Hit
	receive func(*http.Request) string // answers at hookHost
}

func (w *web) serve(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			go w.converse(conn.(*net.TCPConn))
		}
	}
}

func (w *web) converse(conn *net.TCPConn) {
	defer conn.Close()
	from, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	var previous *Hit
	for reader := bufio.NewReaderSize(conn, 1024); ; {
		conn.SetReadDeadline(time.Now().Add(time.Minute))
		request, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		if request.Host == hookHost {
			io.WriteString(conn, w.receive(request))
			continue
		}
		hit := &Hit{T0: now(), Nonce: w.nonce.Add(1), From: from, URL: "http://" + request.Host + request.RequestURI, Head: request.Method == http.MethodHead}
		if at := strings.LastIndex(request.UserAgent(), "crawl/"); at >= 0 {
			hit.Crawl = request.UserAgent()[at+len("crawl/"):]
		}
		if previous != nil {
			hit.Follows = previous.Nonce
		}
		if !hit.Head && request.Method != http.MethodGet {
			hit.Method = request.Method
		}
		hit.Cookie = request.Header.Get("Cookie")
		latency := 20 * time.Millisecond
		response, manner := w.answerScene(hit, previous)
		if previous = hit; response != nil {
			hit.Agent, hit.Password = request.UserAgent(), request.Header.Get(passwordHeader)
			latency = cmp.Or(time.Duration(manner.takes*float64(time.Second)), latency)
		} else {
			latency, response = w.answer(hit)
		}
		conn.SetReadDeadline(time.Now().Add(latency))
		_, err = reader.Peek(1)
		hit.T1 = now() // before the write, so that the client had the request open for longer
		if hit.Gone = !errors.Is(err, os.ErrDeadlineExceeded); hit.Gone || response == nil {
			w.history.add(Event{Hit: hit})
			conn.SetLinger(0)
			return
		}
		if header, _, _ := bytes.Cut(response, []byte("\r\n\r\n")); hit.Head {
			response = append(header, "\r\n\r\n"...)
		}
		hit.Sum = digest(response)
		w.history.add(Event{Hit: hit})
		if hit.Payload != "" {
			w.served.Store(hit.Nonce, hit)
		}
		if _, err := conn.Write(append(response, manner.extra...)); err != nil || manner.raw != "" {
			return
		} else if manner.hangUp {
			sleep(0.03)
			return
		}
	}
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:8])
}

var siteHost = regexp.MustCompile(`(?:^|\.)s(\d+)\.test$`)

// answer returns no response if the connection is to be reset.
func (w *web) answer(hit *Hit) (time.Duration, []byte) {
	site, name, i := split(hit.URL)
	if m := siteHost.FindStringSubmatch(hostOf(hit.URL)); m != nil && site == 0 {
		site, _ = strconv.Atoi(m[1])
	}
	plan := &Plan{LatencyMs: 10}
	if p, ok := w.plans.Load(site); ok {
		plan = p.(*Plan)
	}
	latency := time.Duration(plan.LatencyMs) * time.Millisecond * time.Duration(75+rand.IntN(51)) / 100
	if name == "p" && i < plan.QuickPages {
		latency = time.Millisecond
	}
	headers, body := "Content-Type: text/html\r\n", []byte(nil)
	first := func() bool { _, again := w.asked.LoadOrStore(hit.URL, true); return !again }
	harm, harmed := w.harm.Load(site)
	switch {
	case harmed:
		hit.Status = harm.(int)
	case isRobots(hit.URL):
		hit.Status, headers, body = 200, "Content-Type: text/plain\r\n", []byte("User-agent: *\nDisallow: /*/secret\n")
		if plan.CrawlDelay > 0 {
			body = fmt.Appendf(body, "Crawl-delay: %d\n", plan.CrawlDelay)
		}
		latency = min(latency, 50*time.Millisecond)
	case name == "" || plan.Site == 0:
		hit.Status = 404
	case name == "flaky" && first():
		hit.Status = []int{502, 503, -1}[mix(site, i)/16%3]
	case name == "busy" && first():
		hit.Status, hit.RetryAfter = 503, plan.RetryAfter
		headers += fmt.Sprintf("Retry-After: %d\r\n", plan.RetryAfter)
	default:
		hit.Status, headers, body = plan.render(name, i, hit.Nonce)
	}
	if hit.Status < 0 {
		return latency, nil
	}
	response := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nx-NONCE:  %d\r\n%s", hit.Status, http.StatusText(hit.Status), hit.Nonce, headers)
	if name == "p" && hit.Status == 200 && hit.Nonce%7 == 0 {
		body = gzipped(body)
		response = append(response, "Content-Encoding: gzip\r\n"...)
	}
	if half := len(body) / 2; half > 0 && hit.Nonce%5 == 0 {
		return latency, fmt.Appendf(response, "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n%X\r\n%s\r\n0\r\n\r\n", half, body[:half], len(body)-half, body[half:])
	}
	return latency, fmt.Appendf(response, "Content-Length: %d\r\n\r\n%s", len(body), body)
}

var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func gzipped(data []byte) []byte {
	var out bytes.Buffer
	z := compressors.Get().(*gzip.Writer)
	defer compressors.Put(z)
	z.Reset(&out)
	z.Write(data)
	z.Close()
	return out.Bytes()
}

func (p *Plan) render(name string, i int, nonce int64) (status int, headers string, body []byte) {
	status, refs := p.resource(name, i)
	switch name {
	case "moved":
		return status, "Location: " + refs[0].url + "\r\n", nil
	case "style":
		return status, "Content-Type: text/css\r\n", fmt.Appendf(nil, "/* %d */ body { background: url(%s) }", nonce, refs[0].url)
	case "image", "big":
		body = make([]byte, map[string]int{"image": 600, "big": 200_000 + mix(p.Site, i)%1_200_000}[name])
		rand.NewChaCha8([32]byte{byte(nonce), byte(nonce >> 8), byte(nonce >> 16)}).Read(body)
		return status, "Content-Type: image/png\r\n", body
	}
	body = fmt.Appendf(nil, "<!doctype html><title>%d</title><p>This is copy %d of the page.\n", i, nonce)
	for n, r := range refs {
		url := r.url
		if p.Rich && n%3 == 1 { // another spelling of the same URL
			host := hostOf(url)
			url = "HTTP://" + strings.ToUpper(host) + ":80/x/.." + url[len("http://")+len(host):] + "#part"
		}
		body = fmt.Appendf(body, map[string]string{"a": `<a href="%s">link</a>`, "img": `<img src="%s">`, "css": `<link rel="stylesheet" href="%s">`}[r.how], url)
	}
	return status, "Content-Type: text/html\r\n", body
}
