package fetch

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// A stammerer answers each request with its path. After /twice it is one answer behind on that connection.
type stammerer struct {
	second, farewell string
	forgets          bool // what it owes at the end
	requests, conns  atomic.Int32
}

func (s *stammerer) serve(conn net.Conn) {
	defer conn.Close()
	s.conns.Add(1)
	owed := ""
	for in := bufio.NewReader(conn); ; {
		r, err := http.ReadRequest(in)
		if err != nil {
			if !s.forgets {
				io.WriteString(conn, owed+s.farewell)
			}
			return
		}
		s.requests.Add(1)
		answer := responseWith(r.URL.Path)
		if owed != "" {
			answer, owed = owed, answer
		} else if r.URL.Path == "/twice" {
			owed = s.second
		}
		if r.URL.Path != "/hangs" {
			io.WriteString(conn, answer)
		}
	}
}

// start returns a client, and a series whose doubts never lapse.
func (s *stammerer) start(t *testing.T, scheme string) (*Client, *Series) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	if scheme == "https" {
		listener = tls.NewListener(listener, presenting(selfSigned(t, x509.Certificate{}, nil)))
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.serve(conn)
		}
	}()
	client := newClient(t, Config{ConnectTo: []string{"*=" + listener.Addr().String()}})
	series := client.NewSeries(t.Context())
	series.patience = time.Hour
	return client, series
}

func stands(x *Exchange) bool {
	if x.Doubt == nil {
		return true
	}
	verdict := make(chan bool, 1)
	x.Doubt.Then(func(stands bool) { verdict <- stands })
	return <-verdict
}

func TestALateSecondAnswerIsTakenForNoLaterPage(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		for _, second := range []string{responseWith("/twice"), responseWith("Thank you."), "HTTP/1.1 302 Found\r\nLocation: /\r\nContent-Length: 0\r\n\r\n",
			"HTTP/1.1 500 Oops\r\nConnection: close\r\nContent-Length: 4\r\n\r\nOops"} {
			for _, paths := range [][]string{{"/twice", "/news"}, {"/", "/twice", "/news", "/letters", "/sport"}} {
				client, series := (&stammerer{second: second}).start(t, scheme)
				got := map[string]*Exchange{}
				for _, path := range paths {
					got[path] = mustFetch(t, client, Request{URL: scheme + "://a.test" + path, Series: series})
				}
				series.Settle()
				for path, x := range got {
					if body := text(x.Payload()); stands(x) && body != path {
						t.Errorf("%s, after %q: %s got %q", scheme, second, path, body)
					}
				}
				for range 2 {
					if x := mustFetch(t, client, Request{URL: scheme + "://a.test/twice", Series: series}); x.Doubt != nil {
						t.Errorf("%s, after %q: the site is still asked on kept connections", scheme, second)
					}
				}
			}
		}
	}
}

func TestASecondAnswerIsNoticedAlthoughTheSiteHangsUpWithoutItsLast(t *testing.T) {
	client, series := (&stammerer{second: responseWith("Thank you."), forgets: true}).start(t, "http")
	mustFetch(t, client, Request{URL: "http://a.test/twice", Series: series})
	x := mustFetch(t, client, Request{URL: "http://a.test/news", Series: series})
	var breach error
	if series.Settle(); stands(x) {
		breach = fmt.Errorf("/news got %q", text(x.Payload()))
	}
	knownbug.Shows(t, "510", breach)
}

func TestASecondAnswerIsNoticedAlthoughTheSiteThenStalls(t *testing.T) {
	client, series := (&stammerer{second: responseWith("Thank you.")}).start(t, "http")
	mustFetch(t, client, Request{URL: "http://a.test/twice", Series: series})
	x := mustFetch(t, client, Request{URL: "http://a.test/news", Series: series})
	series.patience = doubtTime
	go client.Do(t.Context(), Request{URL: "http://a.test/hangs", Series: series, Timeout: time.Hour})
	var breach error
	if stands(x) {
		breach = fmt.Errorf("/news got %q", text(x.Payload()))
	}
	knownbug.Shows(t, "510", breach)
}

func TestASoundSiteIsAskedOnceForEachURLOnOneConnection(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		for _, farewell := range []string{"", "\r\n", "HTTP/1.1 408 Request Timeout\r\n\r\n"} {
			site := &stammerer{farewell: farewell}
			client, series := site.start(t, scheme)
			var got []*Exchange
			for i := range 10 {
				got = append(got, mustFetch(t, client, Request{URL: fmt.Sprint(scheme, "://a.test/", i), Series: series}))
			}
			series.Settle()
			for _, x := range got {
				if !stands(x) {
					t.Errorf("%s does not stand before %q", x.URL, farewell)
				}
			}
			if site.requests.Load() != 10 || site.conns.Load() != 1 {
				t.Errorf("%d requests on %d connections", site.requests.Load(), site.conns.Load())
			}
		}
	}
}

func TestAResponseDoesNotWaitForALaterOneThatHangs(t *testing.T) {
	client, series := new(stammerer).start(t, "http")
	series.patience = doubtTime
	mustFetch(t, client, Request{URL: "http://a.test/", Series: series})
	x := mustFetch(t, client, Request{URL: "http://a.test/news", Series: series})
	go client.Do(t.Context(), Request{URL: "http://a.test/hangs", Series: series, Timeout: time.Hour})
	if !stands(x) {
		t.Error("it does not stand")
	}
}

func TestTheAnswerToAPostIsNeverInDoubt(t *testing.T) {
	client, series := (&stammerer{second: responseWith("Thank you.")}).start(t, "http")
	for _, path := range []string{"/", "/twice"} {
		mustFetch(t, client, Request{URL: "http://a.test" + path, Series: series})
	}
	x := mustFetch(t, client, Request{URL: "http://a.test/order", Series: series, Script: crawl.Details("").With(crawl.Method, "POST")})
	if body := text(x.Payload()); x.Doubt != nil || body != "/order" {
		t.Errorf("got %q, in doubt: %v", body, x.Doubt != nil)
	}
}

func TestRequestsThatAreAloneShareNoConnection(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		site := &stammerer{second: responseWith("Thank you."), forgets: true}
		client, series := site.start(t, scheme)
		for _, path := range []string{"/twice", "/news", "/sport"} {
			x := mustFetch(t, client, Request{URL: scheme + "://a.test" + path, Series: series, Alone: true})
			if got := text(x.Payload()); got != path || x.Doubt != nil || !strings.Contains(string(x.Request), "Connection: close") {
				t.Errorf("%s got %q for %q", path, got, x.Request)
			}
		}
		if got := site.conns.Load(); got != 3 {
			t.Errorf("%s: %d connections", scheme, got)
		}
	}
}
