package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// TestContractOfGateways puts gateways that misbehave before Ceph.
func TestContractOfGateways(t *testing.T) {
	long(t)
	need(t, os.Getenv("FAIRSHARE_TEST_S3") != "", "Ceph, at FAIRSHARE_TEST_S3")
	t.Parallel()
	binary := program(t)
	clauses := map[string]func(shell){"a full store": fullStore, "cold storage": coldStorage}
	for name, v := range vices() {
		clauses["a gateway "+name] = func(s shell) { badGateway(s, v) }
	}
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, clauses)
}

// coldStorage answers for a crawl's sealed files as Amazon does for objects in Glacier.
func coldStorage(s shell) {
	var cold atomic.Bool
	url := s.gateways(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if !cold.Load() || r.Method != "GET" || !strings.HasSuffix(r.URL.Path, ".warc.gz") {
			store.ServeHTTP(w, r)
			return
		}
		w.Header().Set("X-Amz-Request-Id", "1")
		w.WriteHeader(http.StatusForbidden)
		io.WriteString(w, "<Error><Code>InvalidObjectState</Code></Error>")
	})
	u := s.eager("--keep-ended", "1s", "--store", url)
	j := u.submit(s.web.site("cold.test", routes{"/": linksTo(numbered("/%d", 3)), "*": noise(1000)}), hasty)
	j.until("finished")
	eventually(s.T, "all is sealed", func() bool { return j.poll("/wasapi/v1/webdata?crawl="+j.id).number("files.#") > 0 })
	cold.Store(true)
	for _, output := range []string{"/warc", "/wacz", "/warc?skip_damaged=true"} {
		refusal := j.call(503, "GET", "/v1/crawls/"+j.id+output, "")
		refusal.has(s.T, "type", "urn:fairshare:problem:cold")
		same(s.T, "it names the folder to restore: "+refusal.text("detail"), strings.Contains(refusal.text("detail"), "under warc/"+j.id+"/"), true)
	}
	j.do("verify")
	eventually(s.T, "the check has ended", func() bool { return j.progress().number("fixity.verified.cold") > 0 })
	j.get("").has(s.T, "fixity.verified.damaged", 0, "warnings.#", 0)
	cold.Store(false)
	urls, _ := readWARC(s.T, j.get("/warc").body)
	same(s.T, "the pages that come back", len(urls), 4)
}

// A vice is what a gateway does in place of passing a request to the store.
type vice func(w http.ResponseWriter, r *http.Request, store http.Handler)

// passed has the store act on a request, even if its sender has gone by then.
func passed(r *http.Request, store http.Handler, after time.Duration) *httptest.ResponseRecorder {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	time.Sleep(after)
	r = r.Clone(context.Background())
	r.Body = io.NopCloser(bytes.NewReader(body))
	answer := httptest.NewRecorder()
	store.ServeHTTP(answer, r)
	return answer
}

func vices() map[string]vice {
	half := func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		answer := passed(r, store, 0)
		if answer.Body.Len() == 0 {
			return
		}
		for name, values := range answer.Header() {
			w.Header()[name] = values
		}
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
		http.NewResponseController(w).Flush()
	}
	hang := func(r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		panic(http.ErrAbortHandler)
	}
	return map[string]vice{
		"hangs":           func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { hang(r) },
		"acts in silence": func(_ http.ResponseWriter, r *http.Request, store http.Handler) { passed(r, store, 0); hang(r) },
		"acts late": func(_ http.ResponseWriter, r *http.Request, store http.Handler) {
			passed(r, store, 8*time.Second)
			hang(r)
		},
		"hangs halfway": func(w http.ResponseWriter, r *http.Request, store http.Handler) { half(w, r, store); hang(r) },
		"breaks off": func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			half(w, r, store)
			panic(http.ErrAbortHandler)
		},
		"says 502": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(w, "<html>", http.StatusBadGateway)
		},
	}
}

// gateways returns the --store for a new bucket, which is reached through each of these.
func (s shell) gateways(all ...vice) string {
	ceph, err := url.Parse(os.Getenv("FAIRSHARE_TEST_S3"))
	noError(s.T, err)
	target, err := url.Parse(ceph.Query().Get("endpoint"))
	noError(s.T, err)
	store := httputil.NewSingleHostReverseProxy(target) // which keeps the Host that was signed
	store.ErrorLog = log.New(io.Discard, "", 0)
	var endpoints []string
	for _, v := range all {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { v(w, r, store) }))
		s.Cleanup(gateway.Close)
		endpoints = append(endpoints, "endpoint="+gateway.URL)
	}
	return "s3://contract-" + strings.ToLower(rand.Text()) + "?" + strings.Join(endpoints, "&")
}

