package fetch

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

const helloAndGoodbye = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 5\r\n\r\nhello"

// A farSite takes a while to connect to, on simulated time, and has answered one request on a connection that it has closed.
type farSite struct {
	*site
	client  *Client
	series  *Series
	refuses atomic.Bool
	queue   atomic.Int64 // nanoseconds that a dial takes longer
}

const farDial = 100 * time.Millisecond

func newFarSite(t *testing.T) *farSite {
	s := &farSite{site: saying(helloAndGoodbye)}
	s.client = newClient(t, Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if time.Sleep(farDial + time.Duration(s.queue.Load())); s.refuses.Load() {
			return nil, errors.New("connection refused")
		}
		return s.dial(ctx, network, address)
	}})
	s.series = s.client.NewSeries(t.Context())
	mustFetch(t, s.client, Request{URL: "http://a.test/", Series: s.series})
	return s
}

func (s *farSite) wantConnections(t *testing.T, opened, open int32) {
	t.Helper()
	if synctest.Wait(); s.opened.Load() != opened || s.opened.Load()-s.closed.Load() != open {
		t.Errorf("%d connections were opened and %d closed, want %d with %d still open", s.opened.Load(), s.closed.Load(), opened, open)
	}
}

func TestARequestTakesOverTheDialThatWasBegunForIt(t *testing.T) {
	for _, lead := range []time.Duration{farDial / 4, farDial, 3 * farDial} {
		synctest.Test(t, func(t *testing.T) {
			s := newFarSite(t)
			go s.series.Redial().Dial(t.Context(), time.Now().Add(lead))
			time.Sleep(lead)
			if x := mustFetch(t, s.client, Request{URL: "http://a.test/next", Series: s.series}); x.Duration != max(farDial-lead, 0) || x.Doubt != nil {
				t.Errorf("with a lead of %v it took %v", lead, x.Duration)
			}
			s.wantConnections(t, 2, 0)
		})
	}
}

func TestASpareThatNoRequestTakesIsClosedAndNotReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFarSite(t)
		due := time.Now().Add(time.Second)
		if s.series.Redial().Dial(t.Context(), due); time.Since(due) != spareLife {
			t.Errorf("it waited for %v", time.Since(due))
		}
		s.series.Redial().Dial(t.Context(), time.Now().Add(time.Second))
		s.wantConnections(t, 2, 0)
	})
}

func TestASpareServesNoRequestThatNeedsAnotherConnection(t *testing.T) {
	for _, next := range []Request{
		{URL: "http://a.test/", NewConnection: true},
		{URL: "http://a.test/", Script: crawl.Details("").With(crawl.Method, "POST")},
		{URL: "http://a.test:81/"},
		{URL: "http://a.test/", Secret: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newFarSite(t)
			go s.series.Redial().Dial(t.Context(), time.Now().Add(time.Second))
			time.Sleep(time.Second)
			mustFetch(t, s.client, next)
			s.wantConnections(t, 3, 0)
		})
	}
}

func TestARefusedSpareIsItsRequestsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFarSite(t)
		s.refuses.Store(true)
		go s.series.Redial().Dial(t.Context(), time.Now().Add(time.Second))
		time.Sleep(time.Second)
		s.refuses.Store(false)
		if _, err := s.client.Do(t.Context(), Request{URL: "http://a.test/"}); CauseOf(err) != NoAnswer {
			t.Errorf("the request got %v", err)
		}
	})
}

func TestASpareIdlesOnlyBrieflyHoweverLongTheServerKeptTheLastOneWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFarSite(t)
		s.queue.Store(int64(time.Second))
		mustFetch(t, s.client, Request{URL: "http://a.test/", Series: s.series})
		s.queue.Store(0)
		go s.series.Redial().Dial(t.Context(), time.Now().Add(5*time.Second))
		time.Sleep(5*time.Second - leadMargin - 1)
		s.wantConnections(t, 2, 0)
		time.Sleep(time.Nanosecond)
		s.wantConnections(t, 3, 1)
	})
}

// A doorway lets a test play the site's end of each real connection.
type doorway struct {
	t        *testing.T
	client   *Client
	series   *Series
	listener net.Listener
	dials    atomic.Int32
}

