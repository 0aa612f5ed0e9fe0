//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// patience is how long a scene waits for anything, in seconds. The storm does not count.
const patience = 150

// A script is a user's story, such as a crawl and its retry. It is played again and again, calm or storm,
// under a tenant of its own. What it may ask next depends on each answer, so it compares as it goes,
// and the history has each comparison as a Test, beside the calls and requests that led to it.
type script struct {
	name   string
	play   func(*scene)
	limits map[string]any // its tenant's
}

// A scene is one playing of a script.
type scene struct {
	lane
	name, tenant string
	open         map[string]float64 // crawls that may be running, and since when
	doing        atomic.Value       // a string: its latest call
}

func (r *run) startScenes() {
	for i, script := range scripts {
		if !r.has(script.name) {
			continue
		}
		r.playing.Go(func() {
			l := r.random(uint64(700 + i))
			for sleep(l.between(0, 8)); !r.closing.Load(); {
				s := &scene{lane: l, name: script.name, tenant: script.name, open: map[string]float64{}}
				r.scenes.Store(s, true)
				var played sync.WaitGroup
				played.Go(func() { script.play(s) }) // which may end by Goexit
				played.Wait()
				played.Go(s.tidy)
				played.Wait()
				r.scenes.Delete(s)
				for due := now() + l.between(10, 40); now() < due && !r.closing.Load(); {
					sleep(0.5)
				}
			}
		})
	}
}

// awaitScenes lets the last ones end. One that cannot is waiting for an answer.
func (r *run) awaitScenes() {
	done := make(chan struct{})
	go func() { r.playing.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(time.Duration(*r.calmAgain.Load()+patience+90-now()) * time.Second):
		for key := range r.scenes.Range {
			s := key.(*scene)
			s.check(20, false, "long after the last fault, it is still at %v", s.doing.Load())
		}
	}
}

func (s *scene) tidy() {
	for id := range s.open {
		s.api("POST", "/v1/crawls/"+id+"/cancel", nil)
		s.closed(id)
	}
}

func (s *scene) closed(id string) {
	if since, ok := s.open[id]; ok {
		s.history.add(Event{Span: &Span{s.tenant, since, now()}})
		delete(s.open, id)
	}
}

func (s *scene) check(promise int, held bool, format string, args ...any) bool {
	s.history.test(promise, held, s.name+": "+format, args...)
	return held
}

// must ends the scene at a breach.
func (s *scene) must(promise int, held bool, format string, args ...any) {
	if !s.check(promise, held, format, args...) {
		runtime.Goexit()
	}
}

// until tries until it works, and reports false if patience ran out first.
func (s *scene) until(works func() bool) bool {
	for since := now(); !works(); sleep(s.between(0.3, 1)) {
		if calm := s.calmAgain.Load(); calm != nil && now() > max(since, *calm)+patience {
			return false
		}
	}
	return true
}

// request makes a call that can be sent any number of times. A body is JSON, unless it is bytes.
func (s *scene) request(method, path string, content any) exchange {
	x := exchange{Call: Call{Op: "scene", As: s.tenant, Method: method, Path: path}, seconds: 8}
	if raw, ok := content.([]byte); ok {
		x.raw = raw
	} else if content != nil {
		x.Body = body(content)
	}
	if method == "POST" || method == "PATCH" {
		x.Key = fmt.Sprintf("scene-%d", s.numbers.Add(1))
	}
	return x
}

// ask repeats a call until it has a definite answer.
func (s *scene) ask(x exchange) *exchange {
	s.doing.Store(x.Method + " " + x.Path)
	answer := s.insist(x, false)
	if answer.Status == 0 {
		runtime.Goexit() // the run is over
	}
	return answer
}

func (s *scene) api(method, path string, content any) *exchange {
	return s.ask(s.request(method, path, content))
}

func (s *scene) want(promise int, x *exchange, statuses ...int) *exchange {
	s.must(promise, slices.Contains(statuses, x.Status), "%v: %s %s got %d, and not %v: %s", &x.Call, x.Method, x.Path, x.Status, statuses, x.Text)
	return x
}

// A status is a crawl as the scenes read it. Other things that have an id are read as one too.
type status struct {
	crawlJSON
	Base      string `json:"dedup_against"`
	SeedCount int    `json:"seed_count"`
	Schedule  string
	Due       time.Time `json:"scheduled_for"`
	Finished  time.Time `json:"finished_at"`
	LimitedBy string    `json:"limited_by"`
	Warnings  []struct {
		Code, Example string
		Count         int
	}
	Fixity struct{ Verifying bool }
}

func (x *exchange) status() (c status) {
	json.Unmarshal(x.data, &c) // what is missing fails a comparison
	return c
}

func (c status) warnings() map[string]int {
	counts := map[string]int{}
	for _, w := range c.Warnings {
		counts[w.Code] = w.Count
	}
	return counts
}

type fields = map[string]any