// badGateway lets each of two gateways go bad in turn, while pages are saved, sealed, collected and read by new holders.
func badGateway(s shell, v vice) {
	var bad, met atomic.Int64
	gateway := func(number int64) vice {
		return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if bad.Load() != number {
				store.ServeHTTP(w, r)
				return
			}
			met.Add(1)
			v(w, r, store)
		}
	}
	u := s.eager("--workers", "2", "--seal-size", "8KB", "--store", s.gateways(gateway(1), gateway(2)))
	j, finish := u.lasting("patient.test")
	for number := range int64(2) {
		met.Store(0)
		bad.Store(number + 1)
		began := time.Now()
		u.forget()
		for i := range 3 {
			j.saves(8)
			saved := j.get("").number("progress.saved")
			urls, _ := j.archive()
			same(s.T, "the download has what was saved", len(urls) >= saved, true)
			host := fmt.Sprintf("small%d-%d.test", number, i)
			u.submit(s.web.site(host, routes{"/": linksTo("/1"), "*": noise(2 << 20)}), hasty).finishes(host, "/ /1", 0)
		}
		s.Logf("gateway %d was tried %d times in %v", number+1, met.Load(), time.Since(began))
		same(s.T, "the bad gateway was tried", met.Load() > 0, true)
	}
	finish()
	eventually(s.T, "all is sealed", func() bool { return len(j.sealed()) == 1001 })
	u.call(200, "GET", "/v1/crawls", "").has(s.T, "crawls.#", 7)
}

// A quota refuses uploads as Ceph does, once the objects would take more than its limit.
type quota struct {
	mu          sync.Mutex
	sizes       map[string]int64
	used, limit int64
}

func (q *quota) serve(w http.ResponseWriter, r *http.Request, store http.Handler) {
	q.mu.Lock()
	size, was := max(r.ContentLength, 0), q.sizes[r.URL.Path]
	full := r.Method == http.MethodPut && q.used+size > q.limit
	if !full && (r.Method == http.MethodPut || r.Method == http.MethodDelete) {
		q.charge(r.URL.Path, size)
	}
	q.mu.Unlock()
	if !full && r.Method == http.MethodPut {
		q.upload(w, r, store, was)
		return
	} else if !full {
		store.ServeHTTP(w, r)
		return
	}
	io.Copy(io.Discard, r.Body)
	w.WriteHeader(http.StatusForbidden)
	io.WriteString(w, "<Error><Code>QuotaExceeded</Code></Error>")
}

func (q *quota) charge(path string, size int64) {
	q.used += size - q.sizes[path]
	q.sizes[path] = size
}

// upload gives back the room of one that fails, as it does when a busy node hangs up. No listing shows that, so nobody would delete it.
func (q *quota) upload(w http.ResponseWriter, r *http.Request, store http.Handler, was int64) {
	answer := httptest.NewRecorder()
	if store.ServeHTTP(answer, r); answer.Code != http.StatusOK {
		q.mu.Lock()
		q.charge(r.URL.Path, min(was, q.sizes[r.URL.Path]))
		q.mu.Unlock()
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	answer.Body.WriteTo(w)
}

func (q *quota) leave(room int64) (used int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.limit = q.used + room
	return q.used
}

func (q *quota) usedBesideReserve() (used int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for path, size := range q.sizes {
		if !strings.Contains(path, "/reserve/") {
			used += size
		}
	}
	return used
}

// fullStore makes room in both of the guide's ways, after every node has been restarted on the full store.
func fullStore(s shell) {
	q := &quota{sizes: map[string]int64{}, limit: 1 << 40}
	unlimited := s.gateways(func(w http.ResponseWriter, r *http.Request, store http.Handler) { store.ServeHTTP(w, r) })
	u := s.eager("--keep-ended", "1s", "--store", s.gateways(q.serve), "--ledger-store", unlimited)
	hog := u.submit(s.web.site("hog.test", routes{"/": linksTo(numbered("/%d", 20)), "*": noise(1 << 20)}), hasty)
	hog.until("finished")
	eventually(s.T, "the store holds it once", func() bool { return len(hog.sealed()) == 21 && q.usedBesideReserve() < 22<<20 })
	for i, makeRoom := range []func(){
		func() { q.leave(1 << 40) },
		func() { u.call(204, "DELETE", "/v1/crawls/"+hog.id, "") },
	} {
		host := fmt.Sprintf("cramped%d.test", i)
		j, finish := u.lasting(host)
		q.leave(-5 << 20) // so that it stays full if the reserve of 4 MiB is spent
		eventually(s.T, "it says that the store is full", func() bool { return j.get("").text("standing.limit") == "store_full" })
		late := u.submit(fmt.Sprintf("http://late%d.test/", i), hasty)
		u.read()
		u.kill(slices.Clone(u.Nodes)...)
		u.awaitHealth()
		before := len(s.web.requests(host, ""))
		eventually(s.T, "a worker has taken it", func() bool { return len(s.web.requests(host, "")) > before })
		urls, _ := j.archive()
		j.get("").has(s.T, "state", "running", "progress.saved", len(urls))
		late.get("").has(s.T, "state", "running", "progress.saved", 0)
		makeRoom()
		finish()
		late.finishes(fmt.Sprintf("late%d.test", i), "/", 0)
	}
}
