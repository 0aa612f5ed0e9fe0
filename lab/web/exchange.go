package web

import (
	"bytes"
	"io/fs"
	"math"
	"mime"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"
)

// liveSite is what a server remembers about a site. Each host is always dialled at
// the same server, so none of it needs to be shared.
type liveSite struct {
	*Graph
	born    time.Duration
	limiter *rate.Limiter // nil without a LimitPerSecond
	cores   *cores        // nil unless its server is weak

	mu     sync.Mutex
	tried  map[try]bool
	freeAt map[int][]time.Duration // by host: when each permitted connection may next be used
}

type try struct {
	crawl string
	ref   Ref
}

func (s *liveSite) firstTry(t try) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tried == nil {
		s.tried = map[try]bool{}
	}
	first := !s.tried[t]
	s.tried[t] = true
	return first
}

// admit takes one of a host's permitted connections, or returns nil if all are busy or resting.
func (s *liveSite) admit(host int, now time.Duration) (release func(end time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.freeAt == nil {
		s.freeAt = map[int][]time.Duration{}
	}
	if s.freeAt[host] == nil {
		s.freeAt[host] = make([]time.Duration, s.LimitConnections)
	}
	connections := s.freeAt[host]
	for i, free := range connections {
		if free <= now {
			connections[i] = math.MaxInt64
			return func(end time.Duration) {
				s.mu.Lock()
				defer s.mu.Unlock()
				connections[i] = end + time.Duration(s.LimitDelayMS)*time.Millisecond
			}
		}
	}
	return nil
}

// cores are those of a weak server, whose latency grows with its load.
type cores struct {
	mu     sync.Mutex
	freeAt []time.Duration
}

// latency queues a request that needs so much work, and returns how long its answer will take.
func (c *cores) latency(now, work time.Duration) time.Duration {
	if c == nil {
		return work
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first := slices.Index(c.freeAt, slices.Min(c.freeAt))
	c.freeAt[first] = max(now, c.freeAt[first]) + work
	return c.freeAt[first] - now
}

// An exchange is a request being answered. Methods that return a bool report whether
// the connection can be used again.
type exchange struct {
	Request
	server *Server
	conn   *connection
	site   *liveSite
	head
	release func(end time.Duration)
}

type scratch struct {
	body, message []byte
	links         []Ref
	encoder
}

const (
	htmlType = "Content-Type: text/html; charset=utf-8\r\n"
	textType = "Content-Type: text/plain\r\n"
)

func (x *exchange) answer() bool {
	site := x.site
	// Trouble with its name does not affect a crawler that has the site's address already.
	if trouble, remaining := site.trouble(x.Ref.Host(), x.Start); trouble != Well && trouble < NameFails {
		return x.fail(trouble, remaining)
	}
	if site.limiter != nil && !site.limiter.Allow() {
		x.Troubled = true
		return x.respond(429, textType, []byte("Slow down.\n"))
	}
	if site.LimitConnections > 0 {
		if x.release = site.admit(x.Ref.Host(), x.Start); x.release == nil {
			return x.respond(429, textType+"Retry-After: "+strconv.Itoa(int(RetryAfter.Seconds()))+"\r\n", []byte("Slow down.\n"))
		}
	}
	work := site.LatencyOf(x.Ref.Class(), x.Start-site.born)
	if site.CachedFront > 0 && (x.Ref.Class() == Robots || x.Ref.IsPage() && x.Ref.Number() == 0) {
		work = min(work, cachedLatency)
	}
	if !x.conn.linger(site.cores.latency(x.Start, work)) {
		return x.abort()
	}
	switch {
	case x.Ref.Class() == Robots:
		return x.respond(200, textType, appendRobots(nil, site.Site))
	case site.Kind == Folder:
		return x.file()
	case site.Kind.Hostile() && x.Head:
		return x.respond(405, textType, nil)
	case site.Kind.Hostile():
		return x.misbehave()
	}
	return x.ordinary()
}

func (x *exchange) ordinary() bool {
	site, ref := x.site, x.Ref
	switch {
	case ref.Class() == Failing:
		return x.fail(failureOf(ref), 0)
	case site.Status(ref) == 404:
		return x.notFound()
	case site.isSitemap(ref):
		return x.respond(200, "Content-Type: application/xml\r\n", site.appendSitemap(nil))
	case ref.Class() == Redirect && site.targetOf(ref).Host() != ref.Host():
		return x.redirect(site.URL(site.targetOf(ref)))
	case ref.Class() == Redirect:
		return x.redirect(string(appendPath(nil, NewRef(Page, ref.Host(), ref.Number()))))
	case ref.Class() == Image:
		return x.respond(200, "Content-Type: image/png\r\n", appendNoise([]byte("\x89PNG\r\n\x1a\n"), site.salt^uint64(ref), site.fileBytes()))
	case ref.Class() == Style:
		return x.respond(200, "Content-Type: text/css\r\n", appendStyle(nil, site.Graph, ref))
	case ref.Class() == Private:
		return x.respond(200, htmlType, []byte("<p>Not for robots.</p>\n"))
	case every(site.Flaky, ref.Number()) && site.firstTry(try{x.crawl, ref}):
		return x.respond(503, textType, []byte("Try again.\n"))
	}
	s := x.server.scratch.Get().(*scratch)
	defer x.server.scratch.Put(s)
	s.links = site.Outlinks(s.links[:0], ref)
	s.body = x.server.prose.appendPage(s.body[:0], site.Graph, ref, s.links)
	if every(site.Changing, ref.Number()) {
		s.body = append(s.body, "<!-- "+x.crawl+" -->"...)
	}
	body, encoding := s.encode(s.body, site.Encoding, x.encodings)
	s.message = append(x.appendHead(s.message[:0], 200, htmlType+encoding, len(body), xxh3.Hash(body)), body...)
	if x.Head {
		return x.finish(s.message)
	}
	return x.trickle(s.message)
}

// trickle sends a response no faster than the site's KBPerSecond.
func (x *exchange) trickle(message []byte) bool {
	for piece := x.site.KBPerSecond * 1000; piece > 0 && len(message) > piece; message = message[piece:] {
		if !x.send(message[:piece]) || !x.conn.linger(time.Second) {
			return x.abort()
		}
	}
	return x.finish(message)
}

func (x *exchange) file() bool {
	target, err := url.ParseRequestURI(x.path)
	if err != nil || x.server.folder == nil {
		return x.notFound()
	}
	name := target.Path
	if strings.HasSuffix(name, "/") {
		name += "index.html"
	}
	body, err := fs.ReadFile(x.server.folder, strings.TrimPrefix(name, "/"))
	if err != nil {
		return x.notFound()
	}
	kind := mime.TypeByExtension(path.Ext(name))
	if kind == "" {
		kind = "application/octet-stream"
	}
	return x.respond(200, "Content-Type: "+kind+"\r\n", body)
}

func (x *exchange) notFound() bool { return x.respond(404, textType, []byte("No such page.\n")) }

func (x *exchange) redirect(to string) bool { return x.respond(301, "Location: "+to+"\r\n", nil) }

func (x *exchange) respond(status int, headers string, body []byte) bool {
	return x.finish(append(x.appendHead(nil, status, headers, len(body), xxh3.Hash(body)), body...))
}

// appendHead begins a response. A negative length is left unsaid.
func (x *exchange) appendHead(b []byte, status int, headers string, length int, digest uint64) []byte {
	x.Status = uint16(status)
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(status), 10)
	b = append(append(append(append(b, ' '), http.StatusText(status)...), "\r\n"...), headers...)
	if length >= 0 {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(length), 10), "\r\n"...)
	}
	return append(Receipt{x.Serial, digest}.append(b), "\r\n"...)
}

// finish logs the request and then sends the last of its response. It reads the clock
// before it looks for the client, so an End that is not Aborted is one that the client stayed for.
func (x *exchange) finish(last []byte) bool {
	x.server.sitOutPause()
	x.End = x.server.now()
	x.Aborted = x.Aborted || x.conn.gone()
	if x.release != nil {
		x.release(x.End)
	}
	x.server.journal.add(x.Request, x.crawl, x.site)
	if x.Aborted {
		return false
	}
	if end := bytes.Index(last, []byte("\r\n\r\n")); x.Head && end >= 0 {
		last = last[:end+len("\r\n\r\n")]
	}
	_, err := x.conn.Write(last)
	return err == nil
}

func (x *exchange) abort() bool {
	x.Aborted = true
	return x.finish(nil)
}