func newDoorway(t *testing.T) *doorway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	d := &doorway{t: t, listener: listener}
	d.client = newClient(t, Config{Dial: func(context.Context, string, string) (net.Conn, error) {
		d.dials.Add(1)
		return net.Dial("tcp", listener.Addr().String())
	}})
	d.series = d.client.NewSeries(t.Context())
	return d
}

// redial dials as soon as it may, for a request that is never late.
func (d *doorway) redial() {
	r := d.series.Redial()
	r.took = time.Hour
	r.Dial(d.t.Context(), time.Now().Add(time.Hour))
}

// idleSpare returns the site's end of a spare that waits for its request, once that has been sent some last words.
func (d *doorway) idleSpare(lastWords string) net.Conn {
	old := d.fetch(nil)
	go d.redial()
	old.Close()
	spare := d.accept()
	io.WriteString(spare, lastWords)
	spare.(*net.TCPConn).CloseWrite()
	awaitDelivery(d.t, spare)
	return spare
}

func (d *doorway) accept() net.Conn {
	conn, err := d.listener.Accept()
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { conn.Close() })
	return conn
}

// fetch has a request answered on conn, or on the next connection if that is nil. It returns the connection.
func (d *doorway) fetch(conn net.Conn) net.Conn {
	d.t.Helper()
	failure := make(chan error)
	go func() {
		x, err := d.client.Do(d.t.Context(), Request{URL: "http://a.test/", Series: d.series})
		if err == nil {
			if x.Close(); x.Status != http.StatusOK {
				err = errors.New(x.Head())
			}
		}
		if err != nil {
			d.listener.Close()
		}
		failure <- err
	}()
	if conn == nil {
		conn = d.accept()
	}
	conn.Read(make([]byte, 1<<10))
	io.WriteString(conn, hello)
	if err := <-failure; err != nil {
		d.t.Fatal(err)
	}
	return conn
}

func TestASpareIsDialledOnlyOnceTheSiteHasHungUpOnTheLastConnection(t *testing.T) {
	for _, requests := range []int{1, 2} { // The first leaves its connection idle, and the second has it checked.
		d := newDoorway(t)
		var old net.Conn
		for range requests {
			old = d.fetch(old)
		}
		d.series.Settle()
		go d.redial()
		io.Copy(io.Discard, old)
		for range 1000 { // A hasty dial could begin meanwhile.
			runtime.Gosched()
		}
		if d.dials.Load() != 1 {
			t.Errorf("after %d requests the site has two connections at once", requests)
		}
		old.Close()
		if d.fetch(d.accept()); d.dials.Load() != 2 {
			t.Errorf("after %d requests it has dialled %d times", requests, d.dials.Load())
		}
	}
}

func TestASiteThatClosesASpareCostsNoFailure(t *testing.T) {
	for _, farewell := range []string{"", "HTTP/1.1 408 Request Timeout\r\n\r\n", "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"} {
		d := newDoorway(t)
		spare := d.idleSpare(farewell)
		d.fetch(nil)
		if got, _ := io.ReadAll(spare); len(got) > 0 {
			t.Errorf("after %q the closed connection got %q", farewell, got)
		}
	}
}

func TestARefusalThatCameOnASpareIsItsRequestsAnswer(t *testing.T) {
	d := newDoorway(t)
	d.idleSpare("HTTP/1.1 503 Busy\r\nRetry-After: 15\r\nContent-Length: 0\r\n\r\n")
	d.listener.Close()
	if x := mustFetch(t, d.client, Request{URL: "http://a.test/"}); x.RetryAfter() != 15*time.Second {
		t.Errorf("the request got %q", x.Head())
	}
}

// awaitDelivery returns once the other end has all that was sent.
func awaitDelivery(t *testing.T, socket net.Conn) {
	if !countsUnacknowledged {
		t.Skip("this system does not tell")
	}
	raw, _ := socket.(*net.TCPConn).SyscallConn()
	for c := (&conn{raw: raw}); c.hasUnacknowledged(); {
		time.Sleep(time.Millisecond)
	}
}
