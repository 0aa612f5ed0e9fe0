package fetch

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

// behindProxy returns a client whose proxy gives one answer to all, and joins each tunnel that it grants to a site.
// The names public.test and mixed.test have addresses that may be dialled, and inner.test has none.
// Without a site, the proxy refuses tunnels as Squid does, and gets names.
func behindProxy(t *testing.T, answer, site string) (Config, *Client, chan *http.Request) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	asked := make(chan *http.Request, 8)
	serve := func(conn net.Conn) {
		defer conn.Close()
		r, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		if r.Method == http.MethodConnect && site == "" && !strings.HasSuffix(r.RequestURI, ":443") { // as Squid does
			io.WriteString(conn, "HTTP/1.1 403 Forbidden\r\n\r\n")
			return
		}
		asked <- r
		io.WriteString(conn, "HTTP/1.1 "+answer+"\r\nContent-Length: 0\r\n\r\n")
		if far, err := net.Dial("tcp", site); err == nil {
			defer far.Close()
			go io.Copy(far, conn)
			io.Copy(conn, far)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	cfg := Config{Proxy: "http://me:sesame@" + listener.Addr().String(), ProxyGetsNames: site == "", AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")}}
	client, err := NewClient(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	client.dialer.names.lookup = lookUpOnLoopback
	return cfg, client, asked
}

func lookUpOnLoopback(_ context.Context, _, host string) answer {
	return answer{addresses: addresses(map[string]string{"public.test": "127.0.0.2", "mixed.test": "127.0.0.2 127.0.0.3", "inner.test": "127.0.0.3"}[host])}
}

func TestAProxyIsAskedForPlainURLsAndLeavesNoTraceInTheRequestsRecord(t *testing.T) {
	_, client, asked := behindProxy(t, "200 OK\r\nVia: 1.1 proxy", "")
	x, err := client.Do(t.Context(), Request{URL: "http://public.test:81/a?b"})
	if err != nil {
		t.Fatal(err)
	}
	defer x.Close()
	if r := <-asked; r.RequestURI != "http://public.test:81/a?b" || r.Header.Get("Proxy-Authorization") != "Basic bWU6c2VzYW1l" || r.Header.Get("Cache-Control") != "no-cache" {
		t.Errorf("the proxy got %s with %v", r.RequestURI, r.Header)
	}
	if record := string(x.Request); !strings.HasPrefix(record, "GET /a?b HTTP/1.1\r\n") || strings.Contains(record, "Proxy") || x.IP.IsValid() || x.MayBeCached() {
		t.Errorf("the record is %q, from %v; it may be cached: %v", record, x.IP, x.MayBeCached())
	}
}

func TestSecureSitesAreReachedThroughATunnel(t *testing.T) {
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.WriteHeader(http.StatusBadGateway); r.Header.Get("Proxy-Authorization") != "" {
			t.Error("the site has got the proxy's password")
		}
	}))
	defer site.Close()
	_, client, asked := behindProxy(t, "200 OK", site.Listener.Addr().String())
	x, err := client.Do(t.Context(), Request{URL: "https://public.test/"})
	if err != nil {
		t.Fatal(err)
	}
	defer x.Close()
	if r := <-asked; r.Method != http.MethodConnect || r.RequestURI != "127.0.0.2:443" || x.Status != http.StatusBadGateway {
		t.Errorf("the proxy got %s %s, and the site's status is %d", r.Method, r.RequestURI, x.Status)
	}
}

func TestAProxyGetsTheAddressThatWasCheckedAndNoNameToLookUp(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Host != "public.test" || r.Header.Get("Proxy-Authorization") != "" {
			t.Errorf("the site was asked as %s, with %v", r.Host, r.Header)
		}
	}))
	defer site.Close()
	_, client, asked := behindProxy(t, "200 OK", site.Listener.Addr().String())
	x, err := client.Do(t.Context(), Request{URL: "http://public.test/"})
	if err != nil {
		t.Fatal(err)
	}
	x.Close()
	hooks := &http.Client{Transport: &http.Transport{Proxy: client.Dialer().Proxy, DialContext: client.Dialer().DialContext, DisableKeepAlives: true}}
	response, err := hooks.Get("http://public.test/hook")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	for range len(asked) {
		if r := <-asked; r.RequestURI != "127.0.0.2:80" {
			t.Errorf("the proxy got %s %s", r.Method, r.RequestURI)
		}
	}
}

