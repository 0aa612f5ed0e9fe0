package e2e

// The tests named Contract hold the program to the manual, a sentence at a time. They use nothing
// of the lab but its build, so that they share no assumption with it. This file has their tools.

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/textproto"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab"
)

// build makes the program once. Dozens of linkers would take the cores from the clusters that already run.
var build func() (string, error)

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "e2e-program-"))
	defer os.RemoveAll(dir)
	build = sync.OnceValues(func() (string, error) {
		if built := os.Getenv("FAIRSHARE_TEST_BUILT"); built != "" { // CI gives each test a process of its own
			return built, nil
		}
		return lab.Build(context.Background(), dir)
	})
	m.Run()
}

// program returns the program for a long test.
func program(t *testing.T) string {
	t.Helper()
	long(t)
	return quickProgram(t)
}

func quickProgram(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	binary, err := build()
	noError(t, err)
	return binary
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// same compares values as they print, so that JSON's numbers equal Go's.
func same(t *testing.T, what string, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("%s: got %.1500s, want %.1500s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	eventuallyWithin(t, 45*time.Second, what, holds)
}

func eventuallyWithin(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// environment is the test's own, without any cluster that it may name. It is the same with and without Chromium.
func environment(more ...string) []string {
	more = append([]string{"FAIRSHARE_BROWSER=off"}, more...)
	return append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "FAIRSHARE_") }), more...)
}

// A deployment is `fairshare up`, as cluster.json describes it.
type deployment struct {
	API, Public []string
	Token       string
	Nodes       []node

	dir string
	up  *exec.Cmd
	web *internet

	// repeats is for tests of what is kept, and not of how soon that is confirmed. Their calls go through askUntilConfirmed.
	repeats bool
}

type node struct {
	Name, Role, Rack, Data string
	PID                    int
	Argv                   []string
}

func deploy(t *testing.T, binary, dir string, web *internet, flags ...string) *deployment {
	t.Helper()
	d := &deployment{dir: dir, web: web}
	d.up = exec.Command(binary, append([]string{"up", "--data", dir, "--listen", "127.0.0.1:0", "--connect-to", web.rule()}, flags...)...)
	said, err := os.CreateTemp(t.TempDir(), "up")
	noError(t, err)
	defer said.Close()
	d.up.Env, d.up.Stderr = environment(), said
	noError(t, d.up.Start())
	t.Cleanup(func() {
		d.stop(syscall.SIGTERM)
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
		for _, name := range append(logs, said.Name()) {
			if log, _ := os.ReadFile(name); t.Failed() {
				t.Logf("the end of %s:\n%s", filepath.Base(name), log[max(0, len(log)-2000):])
			}
		}
	})
	eventually(t, "cluster.json is written", d.read)
	return d
}

func (d *deployment) read() bool {
	data, err := os.ReadFile(filepath.Join(d.dir, "cluster.json"))
	return err == nil && json.Unmarshal(data, d) == nil
}

func (d *deployment) stop(signal os.Signal) {
	if d.up.ProcessState == nil {
		d.up.Process.Signal(signal)
		d.up.Wait()
	}
}

// A reply has status zero if there was none.
type reply struct {
	status int
	header http.Header
	body   []byte
}

// at follows a path such as "crawls.0.id", to "absent" if it leads nowhere. "#" is a list's length.
func (r reply) at(path string) any {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(r.body))
	decoder.UseNumber()
	decoder.Decode(&value) // what is not JSON has no fields
	for step := range strings.SplitSeq(path, ".") {
		var found bool
		if list, ok := value.([]any); ok && step == "#" {
			return len(list)
		} else if i, err := strconv.Atoi(step); ok && err == nil && i < len(list) {
			value, found = list[i], true
		} else if object, ok := value.(map[string]any); ok {
			value, found = object[step]
		}
		if !found {
			return "absent"
		}
	}
	return value
}

func (r reply) text(path string) string { return fmt.Sprint(r.at(path)) }

func (r reply) number(path string) int {
	n, _ := strconv.Atoi(r.text(path))
	return n
}

// has takes pairs of a path and its value.
func (r reply) has(t *testing.T, pairs ...any) {
	t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		same(t, pair[0].(string), r.at(pair[0].(string)), pair[1])
	}
}

// ask takes the request's headers as pairs of a name and a value.
func ask(api, token, method, path, body string, headers ...string) reply {
	request, err := http.NewRequest(method, api+path, strings.NewReader(body))
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	return reply{response.StatusCode, response.Header, data}
}

// A user calls the first coordinator, and expects certain statuses.
type user struct {
	*testing.T
	*deployment
	token string
}

func (d *deployment) operator(t *testing.T) user { return user{t, d, d.Token} }

func (u user) tenant(name, limits string) user {
	u.Helper()
	made := u.call(201, "POST", "/v1/tenants", fmt.Sprintf(`{"name": %q %s}`, name, limits))
	made.has(u.T, "name", name)
	return user{u.T, u.deployment, made.text("token")}
}

