package fetch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func newClient(t testing.TB, cfg Config) *Client {
	cfg.AllowNets = append(cfg.AllowNets, netip.MustParsePrefix("127.0.0.0/8"))
	client, err := NewClient(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func mustFetch(t testing.TB, client *Client, req Request) *Exchange {
	t.Helper()
	x, err := client.Do(t.Context(), req)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(x.Close)
	return x
}

// A site counts what reaches it, and answers each request with a function of the test's.
type site struct {
	answer                func(conn net.Conn)
	opened, closed, asked atomic.Int32
}

func saying(response string) *site {
	return &site{answer: func(conn net.Conn) { io.WriteString(conn, response) }}
}

func (s *site) serve(conn net.Conn) {
	s.opened.Add(1)
	defer s.closed.Add(1)
	defer conn.Close()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if len(lines.Bytes()) == 0 {
			s.asked.Add(1)
			s.answer(conn)
		}
	}
}

// dial reaches s without a network, and so works on simulated time.
func (s *site) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go s.serve(theirs)
	return ours, nil
}

// listen serves s on loopback, and returns its URL.
func (s *site) listen(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.serve(conn)
		}
	}()
	return "http://" + listener.Addr().String() + "/"
}

func TestRequestsKeepCredentialsToTheirOwnHost(t *testing.T) {
	const common = "User-Agent: a crawl/1\r\nAccept: */*\r\nAccept-Encoding: gzip\r\n"
	for req, want := range map[*Request]string{
		{URL: "http://me:p%40ss@a.test:81/b?c"}:                    "GET /b?c HTTP/1.1\r\nHost: a.test:81\r\n" + common + "Authorization: Basic bWU6cEBzcw==\r\n\r\n",
		{URL: "http://b.test/", Referer: "http://me:pw@a.test/b"}:  "GET / HTTP/1.1\r\nHost: b.test\r\n" + common + "Referer: http://a.test/b\r\n\r\n",
		{URL: "http://b.test/", Referer: "https://a.test/?secret"}: "GET / HTTP/1.1\r\nHost: b.test\r\n" + common + "\r\n",
		{URL: "http://b.test/", Referer: "http://a.test/\r\nA: b"}: "",
	} {
		req.UserAgent = "a crawl/1"
		if got, _ := req.encode(); string(got) != want {
			t.Errorf("%v:\n%s", req, got)
		}
	}
}

func TestAConnectionIsReusedUntilItHasIdledTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := saying(hello)
		client := newClient(t, Config{Dial: s.dial})
		for range 5 {
			mustFetch(t, client, Request{URL: "http://a.test/", Timeout: time.Second})
			time.Sleep(idleTimeout - time.Second)
		}
		if s.opened.Load() != 1 || s.closed.Load() != 0 {
			t.Errorf("%d connections opened, %d closed", s.opened.Load(), s.closed.Load())
		}
		if time.Sleep(3 * time.Second); s.closed.Load() != 1 {
			t.Error("the idle connection is still open")
		}
	})
}

func TestARequestCanHaveANewConnectionInPlaceOfAnIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := saying(hello)
		client := newClient(t, Config{Dial: s.dial})
		for _, fresh := range []bool{false, true, false} {
			mustFetch(t, client, Request{URL: "http://a.test/", NewConnection: fresh})
		}
		if synctest.Wait(); s.opened.Load() != 2 || s.closed.Load() != 1 {
			t.Errorf("%d connections opened, %d closed", s.opened.Load(), s.closed.Load())
		}
	})
}

func TestAWideCrawlLeavesOthersTheirIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := saying(hello)
		client := newClient(t, Config{Dial: s.dial, MaxIdle: 8})
		small := Request{URL: "http://small.test/", UserAgent: "crawl/small"}
		mustFetch(t, client, small)
		for i := range 100 {
			mustFetch(t, client, Request{URL: fmt.Sprintf("http://h%d.test/", i), UserAgent: "crawl/wide"})
		}
		mustFetch(t, client, small)
		if synctest.Wait(); s.opened.Load() != 101 || s.opened.Load()-s.closed.Load() != 8 {
			t.Errorf("%d connections opened, %d closed", s.opened.Load(), s.closed.Load())
		}
	})
}

func TestASiteThatReadsARequestAndHangsUpIsNotAskedAgain(t *testing.T) {
	for _, how := range []string{"close", "reset", "408"} {
		s := &site{}
		s.answer = func(conn net.Conn) {
			switch {
			case s.asked.Load() == 1:
				io.WriteString(conn, hello)
				return
			case how == "reset":
				conn.(*net.TCPConn).SetLinger(0)
			case how == "408":
				io.WriteString(conn, "HTTP/1.1 408 Request Timeout\r\nContent-Length: 0\r\n\r\n")
			}
			conn.Close()
		}
		client, req := newClient(t, Config{}), Request{URL: s.listen(t)}
		mustFetch(t, client, req)
		if _, err := client.Do(t.Context(), req); !errors.Is(err, ErrDropped) || s.asked.Load() != 2 {
			t.Errorf("%s: asked %d times for 2 fetches; error %v", how, s.asked.Load(), err)
		}
		if x, err := client.Do(t.Context(), req); errors.Is(err, ErrDropped) || (err == nil) != (how == "408") {
			t.Errorf("%s on a new connection: error %v", how, err)
		} else if err == nil {
			x.Close()
		}
	}
}

