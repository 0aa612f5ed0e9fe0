package fetch

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// secureSite speaks those protocols, and counts its connections.
func secureSite(t *testing.T, answer http.HandlerFunc, protocols ...string) (*httptest.Server, *Client, *atomic.Int32) {
	site, conns := httptest.NewUnstartedServer(answer), new(atomic.Int32)
	site.EnableHTTP2, site.TLS, site.Config.ErrorLog = true, &tls.Config{NextProtos: protocols}, log.New(io.Discard, "", 0)
	site.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			conns.Add(1)
		}
	}
	site.StartTLS()
	t.Cleanup(site.Close)
	client, err := NewClient(Config{AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return site, client, conns
}

func contentOf(t *testing.T, client *Client, req Request) (*Exchange, string) {
	t.Helper()
	x, err := client.Do(t.Context(), req)
	if err != nil {
		t.Fatalf("%s: %v", req.URL, err)
	}
	defer x.Close()
	content, _ := x.Content(1 << 30)
	return x, string(content)
}

// fallBack leaves a client as trouble with a site's HTTP/2 would.
func fallBack(client *Client, url string) {
	client.learn(Request{URL: url}.line(), getsHTTP2, triesHTTP1, false, false)
}

func TestASiteThatOffersHTTP2GetsAllVisitsOnOneConnection(t *testing.T) {
	site, client, conns := secureSite(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.URL.Path) }, "h2", "http/1.1")
	for i := range 20 {
		series, path := client.NewSeries(t.Context()), "/"+strconv.Itoa(i)
		if x, got := contentOf(t, client, Request{URL: site.URL + path, Series: series}); got != path || x.Protocol() != "h2" || x.Doubt != nil {
			t.Errorf("%s got %q by %s, in doubt: %v", path, got, x.Protocol(), x.Doubt != nil)
		}
		series.Settle()
	}
	if conns.Load() != 1 {
		t.Errorf("the site got %d connections", conns.Load())
	}
}

func TestRequestsThatAreAloneGoByHTTP1(t *testing.T) {
	site, client, _ := secureSite(t, func(http.ResponseWriter, *http.Request) {}, "h2", "http/1.1")
	for range 2 {
		if x, _ := contentOf(t, client, Request{URL: site.URL + "/", Alone: true}); x.Protocol() != "http/1.1" {
			t.Errorf("it came by %s", x.Protocol())
		}
	}
}

func TestASiteWhoseHTTP2BreaksOffIsAskedByHTTP1(t *testing.T) {
	site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, "half")
		if w.(http.Flusher).Flush(); r.ProtoMajor == 2 && r.URL.Path == "/large" {
			panic(http.ErrAbortHandler)
		}
	}, "h2", "http/1.1")
	for _, c := range []struct{ path, truncated string }{{"/", ""}, {"/large", TruncatedDisconnect}, {"/", ""}, {"/large", ""}} {
		if x, _ := contentOf(t, client, Request{URL: site.URL + c.path}); x.Truncated != c.truncated {
			t.Errorf("%s by %s is truncated by %q", c.path, x.Protocol(), x.Truncated)
		}
	}
}

func TestASiteWhoseHTTP2StallsIsAskedByHTTP1(t *testing.T) {
	site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, "half")
		if w.(http.Flusher).Flush(); r.ProtoMajor == 2 && r.URL.Path == "/large" {
			<-r.Context().Done()
		}
	}, "h2", "http/1.1")
	contentOf(t, client, Request{URL: site.URL + "/"})
	if x, _ := contentOf(t, client, Request{URL: site.URL + "/large", Timeout: 2 * time.Second}); x.Truncated != TruncatedTime {
		t.Fatalf("it is truncated by %q", x.Truncated)
	}
	if x, _ := contentOf(t, client, Request{URL: site.URL + "/large", Timeout: 10 * time.Second}); x.Truncated != "" {
		t.Errorf("by %s it is truncated by %q", x.Protocol(), x.Truncated)
	}
}

func TestAConnectionKeepsNoDecoderAfterAHugeHeader(t *testing.T) {
	huge := strings.Repeat("x", 2*http2Bytes)
	site, client, conns := secureSite(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Huge", huge)
		io.WriteString(w, "whole")
		w.(http.Flusher).Flush()
		w.Header().Set(http.TrailerPrefix+"Huge", huge)
	}, "h2")
	for range 2 {
		x, got := contentOf(t, client, Request{URL: site.URL + "/"})
		if got != "whole" || x.Truncated != "" || x.Header("Huge") != huge {
			t.Errorf("got %q, truncated by %q, after %d bytes", got, x.Truncated, len(x.Head()))
		}
		if client.idle.byAge.Back().Value.(*conn).http2.frames.ReadMetaHeaders != nil {
			t.Error("the decoder is kept")
		}
	}
	if conns.Load() != 2 {
		t.Errorf("the site got %d connections", conns.Load())
	}
}

