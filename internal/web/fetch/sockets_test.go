package fetch_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/web/fetch"
)

func TestLackOfSocketsIsToldFromASitesFault(t *testing.T) {
	for _, c := range []struct {
		address string
		errno   syscall.Errno
		want    bool
	}{
		{"127.0.0.1:80", syscall.EADDRNOTAVAIL, true},
		{"127.0.0.1:80", syscall.EMFILE, true},
		{"127.0.0.1:80", syscall.ECONNREFUSED, false},
		{"[::1]:80", syscall.EADDRNOTAVAIL, false},
	} {
		client, err := fetch.NewClient(fetch.Config{
			ConnectTo: []string{"*.test=" + c.address}, SpoolDir: t.TempDir(),
			Dial: func(_ context.Context, network, address string) (net.Conn, error) {
				site, _ := net.ResolveTCPAddr(network, address)
				return nil, &net.OpError{Op: "dial", Net: network, Addr: site, Err: os.NewSyscallError("connect", c.errno)}
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		_, err = client.Do(t.Context(), fetch.Request{URL: "http://a.test/", UserAgent: "test", Timeout: time.Minute, MaxBodyBytes: 1})
		if client.Close(); fetch.OutOfSockets(err) != c.want {
			t.Errorf("OutOfSockets(%v) is not %v", err, c.want)
		}
	}
}

// A countedConn gives its descriptor back when it is closed.
type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error {
	c.open.Add(-1)
	return c.Conn.Close()
}

func TestIdleConnectionsMakeWayWhenSocketsRunOut(t *testing.T) {
	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	var open atomic.Int32
	client, err := fetch.NewClient(fetch.Config{
		MaxIdle: 100,
		Dial: func(_ context.Context, network, _ string) (net.Conn, error) {
			if open.Load() == 2 {
				return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.EMFILE}
			}
			open.Add(1)
			conn, err := net.Dial(network, site.Listener.Addr().String())
			return countedConn{conn, &open}, err
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for _, url := range []string{"http://giant1.test/", "http://giant2.test/", "http://small.test/"} {
		x, err := client.Do(t.Context(), fetch.Request{URL: url, UserAgent: "test"})
		if err != nil {
			t.Fatalf("%s: %v", url, err)
		}
		x.Close()
	}
}

// A connection that is merely closed goes on sending what the site has not acknowledged.
// Only a reset shows that the system has let go of the request.
func TestARequestThatIsGivenUpIsNotLeftForTheSystemToDeliver(t *testing.T) {
	// The site reads nothing until the fetch has ended, so it cannot take all of this.
	long := strings.Repeat("x", 1<<20)
	for _, how := range []string{"cancelled", "timed out"} {
		conn := fetchOnce(t, how, long, func(net.Conn) {})
		if got, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) || len(got) >= len(long) {
			t.Errorf("%s: the site got %d bytes and then %v, not a reset", how, len(got), err)
		}
	}
}

// A slowCloser stands for a thread that loses its core in the middle of a close.
// As with a socket, readers wake at once, and a second close does not wait for the first.
type slowCloser struct {
	net.Conn
	closing, closed atomic.Bool
}

func (c *slowCloser) Close() error {
	if c.closing.Swap(true) {
		return net.ErrClosed
	}
	defer c.closed.Store(true)
	defer time.Sleep(50 * time.Millisecond)
	return c.Conn.Close()
}

// Whoever has the host next must not find the last request still on its way.
func TestACancelledFetchEndsOnlyOnceItsSocketIsClosed(t *testing.T) {
	ours, sites := net.Pipe()
	socket := &slowCloser{Conn: ours}
	client, err := fetch.NewClient(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return socket, nil }})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_, _ = http.ReadRequest(bufio.NewReader(sites))
	}()
	if _, err := client.Do(ctx, fetch.Request{URL: "http://a.test/", UserAgent: "test"}); !errors.Is(err, context.Canceled) || !socket.closed.Load() {
		t.Errorf("the fetch ended with %v; its socket is closed: %v", err, socket.closed.Load())
	}
}

// A reset that is lost is not sent again, so the site would go on with the request.
func TestASiteThatHasTheRequestIsToldReliablyThatItWasGivenUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells what a site has acknowledged")
	}
	for _, how := range []string{"answered", "cancelled", "timed out"} {
		conn := fetchOnce(t, how, "short", func(conn net.Conn) {
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err != nil {
				t.Fatal(err)
			} else if how == "answered" {
				io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
			}
		})
		// After a reset, even the first write fails.
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("%s: the site saw %v, not a close", how, err)
		} else if _, err := conn.Write([]byte("H")); err != nil {
			t.Errorf("%s: the close was followed by %v", how, err)
		}
	}
}

// fetchOnce returns the site's end of a connection whose fetch has ended, and whose client is closed.
func fetchOnce(t *testing.T, how, userAgent string, meanwhile func(net.Conn)) net.Conn {
	site, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer site.Close()
	client, err := fetch.NewClient(fetch.Config{ConnectTo: []string{"*.test=" + site.Addr().String()}, SpoolDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, request := t.Context(), fetch.Request{URL: "http://a.test/", UserAgent: userAgent, Timeout: time.Second}
	if how == "cancelled" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.Timeout)
		defer cancel()
		request.Timeout = time.Minute
	}
	ended := make(chan error, 1)
	go func() {
		x, err := client.Do(ctx, request)
		if err == nil {
			x.Close()
		}
		ended <- err
	}()
	conn, err := site.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if meanwhile(conn); (<-ended == nil) != (how == "answered") {
		t.Fatalf("%s: the fetch ended otherwise", how)
	}
	return conn
}