// beforeWrite runs a hook between the client's check of a connection and its request.
type beforeWrite struct {
	net.Conn
	hook func()
}

func (c beforeWrite) Write(p []byte) (int, error) {
	c.hook()
	return c.Conn.Write(p)
}

func TestAConnectionThatTheSiteGaveUpCostsNoTry(t *testing.T) {
	for _, when := range []string{"closed while idle", "408 while idle", "closed as the request leaves"} {
		t.Run(when, func(t *testing.T) {
			theirs := make(chan net.Conn, 2)
			s := &site{answer: func(conn net.Conn) { io.WriteString(conn, hello); theirs <- conn }}
			client, req := newClient(t, Config{}), Request{URL: s.listen(t)}
			mustFetch(t, client, req)
			ours, conn := client.idle.byAge.Front().Value.(*conn), <-theirs
			switch when { // On loopback, what is sent has arrived when the call returns.
			case "closed while idle":
				conn.Close()
			case "408 while idle":
				io.WriteString(conn, "HTTP/1.1 408 Request Timeout\r\nContent-Length: 0\r\n\r\n")
			default:
				if runtime.GOOS != "linux" {
					t.Skip("only Linux tells what is unacknowledged")
				}
				ours.stream = beforeWrite{ours.stream, func() { conn.Close() }}
			}
			if x := mustFetch(t, client, req); x.Status != 200 || s.asked.Load() != 2 {
				t.Errorf("status %d; asked %d times for 2 fetches", x.Status, s.asked.Load())
			}
		})
	}
}

// dripping sends start, and then a byte every second.
func dripping(start string) *site {
	return &site{answer: func(conn net.Conn) {
		for _, err := io.WriteString(conn, start); err == nil; _, err = io.WriteString(conn, "x") {
			time.Sleep(time.Second)
		}
	}}
}

func TestATimeoutTruncatesABodyButFailsAHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		req := Request{URL: "http://a.test/", Timeout: 3500 * time.Millisecond}
		x := mustFetch(t, newClient(t, Config{Dial: dripping(ok + "\r\n").dial}), req)
		if text(x.Payload()) != "xxx" || x.Truncated != TruncatedTime || x.Duration != req.Timeout {
			t.Errorf("payload %q, truncated %q after %v", text(x.Payload()), x.Truncated, x.Duration)
		}
		if _, err := newClient(t, Config{Dial: dripping(ok).dial}).Do(t.Context(), req); !isTimeout(err) {
			t.Errorf("got %v", err)
		}
		time.Sleep(time.Second) // for the sites to notice
	})
}

// sending answers with a body of the given length, of which it sends so much each second, for so long.
func sending(length, bytesPerSecond int, d time.Duration) *site {
	return &site{answer: func(conn net.Conn) {
		fmt.Fprintf(conn, "%sContent-Length: %d\r\n\r\n", ok, length)
		for range d / time.Second {
			time.Sleep(time.Second)
			if _, err := conn.Write(make([]byte, bytesPerSecond)); err != nil {
				return
			}
		}
	}}
}

// A slowDisk makes the first response that needs room wait for it.
type slowDisk struct{ wait time.Duration }

func (d *slowDisk) Grow(context.Context, int64) error {
	time.Sleep(d.wait)
	d.wait = 0
	return nil
}

func TestWithoutATimeoutAFetchEndsOnlyWhenItsSiteStalls(t *testing.T) {
	const fast, slow = 17 << 10, 15 << 10
	for name, c := range map[string]struct {
		site      *site
		diskWait  time.Duration
		took      time.Duration
		truncated string
	}{
		"ten minutes":       {site: sending(600*fast, fast, 10*time.Minute), took: 10 * time.Minute},
		"slow but short":    {site: sending(59, 1, 59*time.Second), took: 59 * time.Second},
		"slow for a minute": {site: sending(600*slow, slow, 10*time.Minute), took: time.Minute, truncated: TruncatedTime},
		"silent at last":    {site: sending(1<<30, 1<<20, 10*time.Second), took: 70 * time.Second, truncated: TruncatedTime},
		"held back by us":   {site: sending(100*fast, fast, 100*time.Second), diskWait: time.Hour, took: time.Hour + 100*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := mustFetch(t, newClient(t, Config{Dial: c.site.dial}), Request{URL: "http://a.test/", Disk: &slowDisk{c.diskWait}})
			if x.Truncated != c.truncated || x.Duration != c.took {
				t.Errorf("%s: truncated %q after %v", name, x.Truncated, x.Duration)
			}
			x.Close()
			time.Sleep(2 * time.Second) // for the site to notice
		})
	}
}

