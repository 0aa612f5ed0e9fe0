package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// outageLength is well beyond what three tries cover, and beyond the patience with a stranger.
const outageLength = 25 * time.Second

// TestContractOfTrouble crawls small sites, at which one wrong verdict on a page loses all that lies behind it.
func TestContractOfTrouble(t *testing.T) {
	onRequest(t)
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) *installation { return plan(t, binary) }, map[string]func(*installation){
		"calm":                  func(in *installation) { smallSitesInTrouble(in, nil) },
		"with nodes killed":     func(in *installation) { smallSitesInTrouble(in, in.killNodes()) },
		"suspended and resumed": func(in *installation) { smallSitesInTrouble(in, suspendAndResume) },
		"a worker without a route, on a new cluster":  func(in *installation) { workerWithoutRoute(in, 1) },
		"a worker without a route, on a busy cluster": func(in *installation) { workerWithoutRoute(in, 40) },
	})
}

// A shape maps each path of a site to what it links to. "-> PATH" is a redirect.
type shape map[string]string

var shapes = map[string]shape{
	"single":   {"/": ""},
	"tiny":     {"/": "/1 /2", "/1": "", "/2": ""},
	"chain":    {"/": "/1", "/1": "/2", "/2": "/3", "/3": "/4", "/4": "/5", "/5": ""},
	"redirect": {"/": "-> /home", "/home": "/1 /2", "/1": "", "/2": ""},
	"wide":     {"/": numbered("/%d", 14)},
}

func (s shape) paths() []string {
	all := slices.Collect(maps.Keys(s))
	for _, links := range s {
		all = append(all, strings.Fields(strings.TrimPrefix(links, "->"))...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (s shape) serve(w http.ResponseWriter, r *http.Request) {
	target, redirects := strings.CutPrefix(s[r.URL.Path], "-> ")
	switch {
	case r.URL.Path == "/robots.txt":
		io.WriteString(w, "User-agent: *\nDisallow: /private\n")
	case redirects:
		redirect(target)(w, r)
	default:
		linksTo(target+" #end")(w, r)
	}
}

var troubles = map[string]http.HandlerFunc{
	"500": respond(500, ""), "503": respond(503, ""), "429": respond(429, ""),
	"later":  respond(503, "", "Retry-After", "2"),
	"reset":  raw(""),
	"broken": raw("HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n<p>"),
	"tls":    raw(""), // and then no handshake succeeds
	"flap":   respond(502, ""),
	"hang": func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
		case <-time.After(outageLength):
		}
		panic(http.ErrAbortHandler)
	},
}

// An outage begins at the request that would have been a site's next good answer after so many.
type outage struct {
	shape, trouble string
	after          int
	robotsServed   bool
	politeness     string

	mu               sync.Mutex
	answered, failed int
	refused          map[string]bool // paths that have met the outage
	began            time.Time
}

func (o *outage) downLocked() bool {
	since := time.Since(o.began)
	if o.trouble == "flap" {
		return since < 2*outageLength && since%(8*time.Second) < 5*time.Second
	}
	return since < outageLength
}

func (o *outage) refusesHandshake() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.trouble == "tls" && o.downLocked()
}

func (o *outage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	o.mu.Lock()
	if o.answered == o.after && o.began.IsZero() {
		o.began, o.refused = time.Now(), map[string]bool{}
	}
	handler := shapes[o.shape].serve
	if o.downLocked() && !(o.robotsServed && r.URL.Path == "/robots.txt") {
		handler = troubles[o.trouble]
		o.failed++
		o.refused[r.URL.Path] = true
	} else {
		o.answered++
	}
	o.mu.Unlock()
	handler(w, r)
}

// decidable reports whether docs/fetching.md promises to tell this outage from a few bad pages, given the paths that are missing.
// A site that flaps in step with a page's tries looks just like one, but only if it serves other pages in between.
func (o *outage) decidable(missing []string) bool {
	bad := slices.DeleteFunc(slices.Clone(missing), func(path string) bool { return !o.refused[path] })
	leadsOn := func(path string) bool { return path == "/" || path == "/home" || o.shape == "chain" && path != "/1" }
	return o.trouble != "flap" || !o.robotsServed || len(bad) == 0 || len(bad) > 5 || slices.ContainsFunc(bad, leadsOn)
}

// allOutages has each shape fail in each way, at robots.txt and at its first, second, middle and last pages. They are by host name.
func allOutages() map[string]*outage {
	all := map[string]*outage{}
	for name, s := range shapes {
		pages := len(s.paths())
		for trouble := range troubles {
			for _, after := range []int{0, 1, min(2, pages), (pages + 1) / 2, pages} {
				for pace, politeness := range map[string]string{"polite": `"politeness": {}`, "hasty": `"politeness": {"delay_ms": 0, "connections": 3}`} {
					host := fmt.Sprintf("%s-%s-%d-%s", name, trouble, after, pace)
					all[host+".test"] = &outage{shape: name, trouble: trouble, after: after, politeness: politeness}
					if after > 0 && trouble != "tls" {
						all[host+"-robots.test"] = &outage{shape: name, trouble: trouble, after: after, politeness: politeness, robotsServed: true}
					}
				}
			}
		}
	}
	return all
}