func TestAResponseWithAHugeHeaderGoesOnInAFile(t *testing.T) {
	huge, body := strings.Repeat("x", maxHeadBytes*3/4), strings.Repeat("0123456789", 20_000)
	for _, protocol := range []string{"h2", "http/1.1"} {
		site, client, _ := secureSite(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Huge", huge)
			io.WriteString(w, body)
		}, protocol)
		x := mustFetch(t, client, Request{URL: site.URL + "/"})
		if got, _ := x.Content(1 << 20); string(got) != body || x.Header("Huge") != huge || x.wire.file == nil {
			t.Errorf("by %s it has %d bytes, and a file: %v", protocol, len(got), x.wire.file != nil)
		}
	}
}

// Each try is made by another worker, which knows nothing of the earlier ones.
func TestTheTriesOfAURLTakeTurnsBetweenTheProtocols(t *testing.T) {
	for failures, want := range []string{"h2", "http/1.1", "h2", "http/1.1"} {
		site, client, _ := secureSite(t, func(http.ResponseWriter, *http.Request) {}, "h2", "http/1.1")
		contentOf(t, client, Request{URL: site.URL + "/"})
		if x, _ := contentOf(t, client, Request{URL: site.URL + "/again", Failures: failures, NewConnection: failures > 0}); x.Protocol() != want {
			t.Errorf("after %d failures it goes by %s", failures, x.Protocol())
		}
	}
}

func TestARedirectByHTTP2StandsAgainstOneThatSendsHTTP1Away(t *testing.T) {
	for old, wantRequests := range map[string]int32{"/old": 3, "/new?by=1": 2} {
		var requests atomic.Int32
		site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			http.Redirect(w, r, map[int]string{1: old, 2: "/new"}[r.ProtoMajor], http.StatusFound)
		}, "h2", "http/1.1")
		x, _ := contentOf(t, client, Request{URL: site.URL + "/"})
		for i := 0; x.NextTrial != "" && i < 5; i++ {
			x, _ = contentOf(t, client, Request{URL: site.URL + "/", Trial: x.NextTrial})
		}
		if got := x.Header("Location"); !strings.HasPrefix(got, "/new") || requests.Load() != wantRequests {
			t.Errorf("beside %s, %s stands after %d requests", old, got, requests.Load())
		}
	}
}

// The site ends each connection just as its second request comes.
func TestARequestThatCrossesTheEndOfAnHTTP2ConnectionGoesOnANewOne(t *testing.T) {
	for code, want := range map[http2.ErrCode]error{http2.ErrCodeNo: nil, http2.ErrCodeEnhanceYourCalm: ErrDropped} {
		site := httptest.NewUnstartedServer(nil)
		site.EnableHTTP2 = true
		site.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
			frames := http2.NewFramer(conn, conn)
			for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
				if h := frame.Header(); h.Type == http2.FrameHeaders && h.StreamID == 1 {
					frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x88}, EndHeaders: true, EndStream: true})
				} else if h.Type == http2.FrameHeaders {
					frames.WriteGoAway(1, code, nil)
				}
			}
		}}
		site.StartTLS()
		t.Cleanup(site.Close)
		client := newClient(t, Config{ConnectTo: []string{"*=" + site.Listener.Addr().String()}})
		mustFetch(t, client, Request{URL: "https://a.test/"})
		x, err := client.Do(t.Context(), Request{URL: "https://a.test/next"})
		if !errors.Is(err, want) || err == nil && (x.Status != 200 || x.Protocol() != "h2") {
			t.Errorf("after %v: got %v", code, err)
		}
		client.Close()
	}
}

func TestASecondAnswerByHTTP2IsTakenForNoOtherPage(t *testing.T) {
	var wire bytes.Buffer
	frames := http2.NewFramer(&wire, nil)
	answer := func(stream uint32, body string) {
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: []byte{0x88}, EndHeaders: true})
		frames.WriteData(stream, true, []byte(body))
	}
	answer(1, "first")
	answer(1, "Thank you.")
	answer(3, "second")
	c := newHTTP2Conn(script{text: &wire})
	for _, want := range []string{"first", "second"} {
		io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		if got, err := io.ReadAll(c); err != nil || string(got) != "HTTP/1.1 200 OK\r\n\r\n"+want {
			t.Errorf("got %q: %v", got, err)
		}
	}
}