// spec is a request for a quick crawl.
func spec(more fields, seeds ...string) fields {
	request := fields{"politeness": fields{"delay_ms": 100}, "scope": fields{"max_depth": 10000}}
	if len(seeds) > 0 {
		request["seeds"] = seeds
	}
	maps.Copy(request, more)
	return request
}

// create sends a call that makes a crawl, unless it is refused.
func (s *scene) create(x exchange) *exchange {
	since := now()
	answer := s.ask(x)
	if answer.Status == 201 {
		s.open[answer.status().ID] = since
	}
	return answer
}

func (s *scene) submit(promise int, request fields) string {
	return s.want(promise, s.create(s.request("POST", "/v1/crawls", request)), 201).status().ID
}

// await follows a crawl until it is in the state.
func (s *scene) await(promise int, id, state string) (c status) {
	s.until(func() bool {
		was := c.Progress
		c = s.want(21, s.api("GET", "/v1/crawls/"+id, nil), 200).status()
		is := c.Progress
		s.check(10, is.Saved >= was.Saved && is.Failed >= was.Failed && is.Discovered >= was.Discovered && is.Bytes >= was.Bytes, "crawl %s went from %+v to %+v", id, was, is)
		return c.State != "running" && c.State != "queued"
	})
	s.must(promise, c.State == state, "crawl %s is not %s, but %s %s with %+v: %s", id, state, c.State, c.Reason, c.Progress, c.LimitedBy)
	if state == "finished" {
		s.closed(id)
	}
	return c
}

// download returns the records of a WARC, and its bytes.
func (s *scene) download(id, query string) (recs []*Rec, data []byte) {
	x := s.request("GET", "/v1/crawls/"+id+"/warc"+query, nil)
	x.Crawl, x.read = id, func(x *exchange) { s.readWARC(x, x.data, false) }
	answer := s.want(30, s.ask(x), 200)
	s.must(31, answer.Flaw == "", "%v of %s ended without an error, but %s", &answer.Call, x.Path, answer.Flaw)
	return s.recordsOf(answer), answer.data
}

func (r *run) recordsOf(x *exchange) (recs []*Rec) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, span := range x.Recs {
		for id := span[0]; id <= span[1]; id++ {
			recs = append(recs, r.parsed[id])
		}
	}
	return recs
}

// pages downloads a crawl's pages, and holds them against what its sites sent and what its index says.
func (s *scene) pages(id string) map[string]*Rec {
	recs, _ := s.download(id, "")
	pages := map[string]*Rec{}
	for _, rec := range recs {
		if rec.Type != "response" && rec.Type != "revisit" || isRobots(rec.URL) {
			continue
		}
		hit := s.web.sent(rec.Nonce)
		s.check(1, pages[rec.URL] == nil, "crawl %s has %s twice", id, rec.URL)
		s.check(17, rec.Flaw == "" && !hit.Head && hit.Crawl == id && hit.URL == rec.URL && (hit.Sum == rec.Sum || rec.Truncated || rec.Type == "revisit"),
			"crawl %s: the record of %s, with nonce %d, is not what the site sent it: %v %s", id, rec.URL, rec.Nonce, hit, rec.Flaw)
		pages[rec.URL] = rec
	}
	if urls := slices.Sorted(maps.Keys(pages)); len(urls) > 0 {
		s.lookUp(id, pages[pick(s.Rand, urls...)], urls)
	}
	return pages
}

// lookUp finds a page in the index, alone and among those of its host, and reads the record that its line names.
func (s *scene) lookUp(id string, page *Rec, urls []string) {
	type line struct {
		URL, Filename  string
		Offset, Length json.Number
	}
	find := func(query string) (lines []line) {
		for text := range strings.Lines(string(s.want(63, s.api("GET", "/v1/crawls/"+id+"/cdx?"+query, nil), 200).data)) {
			var l line
			if json.Unmarshal([]byte(text[max(0, strings.Index(text, "{")):]), &l) == nil && strings.Contains(l.Filename, id) {
				lines = append(lines, l)
			}
		}
		return lines
	}
	lines := find("url=" + url.QueryEscape(page.URL))
	if !s.check(63, len(lines) == 1 && lines[0].URL == page.URL && lines[0].Offset.String() == strconv.FormatInt(page.Offset, 10), "crawl %s has %s at %d, and its index says %v", id, page.URL, page.Offset, lines) {
		return
	}
	length, _ := lines[0].Length.Int64()
	x := s.request("GET", "/v1/crawls/"+id+"/warc", nil)
	x.Crawl, x.headers = id, map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", page.Offset, page.Offset+length-1)}
	x.read = func(x *exchange) { s.readWARC(x, x.data, true) }
	got := s.recordsOf(s.want(63, s.ask(x), 206))
	s.check(63, len(got) == 1 && got[0].Hash == page.Hash, "crawl %s: the range that its index gives for %s is not that record", id, page.URL)

	prefix, found := "http://"+hostOf(page.URL)+"/", map[string]bool{}
	for _, l := range find("matchType=prefix&limit=10000&url=" + url.QueryEscape(prefix)) {
		found[l.URL] = true
	}
	missing := slices.DeleteFunc(slices.Clone(urls), func(u string) bool { return found[u] || !strings.HasPrefix(u, prefix) })
	s.check(63, len(missing) == 0, "crawl %s: a lookup of %s lacks %.5q", id, prefix, missing)
}