func TestAProxysOwnPageIsNeverTheSites(t *testing.T) {
	const saved = Cause(-1)
	for answer, want := range map[string]Cause{
		"302 Found\r\nVia: 1.1 proxy\r\nX-Squid-Error: 403 Access Denied":           BadAnswer,
		"302 Found\r\nVia: 1.1 site, 1.1 proxy\r\nX-Squid-Error: 403 Access Denied": saved,

		"404 Not Found":                                            saved,
		"403 Forbidden\r\nVia: 1.1 proxy":                          saved,
		"503 Busy\r\nRetry-After: 5":                               saved,
		"500 Error\r\nVia: 1.1 proxy":                              saved,
		"403 Forbidden":                                            BadAnswer,
		"503 Unavailable":                                          BadAnswer,
		"400 Bad\r\nServer: tinyproxy/1.11":                        BadAnswer,
		"407 Who":                                                  NoAnswer,
		"502 Bad Gateway\r\nVia: 1.1 proxy":                        NoAnswer,
		"502 Bad Gateway\r\nServer: nginx\r\nVia: 1.1 proxy":       NoAnswer,
		"504 Late\r\nServer: nginx\r\nVia: 1.1 proxy":              NoAnswer,
		"407 Who\r\nServer: nginx\r\nVia: 1.1 proxy":               NoAnswer,
		"500 No\r\nProxy-Status: p; error=x":                       NoAnswer,
		"503 No\r\nVia: 1.1 proxy\r\nProxy-Status: proxy; error=x": NoAnswer,
		"403 No\r\nVia: 1.1 proxy\r\nProxy-Status: cdn; error=http_request_denied": saved,
		"403 No\r\nVia: 1.1 proxy\r\nX-Squid-Error: ERR_ACCESS_DENIED 0":           BadAnswer,
		"503 No\r\nVia: 1.1 proxy\r\nX-Squid-Error: ERR_CONNECT_FAIL 111":          NoAnswer,
	} {
		_, client, _ := behindProxy(t, answer, "")
		got := saved
		if x, err := client.Do(t.Context(), Request{URL: "http://public.test/"}); err != nil {
			got = CauseOf(err)
		} else {
			x.Close()
		}
		if got != want {
			t.Errorf("%q: the cause is %d, want %d", answer, got, want)
		}
		if _, err := client.Do(t.Context(), Request{URL: "https://public.test/"}); err == nil || CauseOf(err) != NoAnswer {
			t.Errorf("%q, for a tunnel: %v", answer, err)
		}
	}
}

func TestAProxyOpensNoWayToPrivateAddresses(t *testing.T) {
	cfg, client, asked := behindProxy(t, "200 OK", "")
	dialer, _ := NewDialer(cfg)
	dialer.dialer.names.lookup = lookUpOnLoopback
	hooks := &http.Client{Transport: &http.Transport{Proxy: dialer.Proxy, DialContext: dialer.DialContext, DisableKeepAlives: true}}
	for _, host := range []string{"inner.test", "mixed.test", "127.0.0.3", client.dialer.proxy.url.Host} {
		for _, url := range []string{"http://" + host + "/", "https://" + host + "/"} {
			if _, err := client.Do(t.Context(), Request{URL: url}); !errors.Is(err, ErrRefused) {
				t.Errorf("%s: %v", url, err)
			}
			if _, err := hooks.Get(url); !errors.Is(err, ErrRefused) {
				t.Errorf("a webhook at %s: %v", url, err)
			}
		}
	}
	if _, err := client.Do(t.Context(), Request{URL: "http://public.test/", Locate: true}); err != (Located{netip.MustParseAddr("127.0.0.2")}) {
		t.Errorf("the gate is told %v", err)
	}
	response, err := hooks.Get("http://public.test/hook")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if r := <-asked; r.RequestURI != "http://public.test/hook" {
		t.Errorf("the proxy was first asked for %s", r.RequestURI)
	}
}

func TestAMalformedProxyIsRefusedWithoutItsPassword(t *testing.T) {
	for _, text := range []string{"proxy:3128", "socks5://me:sesame@proxy", "http://me:sesame@proxy/path", "http://me:sesame@:1", "http://me:sesame@[x"} {
		if _, err := NewClient(Config{Proxy: text}); err == nil || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

// startTinyproxy returns the URL of a real proxy, which forbids the path /forbidden.
func startTinyproxy(t *testing.T) string {
	program, err := exec.LookPath("tinyproxy")
	if err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") != "1" {
		t.Skip("Debian's tinyproxy-bin is not installed")
	}
	address, dir := portstest.Coordinator(t), t.TempDir()
	_, port, _ := net.SplitHostPort(address)
	settings := fmt.Sprintf("Listen 127.0.0.1\nPort %s\nBasicAuth me sesame\nFilterURLs On\nFilter %q\n", port, filepath.Join(dir, "filter"))
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, "settings"), []byte(settings), 0o600), os.WriteFile(filepath.Join(dir, "filter"), []byte("/forbidden\n"), 0o600))
	proxy := exec.CommandContext(t.Context(), program, "-d", "-c", filepath.Join(dir, "settings"))
	log, pipeErr := proxy.StdoutPipe()
	if err := errors.Join(err, pipeErr, proxy.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { proxy.Wait() })
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "Accepting connections"); {
		if !lines.Scan() {
			t.Fatal("the proxy has ended")
		}
	}
	go io.Copy(io.Discard, log)
	return "http://me:sesame@" + address
}