func TestASiteThatTurnsHTTP1AwayGetsTheNextRequestByHTTP2(t *testing.T) {
	for _, status := range []int{0, 302, 403, 421, 426, 503, 505} {
		var requests atomic.Int32
		site, direct, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
			switch requests.Add(1); {
			case r.ProtoMajor == 2:
				io.WriteString(w, "the page")
			case status == 0:
				panic(http.ErrAbortHandler)
			default:
				http.Redirect(w, r, "/elsewhere", status)
			}
		}, "h2", "http/1.1")
		_, proxied, _ := behindProxy(t, "200 OK", site.Listener.Addr().String())
		for url, client := range map[string]*Client{site.URL + "/": direct, "https://public.test/": proxied} {
			var next string
			fallBack(client, url)
			if x, err := client.Do(t.Context(), Request{URL: url}); err == nil {
				next = x.NextTrial
				if x.Close(); x.Protocol() != "http/1.1" || (next != "") == (status == 503) {
					t.Errorf("%d: it came by %s, and the next trial is %q", status, x.Protocol(), next)
				}
			}
			if x, got := contentOf(t, client, Request{URL: url, Trial: next}); got != "the page" || x.Protocol() != "h2" || requests.Swap(0) != 2 {
				t.Errorf("%d at %s: got %q by %s", status, url, got, x.Protocol())
			}
		}
	}
}

// statusAfterTrials asks for a URL as a crawl does, until an answer stands.
func statusAfterTrials(t *testing.T, client *Client, url string) int {
	req := Request{URL: url}
	for range maxTrialFailures + 3 {
		x, err := client.Do(t.Context(), req)
		if err == nil {
			x.Close()
		}
		switch {
		case err == nil && x.NextTrial != "":
			req.Trial = x.NextTrial
		case err != nil || x.Status == 503:
			req.NewConnection = true
		default:
			return x.Status
		}
	}
	return 0
}

func TestNoAnswerCostsASiteThatServesByOnlyOneProtocol(t *testing.T) {
	fromEitherProtocol(t, noAnswerCosts)
}

func fromEitherProtocol(t *testing.T, test func(t *testing.T, begin func(*Client, string))) {
	t.Run("h2", func(t *testing.T) { test(t, func(*Client, string) {}) })
	t.Run("http1", func(t *testing.T) { test(t, fallBack) })
}

func noAnswerCosts(t *testing.T, begin func(*Client, string)) {
	for served, refusals := range map[int][]int{1: {0, 400, 403, 421, 503, 505}, 2: {0, 403, 426, 503, 505}} {
		for _, refusal := range refusals {
			for _, statuses := range [][]int{{403, 200, 200}, {302, 200, 403, 200}, {404, 200, 403, 200, 403, 403, 302, 200}} {
				site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
					status, _ := strconv.Atoi(r.URL.Path[1:])
					if r.ProtoMajor != served {
						status = refusal
					}
					if status == 0 {
						panic(http.ErrAbortHandler)
					}
					http.Redirect(w, r, "/elsewhere", status)
				}, "h2", "http/1.1")
				begin(client, site.URL)
				var got []int
				for _, status := range statuses {
					got = append(got, statusAfterTrials(t, client, site.URL+"/"+strconv.Itoa(status)))
				}
				if !slices.Equal(got, statuses) {
					t.Errorf("HTTP/%d serves %v and the other gives %d: got %v", served, statuses, refusal, got)
				}
			}
		}
	}
}

func TestNoOutageCostsASiteThatServesByOnlyOneProtocol(t *testing.T) {
	fromEitherProtocol(t, noOutageCosts)
}

func noOutageCosts(t *testing.T, begin func(*Client, string)) {
	for served := 1; served <= 2; served++ {
		for _, refusal := range []int{403, 302} {
			for before, longest := range []int32{maxTrialFailures - 1, 3 * maxTrialFailures} {
				for _, failures := range []int32{1, 2, 3, 4, longest} {
					var left atomic.Int32
					site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
						if r.ProtoMajor != served {
							http.Redirect(w, r, "/elsewhere", refusal)
						} else if left.Add(-1) >= 0 {
							w.WriteHeader(http.StatusServiceUnavailable)
						}
					}, "h2", "http/1.1")
					begin(client, site.URL)
					for page := range 4 {
						if page == before {
							left.Store(failures)
						}
						status := 0
						for range 4 {
							if status == 0 {
								status = statusAfterTrials(t, client, site.URL+"/"+strconv.Itoa(page))
							}
						}
						if status != 200 {
							t.Errorf("HTTP/%d serves and the other gives %d, with %d failures at page %d: page %d got %d", served, refusal, failures, before, page, status)
						}
					}
				}
			}
		}
	}
}