// finish waits for a crawl, whose archive must then have just these URLs.
func (s *scene) finish(promise int, id string, urls ...string) (status, map[string]*Rec) {
	c := s.await(promise, id, "finished")
	pages := s.pages(id)
	s.check(32, c.Progress.Saved == int64(len(pages)) && c.Progress.Discovered == c.Progress.Saved+c.Progress.Failed, "crawl %s finished with %+v, and has %d pages", id, c.Progress, len(pages))
	if urls != nil {
		missing := slices.DeleteFunc(slices.Clone(urls), func(u string) bool { return pages[u] != nil })
		extra := slices.DeleteFunc(slices.Sorted(maps.Keys(pages)), func(u string) bool { return slices.Contains(urls, u) })
		s.must(promise, len(missing)+len(extra) == 0, "crawl %s lacks %d URLs %v, and has %d too many %v; it warns %v", id, len(missing), few(missing), len(extra), few(extra), c.warnings())
	}
	return c, pages
}

func few(list []string) []string { return list[:min(len(list), 3)] }

// remove accepts a 404, since the answer to an earlier copy may have been lost.
func (s *scene) remove(promise int, path string) {
	s.want(promise, s.api("DELETE", path, nil), 204, 404)
}

// handOver makes a crawl's state go through the store, unless it has ended.
func (s *scene) handOver(id string) {
	s.want(28, s.api("POST", "/v1/crawls/"+id+"/suspend", nil), 200, 409)
	s.want(28, s.api("POST", "/v1/crawls/"+id+"/resume", nil), 200, 409)
}

// A visit is a request at a scene's site.
type visit struct {
	*Hit
	path     string
	number   int  // that the path ends in
	first    bool // nobody has asked for this URL before
	previous *Hit // on the same connection
}

// A reply that is zero stands for a robots.txt that forbids /secret, or else a 404.
type reply struct {
	status        int
	headers, body string
	raw           string  // in place of Content-Length and the body; the connection is then closed
	extra         string  // is sent right behind it
	takes         float64 // seconds, if not the usual 20 ms
	hangUp        bool    // soon after, without saying so
}

func page(text string, links ...string) reply {
	for _, link := range links {
		text += `<a href="` + link + `">link</a>`
	}
	return reply{status: 200, headers: "Content-Type: text/html\r\n", body: "<!doctype html><title>page</title><p>" + text}
}

func redirect(to string) reply { return reply{status: 302, headers: "Location: " + to + "\r\n"} }

// numbered returns prefix0, prefix1 and so on.
func numbered(prefix string, n int) (list []string) {
	for i := range n {
		list = append(list, prefix+strconv.Itoa(i))
	}
	return list
}

// site serves a new host and its subdomains, and returns its URL without a path.
func (s *scene) site(serve func(visit) reply) string {
	host := fmt.Sprintf("%s-%d.test", s.name, s.numbers.Add(1))
	s.web.sites.Store(host, serve)
	return "http://" + host
}

// answerScene returns no response unless a scene has the host.
func (w *web) answerScene(hit, previous *Hit) (response []byte, r reply) {
	host := hostOf(hit.URL)
	labels := strings.Split(host, ".")
	serve, ok := w.sites.Load(strings.Join(labels[max(0, len(labels)-2):], "."))
	if !ok {
		return nil, r
	}
	_, again := w.asked.LoadOrStore(hit.URL, true)
	v := visit{Hit: hit, path: strings.TrimPrefix(hit.URL, "http://"+host), first: !again, previous: previous}
	v.number, _ = strconv.Atoi(v.path[len(strings.TrimRight(v.path, "0123456789")):])
	if r = serve.(func(visit) reply)(v); r.status == 0 && isRobots(hit.URL) {
		r = reply{status: 200, headers: "Content-Type: text/plain\r\n", body: "User-agent: *\nDisallow: /secret\n"}
	}
	hit.Status, hit.Payload = cmp.Or(r.status, 404), digest([]byte(r.body))
	rest := cmp.Or(r.raw, fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(r.body), r.body))
	return fmt.Appendf(nil, "HTTP/1.1 %d Answer\r\nX-Nonce: %d\r\n%s%s", hit.Status, hit.Nonce, r.headers, rest), r
}

// sent returns the request at a scene's site that got this nonce, or an empty one.
func (w *web) sent(nonce int64) *Hit {
	if hit, ok := w.served.Load(nonce); ok {
		return hit.(*Hit)
	}
	return &Hit{}
}

// hitsAt returns the answered requests whose URLs begin so.
func (w *web) hitsAt(prefix string) (hits []*Hit) {
	for _, value := range w.served.Range {
		if hit := value.(*Hit); strings.HasPrefix(hit.URL, prefix) {
			hits = append(hits, hit)
		}
	}
	return hits
}