// serveOverTLS returns the address of a server for the sites whose trouble is with TLS.
func serveOverTLS(t *testing.T, sites map[string]*outage) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { sites[r.Host].ServeHTTP(w, r) }))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if sites[hello.ServerName].refusesHandshake() {
			return nil, errors.New("out of order")
		}
		return nil, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// smallSitesInTrouble crawls every site of allOutages at once, and calls any disturb every few seconds for the first minute.
func smallSitesInTrouble(in *installation, disturb func([]job)) {
	sites, secure, seeds := allOutages(), map[string]*outage{}, map[string]*outage{}
	for host, o := range sites {
		if o.trouble == "tls" {
			host += ".secure"
			secure[host], seeds["https://"+host+"/"] = o, o
		} else {
			seeds[in.web.site(host, routes{"*": o.ServeHTTP, "/robots.txt": o.ServeHTTP})] = o
		}
	}
	in.workerFlags = []string{"--slots", "512", "--connect-to", "*.secure=" + serveOverTLS(in.T, secure)}
	in.open()
	jobs := map[string]job{}
	for seed, o := range seeds {
		jobs[seed] = in.submit(seed, o.politeness)
	}
	all := slices.Collect(maps.Values(jobs))
	seen := in.observe(all...)
	for began := time.Now(); disturb != nil && time.Since(began) < time.Minute; time.Sleep(4 * time.Second) {
		disturb(all)
	}
	in.awaitService()
	seen.awaitEnds(4 * time.Minute)
	lost := 0
	for seed, o := range seeds {
		if !o.judge(jobs[seed], seed) {
			lost++
		}
	}
	in.Logf("%d crawls, of which %d took an outage for bad pages", len(seeds), lost)
}

// judge reports whether the archive is complete. Even if it need not be, the crawl must warn of that.
func (o *outage) judge(j job, seed string) (complete bool) {
	status := j.get("")
	urls, pages := j.archive()
	missing := slices.DeleteFunc(shapes[o.shape].paths(), func(path string) bool {
		block := pages[seed+path[1:]].block
		return strings.HasPrefix(block, "HTTP/1.1 302") || strings.Contains(block, "#end")
	})
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(missing) > 0 && o.decidable(missing) || (len(missing) > 0) != (status.number("warnings.#") > 0) {
		j.Errorf("%s lacks %v, and is %s with the warning %s", seed, missing, status.text("state"), status.text("warnings.0.code"))
	}
	same(j.T, seed+": records, and distinct ones", []int{len(urls), len(slices.Compact(urls))}, []int{status.number("progress.saved"), status.number("progress.saved")})
	same(j.T, fmt.Sprint(seed, " met between 1 and 30 failures, not ", o.failed), o.failed > 0 && (o.failed <= 30 || o.trouble == "flap"), true)
	return len(missing) == 0
}

// killNodes returns a disturbance that kills one node, mostly a worker, and starts it on an empty disk.
func (in *installation) killNodes() func([]job) {
	names, random := strings.Fields(workers+" "+everything), rand.New(rand.NewPCG(8, 13))
	return func([]job) {
		name := names[random.IntN(len(names))]
		in.signal(name, syscall.SIGKILL)
		in.wipe(name)
		in.start(name)
		in.awaitVoters()
	}
}

func suspendAndResume(jobs []job) {
	for _, verb := range []string{"suspend", "resume"} {
		for _, j := range jobs {
			if r := ask(j.API[0], j.token, "POST", "/v1/crawls/"+j.id+"/"+verb, ""); r.status != 200 && r.status != 409 {
				j.Errorf("%s: %d %s", verb, r.status, r.body)
			}
		}
	}
}

// workerWithoutRoute has one worker alone at first, which sends every request to a closed port.
func workerWithoutRoute(in *installation, crawls int) {
	in.start(coordinators)
	in.workerFlags = []string{"--connect-to", "*.test=127.0.0.1:1"}
	in.start("w1")
	in.awaitHealth()
	var jobs []job
	submit := func() {
		host := fmt.Sprintf("routed%d.test", len(jobs))
		jobs = append(jobs, in.submit(in.web.site(host, routes{"/": html(`<a href="/1"></a><img src="http://images.` + host + `/">`)})))
	}
	submit()
	time.Sleep(15 * time.Second)
	in.workerFlags = nil
	in.start("w2")
	for len(jobs) < crawls {
		submit()
		time.Sleep(time.Second)
	}
	in.observe(jobs...).awaitEnds(time.Minute)
	for i, j := range jobs {
		j.finishes(fmt.Sprintf("routed%d.test", i), fmt.Sprintf("/ /1 http://images.routed%d.test/", i), 0)
	}
}