func (u user) call(status int, method, path, body string, headers ...string) reply {
	u.Helper()
	ask := ask
	if u.repeats && method != "GET" {
		ask = u.askUntilConfirmed
	}
	r := ask(u.API[0], u.token, method, path, body, headers...)
	if r.status != status {
		u.Fatalf("%s %s %.200s: got %d, want %d: %.300s", method, path, body, r.status, status, r.body)
	}
	if status >= 400 {
		isProblem(u.T, r)
	}
	return r
}

// askUntilConfirmed repeats a change with its key while it gets 503, as docs/api.md tells clients to. Any other answer stands.
func (u user) askUntilConfirmed(api, token, method, path, body string, headers ...string) (r reply) {
	u.Helper()
	headers = append([]string{"Idempotency-Key", rand.Text()}, headers...) // The caller's own replaces it.
	eventually(u.T, method+" "+path+" is confirmed", func() bool {
		r = ask(api, token, method, path, body, headers...)
		return r.status != 503
	})
	return r
}

// poll is a GET for those who only wait for something. A machine that stalls the ledger makes the API say
// 503, as it should, and then poll asks again. Where availability is the point, use call.
func (u user) poll(path string) (r reply) {
	u.Helper()
	eventually(u.T, "GET "+path+" is no longer refused with 503", func() bool {
		if r = ask(u.API[0], u.token, "GET", path, ""); r.status == 503 {
			isProblem(u.T, r)
			u.Logf("GET %s: %s", path, r.body)
		}
		return r.status != 503
	})
	if r.status != 200 {
		u.Fatalf("GET %s: got %d, want 200: %.300s", path, r.status, r.body)
	}
	return r
}

func isProblem(t *testing.T, r reply) {
	t.Helper()
	same(t, "an error's type", r.header.Get("Content-Type"), "application/problem+json")
	if r.has(t, "status", r.status); r.text("title") == "absent" {
		t.Errorf("a problem without a title: %s", r.body)
	}
	if n, _ := strconv.Atoi(r.header.Get("Retry-After")); n < 1 && (r.status == 429 || r.status == 503) {
		t.Errorf("%d without Retry-After", r.status)
	}
}

// A job is a crawl, as its owner sees it.
type job struct {
	user
	id string
}

// hasty is the politeness of the tests that are about something else.
const hasty = `"politeness": {"delay_ms": 0}`

// submit takes the seeds with spaces between them, and other fields of the request.
func (u user) submit(seeds string, fields ...string) job {
	u.Helper()
	list, _ := json.Marshal(strings.Fields(seeds))
	body := "{" + strings.Join(append(fields, `"seeds": `+string(list)), ", ") + "}"
	return job{u, u.call(201, "POST", "/v1/crawls", body).text("id")}
}

func (j job) get(suffix string) reply {
	j.Helper()
	return j.call(200, "GET", "/v1/crawls/"+j.id+suffix, "")
}

// progress polls the crawl's status.
func (j job) progress() reply {
	j.Helper()
	return j.poll("/v1/crawls/" + j.id)
}

func (j job) do(verb string) reply {
	j.Helper()
	return j.call(200, "POST", "/v1/crawls/"+j.id+"/"+verb, "")
}

func (j job) patch(body string) reply {
	j.Helper()
	return j.call(200, "PATCH", "/v1/crawls/"+j.id, body)
}

func (j job) until(state string) (r reply) {
	j.Helper()
	eventually(j.T, j.id+" is "+state, func() bool { r = j.progress(); return r.text("state") == state })
	return r
}

func (j job) saves(more int) {
	j.Helper()
	want := j.progress().number("progress.saved") + more
	eventually(j.T, j.id+" saves more", func() bool { return j.progress().number("progress.saved") >= want })
}

// finishes requires that exactly these URLs are saved, once each, and that so many others failed.
// A URL that begins with a slash is on host. It returns the archive.
func (j job) finishes(host, saved string, failed int) map[string]capture {
	j.Helper()
	want := strings.Fields(saved)
	for i, url := range want {
		if url[0] == '/' {
			want[i] = "http://" + host + url
		}
	}
	slices.Sort(want)
	j.until("finished").has(j.T, "reason", nil, "progress.saved", len(want), "progress.failed", failed, "progress.discovered", len(want)+failed)
	urls, pages := j.archive()
	same(j.T, "the archive", urls, want)
	return pages
}

// A capture is a response record.
type capture struct {
	header textproto.MIMEHeader
	block  string
}

// archive returns the sorted URLs of the response records other than robots.txt, and all responses.
func (j job) archive() ([]string, map[string]capture) {
	j.Helper()
	return readWARC(j.T, j.get("/warc").body)
}