func TestAHandshakeThatBreaksOffDoesNotShowThatASiteLacksHTTP2(t *testing.T) {
	site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 {
			w.WriteHeader(http.StatusForbidden)
		}
	}, "h2", "http/1.1")
	fallBack(client, site.URL)
	dial, dials := client.dialer.dial, 0
	client.dialer.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if dials++; dials == 2 && err == nil {
			conn.Close()
		}
		return conn, err
	}
	if status := statusAfterTrials(t, client, site.URL+"/"); status != 200 {
		t.Errorf("got %d", status)
	}
}

func TestARefusalStandsWhereThereIsNoHTTP2AndCostsNoHandshake(t *testing.T) {
	site, client, conns := secureSite(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(403) }, "http/1.1")
	for range 3 {
		if x, _ := contentOf(t, client, Request{URL: site.URL + "/"}); x.NextTrial != "" {
			t.Error("it is to be asked for again")
		}
	}
	if conns.Load() != 1 {
		t.Errorf("the site got %d connections", conns.Load())
	}
}

func TestHTTP2GivesWholeBodiesAsWholeAndCutOnesAsCut(t *testing.T) {
	large := strings.Repeat("0123456789", 300_000)
	site, client, conns := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		w.Header().Set("Trailer", "Sum")
		io.WriteString(w, r.Header.Get("Cookie"))
		w.(http.Flusher).Flush()
		switch r.URL.Path {
		case "/large":
			io.WriteString(w, large)
		case "/cut":
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Sum", "1")
	}, "h2", "http/1.1")
	long := strings.Repeat("~", 40_000)
	for _, c := range []struct {
		path, cookie, want, truncated string
		limit                         int64
		conns                         int32
	}{
		{"/", "a=1", "a=1", "", 0, 1}, {"/", "", "", "", 0, 1}, {"/", long, long, "", 0, 1}, {"/large", "", large, "", 0, 1},
		{"/large", "", "01234", TruncatedLength, 5, 1}, {"/cut", "a=1", "a=1", TruncatedDisconnect, 0, 2},
	} {
		x, got := contentOf(t, client, Request{URL: site.URL + c.path, Cookie: c.cookie, MaxBodyBytes: c.limit, Trial: trial{1, 403, true, 0}.String()})
		if got != c.want || x.Truncated != c.truncated || !strings.HasPrefix(x.Head(), "HTTP/1.1 200 OK\r\n") || conns.Load() != c.conns {
			t.Errorf("%s: got %.20q, truncated by %q, on connection %d, after %q", c.path, got, x.Truncated, conns.Load(), x.Head())
		}
	}
}

func TestHTTP2SendsABodyThatIsLargerThanTheSitesWindow(t *testing.T) {
	site, client, _ := secureSite(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	}, "h2")
	conn, err := client.dialer.connectOnce(t.Context(), line{origin: site.URL, offersHTTP2: true}, client.dialer.secure, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.close()
	body := "\r\n\r\n" + strings.Repeat("x", 3<<20)
	io.WriteString(conn.stream, "POST / HTTP/1.1\r\nHost: a"+body)
	if got, err := io.ReadAll(conn.stream); err != nil || !strings.HasSuffix(string(got), body) {
		t.Errorf("got %d bytes: %v", len(got), err)
	}
}

// A script is a site that says the same whatever it is sent.
type script struct {
	net.Conn
	text io.Reader
}

func (s script) Read(p []byte) (int, error)  { return s.text.Read(p) }
func (s script) Write(p []byte) (int, error) { return len(p), nil }

func FuzzHTTP2EndsWellOnlyIfTheSiteSaysSo(f *testing.F) {
	var sound bytes.Buffer
	frames := http2.NewFramer(&sound, nil)
	frames.WriteSettings()
	frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x88}, EndHeaders: true})
	frames.WritePing(false, [8]byte{})
	frames.WriteData(1, true, []byte("page"))
	for n := range sound.Len() + 1 {
		f.Add(sound.Bytes()[:n])
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		c := newHTTP2Conn(script{text: bytes.NewReader(wire)})
		io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		got, err := io.ReadAll(c)
		if len(got) > 0 && !bytes.HasPrefix(got, []byte("HTTP/1.1 ")) || bytes.HasPrefix(sound.Bytes(), wire) && (err == nil) != (len(wire) == sound.Len()) {
			t.Errorf("got %q: %v", got, err)
		}
	})
}