func TestARealProxyCarriesWhatSitesSayAndNothingOfItsOwn(t *testing.T) {
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(status)
	})
	plain, secure := httptest.NewServer(answer), httptest.NewTLSServer(answer)
	defer plain.Close()
	defer secure.Close()
	client, err := NewClient(Config{Proxy: startTinyproxy(t), ProxyGetsNames: true, AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	nobody := portstest.Coordinator(t)
	for url, want := range map[string]int{
		plain.URL + "/200": 200, plain.URL + "/403": 403, plain.URL + "/500": 500, secure.URL + "/200": 200, secure.URL + "/502": 502,
		plain.URL + "/forbidden": 0, "http://" + nobody + "/200": 0, "https://" + nobody + "/200": 0,
	} {
		got := 0
		x, err := client.Do(t.Context(), Request{URL: url})
		if err == nil {
			got = x.Status
			x.Close()
		}
		if got != want {
			t.Errorf("%s: got %d, want %d: %v", url, got, want, err)
		}
	}
}

// Squid refuses a tunnel to port 80 before it looks at the password, or at its way to the web.
func TestAProbeNoticesWhatAProxyLacksWhereTunnelsToPort80AreRefused(t *testing.T) {
	for _, c := range []struct {
		tunnel, head int
		reached      bool
	}{{407, 407, false}, {503, 503, false}, {503, 504, false}, {503, 404, true}, {403, 200, true}, {403, 403, false}, {200, 0, true}} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodHead:
				if c.head == http.StatusForbidden { // It does not admit this worker.
					w.Header().Set("Server", "tinyproxy/1.11.1")
				}
				w.WriteHeader(cmp.Or(c.head, 200)) // The tunnel may have been too slow.
			case r.RequestURI == "public.test:443":
				w.WriteHeader(c.tunnel)
			default:
				w.WriteHeader(http.StatusForbidden)
			}
		}))
		t.Cleanup(proxy.Close)
		client, err := NewClient(Config{Proxy: proxy.URL, ProxyGetsNames: true, AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		client.dialer.names.lookup = lookUpOnLoopback
		if err := client.Probe(t.Context(), "http://public.test", true); (err == nil) != c.reached {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

// After one request, tinyproxy passes all that follows on to the site for as long as that keeps the connection.
func TestASiteThatKeepsItsConnectionDoesNotGetTheProxysPassword(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, stream, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		for ; err == nil; r, err = http.ReadRequest(stream.Reader) {
			io.Copy(io.Discard, r.Body)
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nProxy-Connection: keep-alive\r\nGot: %s\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", r.Header.Get("Proxy-Authorization"))
		}
	}))
	defer site.Close()
	client, err := NewClient(Config{Proxy: startTinyproxy(t), ProxyGetsNames: true, MaxIdle: 4, AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for range 2 {
		x, err := client.Do(t.Context(), Request{URL: site.URL + "/"})
		if err != nil {
			t.Fatal(err)
		}
		if got := x.Header("Got"); got != "" {
			t.Errorf("the site got %q", got)
		}
		x.Close()
	}
}

func TestASitesOwnErrorsAreSavedThroughATunnel(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(status)
	}))
	defer site.Close()
	client := newClient(t, Config{Proxy: startTinyproxy(t), AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	for _, status := range []int64{403, 407, 502, 504} {
		if x := mustFetch(t, client, Request{URL: fmt.Sprint(site.URL, "/", status)}); int64(x.Status) != status {
			t.Errorf("got %d for %d", x.Status, status)
		}
	}
}

func TestNoAnswerOfAProxyGetsItANameToLookUp(t *testing.T) {
	// With zero, the proxy hangs up.
	for status, refuses := range map[int]bool{0: false, 302: true, 400: true, 403: true, 405: true, 407: false, 429: false, 500: false, 501: true, 502: false, 503: false, 504: false} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodConnect || !strings.HasPrefix(r.RequestURI, "127.0.0.2:") {
				t.Errorf("after a %d, the proxy got %s %s", status, r.Method, r.RequestURI)
			}
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		}))
		t.Cleanup(proxy.Close)
		client, err := NewClient(Config{Proxy: proxy.URL, AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		client.dialer.names.lookup = lookUpOnLoopback
		hooks := &http.Client{Transport: &http.Transport{Proxy: client.Dialer().Proxy, DialContext: client.Dialer().DialContext, DisableKeepAlives: true}}
		for _, url := range []string{"http://public.test/", "https://public.test/", "http://mixed.test/", "http://public.test/"} {
			_, fetching := client.Do(t.Context(), Request{URL: url})
			_, posting := hooks.Get(url)
			for _, err := range []error{fetching, posting, client.Probe(t.Context(), strings.TrimSuffix(url, "/"), true)} {
				if err == nil || errors.Is(err, ErrTunnelRefused) != refuses || refuses && !strings.Contains(err.Error(), "--proxy-gets-names") {
					t.Errorf("%s after a %d: %v", url, status, err)
				}
			}
		}
	}
}

func TestTheFlagForNamesNeedsAProxy(t *testing.T) {
	if _, err := NewClient(Config{ProxyGetsNames: true}); err == nil {
		t.Error("it is accepted")
	}
}