func readWARC(t *testing.T, data []byte) (urls []string, pages map[string]capture) {
	t.Helper()
	plain, err := gzip.NewReader(bytes.NewReader(data))
	noError(t, err)
	pages = map[string]capture{}
	for r := textproto.NewReader(bufio.NewReader(plain)); ; {
		if _, err := r.ReadLine(); err == io.EOF {
			slices.Sort(urls)
			return urls, pages
		}
		header, err := r.ReadMIMEHeader()
		noError(t, err)
		length, err := strconv.Atoi(header.Get("Content-Length"))
		noError(t, err)
		block := make([]byte, length+len("\r\n\r\n"))
		_, err = io.ReadFull(r.R, block)
		noError(t, err)
		if url := header.Get("WARC-Target-URI"); header.Get("WARC-Type") == "response" {
			if pages[url] = (capture{header, string(block[:length])}); !strings.HasSuffix(url, "/robots.txt") {
				urls = append(urls, url)
			}
		}
	}
}

// An internet is every host under .test. Unless told otherwise, each has no
// robots.txt, and an empty page at any other path.
type internet struct {
	*httptest.Server
	mu    sync.Mutex
	sites map[string]routes
	hits  []*hit
}

// routes are by path and query; "*" stands for any but robots.txt.
type routes map[string]http.HandlerFunc

// A hit ends before the client can have had all of its response, unless that was flushed.
type hit struct {
	host, path, agent string
	start, end        time.Time
	head              bool
}

func newInternet(t *testing.T) *internet {
	web := &internet{sites: map[string]routes{}}
	web.Server = httptest.NewServer(web)
	t.Cleanup(web.Close)
	t.Cleanup(func() { web.judgeHeads(t) })
	return web
}

func (web *internet) rule() string { return "*.test=" + web.Listener.Addr().String() }

func (web *internet) site(host string, r routes) (seed string) {
	web.mu.Lock()
	defer web.mu.Unlock()
	web.sites[host] = r
	return "http://" + host + "/"
}

func (web *internet) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := &hit{host: r.Host, path: r.RequestURI, agent: r.UserAgent(), head: r.Method == http.MethodHead}
	if host, _, err := net.SplitHostPort(r.Host); err == nil {
		h.host = host
	}
	web.mu.Lock()
	h.start, web.hits = time.Now(), append(web.hits, h)
	site := web.sites[h.host]
	web.mu.Unlock()
	defer func() {
		web.mu.Lock()
		defer web.mu.Unlock()
		h.end = time.Now()
	}()
	switch {
	case site[h.path] != nil:
		site[h.path](w, r)
	case h.path == "/robots.txt":
		http.NotFound(w, r)
	case site["*"] != nil:
		site["*"](w, r)
	}
}

// requests returns the GETs for a path of a host, or for "" all of the host's requests, HEADs included.
func (web *internet) requests(host, path string) (hits []hit) {
	web.mu.Lock()
	defer web.mu.Unlock()
	for _, h := range web.hits {
		if h.host == host && (path == "" || h.path == path && !h.head) {
			hits = append(hits, *h)
		}
	}
	return hits
}

// mostAtOnce counts a request as open until it has rested.
func mostAtOnce(hits []hit, rest time.Duration) (most int) {
	for i, h := range hits {
		open := 1
		for _, earlier := range hits[:i] {
			if earlier.end.IsZero() || earlier.end.Add(rest).After(h.start) {
				open++
			}
		}
		most = max(most, open)
	}
	return most
}

func respond(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for pair := range slices.Chunk(headers, 2) {
			w.Header().Set(pair[0], pair[1])
		}
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func html(body string) http.HandlerFunc { return respond(200, body, "Content-Type", "text/html") }

func redirect(to string) http.HandlerFunc { return respond(302, "", "Location", to) }

// linksTo takes URLs with spaces between them.
func linksTo(urls string) http.HandlerFunc {
	return html(`<a href="` + strings.Join(strings.Fields(urls), `"></a><a href="`) + `"></a>`)
}

// numbered fills in the format with 1 to n, with spaces between.
func numbered(format string, n int) string {
	var all strings.Builder
	for i := range n {
		fmt.Fprintf(&all, format+" ", i+1)
	}
	return all.String()
}

// broad is a site of n pages beside its first, each of which takes a while.
func broad(n int, latency time.Duration) routes {
	return routes{"/": linksTo(numbered("/%d", n)), "*": func(http.ResponseWriter, *http.Request) { time.Sleep(latency) }}
}

// inTurn answers with each handler once, and then keeps to the last.
func inTurn(handlers ...http.HandlerFunc) http.HandlerFunc {
	var mu sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		next := handlers[0]
		handlers = handlers[min(1, len(handlers)-1):]
		mu.Unlock()
		next(w, r)
	}
}

// raw sends these bytes, and hangs up.
func raw(response string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			io.WriteString(conn, response)
			conn.Close()
		}
	}
}

// together runs clauses as subtests, all at once however few the cores: they mostly wait.
func together[T any](t *testing.T, with func(*testing.T) T, clauses map[string]func(T)) {
	var all sync.WaitGroup
	for name, clause := range clauses {
		all.Go(func() { t.Run(name, func(t *testing.T) { clause(with(t)) }) })
	}
	all.Wait()
}