func TestCancellingEndsAFetchAtOnceWithoutAPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, start := range []string{ok, ok + "\r\n"} {
			s := dripping(start)
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(2500*time.Millisecond, cancel)
			began := time.Now()
			x, err := newClient(t, Config{Dial: s.dial}).Do(ctx, Request{URL: "http://a.test/"})
			if x != nil || err != context.Canceled || time.Since(began) != 2500*time.Millisecond {
				t.Errorf("after %v: %v, %v", time.Since(began), x, err)
			}
			if time.Sleep(time.Second); s.closed.Load() != 1 {
				t.Error("the connection is still open")
			}
		}
	})
}

func TestAnEndlessBodyIsSpooledUpToItsLimitInLittleMemory(t *testing.T) {
	const limit = 32 << 20
	chunk := "8000\r\n" + strings.Repeat("x", 0x8000) + "\r\n"
	s := &site{answer: func(conn net.Conn) {
		io.Copy(conn, io.MultiReader(strings.NewReader(chunked), &repeating{text: chunk}))
	}}
	dir := t.TempDir()
	client, req := newClient(t, Config{SpoolDir: dir}), Request{URL: s.listen(t), MaxBodyBytes: limit}
	allocated := growth.Meter()
	x := mustFetch(t, client, req)
	size, err := io.Copy(io.Discard, x.Payload())
	if bytes := allocated(); size != limit || err != nil || x.Truncated != TruncatedLength || bytes > 2*MemoryBytes {
		t.Errorf("%d bytes, truncated %q, %d allocated: %v", size, x.Truncated, bytes, err)
	}

	x.wire.file.Truncate(1000)
	if _, err := x.Content(limit); !errors.Is(err, ErrSpool) {
		t.Errorf("from a damaged spool: %v", err)
	}
	if err := os.Remove(dir); err != nil {
		t.Fatalf("the spool left a name behind: %v", err)
	}
	mustFetch(t, client, req).Close() // a lost directory is made again
	if err := errors.Join(os.Remove(dir), os.WriteFile(dir, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Do(t.Context(), req); !errors.Is(err, ErrSpool) {
		t.Errorf("with a file in the place of the spool directory: %v", err)
	}
}

func TestASelfSignedSiteIsFetchedAndItsSessionResumed(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/close" {
			w.Header().Set("Connection", "close")
		}
		fmt.Fprint(w, r.TLS.ServerName, " ", r.TLS.DidResume)
	}))
	defer server.Close()
	client := newClient(t, Config{ConnectTo: []string{"*.test=" + server.Listener.Addr().String()}})
	for _, step := range [][2]string{{"", "a.test false"}, {"close", "a.test false"}, {"", "a.test true"}} {
		x := mustFetch(t, client, Request{URL: "https://a.test/" + step[0]})
		if got := text(x.Payload()); got != step[1] || !x.IP.IsLoopback() {
			t.Errorf("got %q from %v, want %q", got, x.IP, step[1])
		}
	}
}

// BenchmarkFetch includes the site's own work: a read and a write.
func BenchmarkFetch(b *testing.B) {
	response := []byte(ok + "Content-Type: text/html\r\nContent-Length: 30000\r\n\r\n" + strings.Repeat("x", 30_000))
	url := (&site{answer: func(conn net.Conn) { conn.Write(response) }}).listen(b)
	b.Run("ours", func(b *testing.B) {
		client := newClient(b, Config{})
		for b.Loop() {
			x, err := client.Do(b.Context(), Request{URL: url})
			if err != nil {
				b.Fatal(err)
			}
			x.Close()
		}
	})
	b.Run("net/http without capture", func(b *testing.B) {
		transport := &http.Transport{ReadBufferSize: smallBytes}
		for b.Loop() {
			req, _ := http.NewRequestWithContext(b.Context(), "GET", url, nil)
			response, err := transport.RoundTrip(req)
			if err != nil {
				b.Fatal(err)
			}
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	})
}

func TestARestIsWholeAlthoughEveryRoundTripThatWasMeasuredIsSlow(t *testing.T) {
	const server, way, measured = 30 * time.Millisecond, 3 * time.Millisecond, 40 * time.Millisecond
	client := newClient(t, Config{})
	client.leastRoundTrip(&conn{}, measured)
	var breach error
	if took := serverTime(server+way, client.leastRoundTrip(&conn{}, measured)); took < server {
		breach = fmt.Errorf("the request counts as %v of the server's %v", took, server)
	}
	knownbug.Shows(t, "5320", breach)
}

func TestASlowHandshakeShortensNoRest(t *testing.T) {
	const server, way, handshake = 300 * time.Millisecond, 10 * time.Millisecond, 80 * time.Millisecond
	client := newClient(t, Config{})
	if took := serverTime(server+way, client.leastRoundTrip(&conn{}, handshake)); took < server {
		t.Errorf("a first request counts as %v of the server's %v", took, server)
	}
	if took := serverTime(server+way, client.leastRoundTrip(&conn{reused: true}, way)); took < server || took >= server+way {
		t.Errorf("a later one counts as %v", took)
	}
	for _, reused := range []bool{false, true} {
		if took := serverTime(server+way, client.leastRoundTrip(&conn{reused: reused}, handshake)); took < server || took >= server+way {
			t.Errorf("on a later connection that has measured only a slow handshake, a request counts as %v", took)
		}
	}
}
