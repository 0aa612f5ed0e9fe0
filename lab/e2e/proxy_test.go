package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
)

// A squid opens tunnels only once it has been told to, and forwards all else.
type squid struct {
	grants    atomic.Bool
	forwarded atomic.Int32
}

func (s *squid) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Method != http.MethodConnect:
		s.forwarded.Add(1)
		w.Header().Set("Via", "1.1 squid")
		(&httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}}).ServeHTTP(w, r)
	case s.grants.Load():
		tunnel(w, r)
	default:
		w.WriteHeader(http.StatusForbidden)
	}
}

// behindSquid returns a cluster's operator, and the seed of a site that the cluster must look up.
func behindSquid(t *testing.T, proxy *squid, site http.HandlerFunc, flags ...string) (user, string) {
	front, back := httptest.NewServer(proxy), httptest.NewServer(site)
	t.Cleanup(front.Close)
	t.Cleanup(back.Close)
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up(append(flags, "--workers", "1", "--allow-net", "127.0.0.1/32", "--allow-net", "::1/128", "--proxy", front.URL)...)
	return u, strings.Replace(back.URL, "127.0.0.1", "localhost", 1) + "/"
}

func (j job) retry(body string) job {
	return job{j.user, j.call(201, "POST", "/v1/crawls/"+j.id+"/retry", body).text("id")}
}

func TestARefusedTunnelWarnsAndARetryGetsThePageOnceTheProxyGrantsIt(t *testing.T) {
	long(t)
	t.Parallel()
	proxy := new(squid)
	u, seed := behindSquid(t, proxy, respond(200, "A page"))
	refused := u.submit(seed, hasty)
	status := refused.until("finished")
	status.has(t, "progress.saved", 0, "progress.failed", 1)
	for _, words := range []string{"tunnel_refused", "--proxy-gets-names", "acl SSL_ports port 80"} {
		same(t, "the crawl says "+words, strings.Contains(string(status.body), words), true)
	}
	proxy.grants.Store(true)
	refused.retry("{}").until("finished").has(t, "progress.saved", 1, "seed_saved", true)
	same(t, "requests that gave the proxy a name", proxy.forwarded.Load(), int32(0))
}

func TestAProxyThatGetsNamesHasNoGatewayErrorSavedAndARetryGetsThePage(t *testing.T) {
	long(t)
	t.Parallel()
	var mended atomic.Bool
	u, seed := behindSquid(t, new(squid), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/broken" && !mended.Load() {
			respond(502, "Bad gateway", "Server", "nginx")(w, r)
		} else {
			respond(200, "<a href=/broken>On</a>")(w, r)
		}
	}, "--proxy-gets-names")
	first := u.submit(seed, hasty, `"limits": {"host_patience_s": 1}`)
	status := first.until("finished")
	status.has(t, "progress.saved", 1, "progress.failed", 1)
	same(t, "the crawl warns", strings.Contains(string(status.body), "proxy_error"), true)
	mended.Store(true)
	first.retry("{}").until("finished").has(t, "progress.saved", 1, "progress.failed", 0)
}

func TestARetryGetsWhatAProxyHasCostOnceTheOperatorHasChangedWhetherItGetsNames(t *testing.T) {
	long(t)
	t.Parallel()
	proxy := new(squid)
	front, back := httptest.NewServer(proxy), httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/broken" {
			respond(407, "Sign in", "Server", "nginx")(w, r)
		} else {
			respond(200, "<a href=/broken>On</a>")(w, r)
		}
	}))
	t.Cleanup(front.Close)
	t.Cleanup(back.Close)
	in := plan(t, program(t))
	in.workerFlags = []string{"--allow-net", "127.0.0.1/32", "--allow-net", "::1/128", "--proxy", front.URL}
	in.open()
	restartWorkers := func(flags ...string) {
		in.signal(workers, syscall.SIGTERM)
		in.start(workers, flags...)
	}
	warns := func(j job, code string) bool { return strings.Contains(string(j.until("finished").body), code) }

	refused := in.submit(strings.Replace(back.URL, "127.0.0.1", "localhost", 1)+"/", hasty, `"limits": {"host_patience_s": 1}`)
	same(t, "the crawl warns of the tunnel", warns(refused, "tunnel_refused"), true)
	restartWorkers("--proxy-gets-names")
	named := refused.retry("{}")
	named.until("finished").has(t, "progress.saved", 1, "seed_saved", true)
	same(t, "the retry warns of the error", warns(named, "proxy_error"), true)

	proxy.grants.Store(true)
	restartWorkers()
	named.retry("{}").until("finished").has(t, "progress.saved", 1, "progress.failed", 0)
}
