package httpapi_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"

	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
)

// A caller is one connection to a server on a simulated clock.
type caller struct {
	net.Conn
	replies *bufio.Reader
}

// servePipes returns the way to connect to a server.
func servePipes(t *testing.T, s *server.Server) (dial func() caller) {
	listener := make(pipes)
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() {
		stop()
		time.Sleep(time.Millisecond) // for the turn of a connection that it has just accepted
	})
	go httpapi.Serve(ctx, listener, nil, s.Handler(prometheus.NewRegistry()), slog.New(slog.DiscardHandler))
	return func() caller {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { ours.Close() })
		listener <- theirs
		return caller{ours, bufio.NewReader(ours)}
	}
}

// status sends a request, and returns 0 if the connection breaks.
func (c caller) status(request string) int {
	go io.WriteString(c, request)
	reply, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		return 0
	}
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode
}

func TestSilentStrangersCrowdOutNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const call = "GET /metrics HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer secret\r\n\r\n"
		dial := servePipes(t, server.New(server.Config{Secret: "secret"}))
		known, first := dial(), dial()
		known.status(call)
		for range 3 * httpapi.MaxStrangers { // with the room that they may borrow
			dial()
		}
		if before, after := known.status(call), dial().status(call); before != 200 || after != 200 {
			t.Errorf("a caller from before the flood gets %d, and a new one %d", before, after)
		}
		if first.status(call) != 0 {
			t.Error("the oldest stranger still has its connection")
		}
	})
}

// A tenant may have so many calls waiting, and all their connections can arrive before the first has shown its token.
func TestABurstOfCallersIsNotTakenForAFlood(t *testing.T) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, server.New(server.Config{Secret: "secret"}))
		first := dial()
		for range min(httpapi.MaxWaiting+100, files.Cur/4) {
			dial()
		}
		if status := first.status("GET /metrics HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer secret\r\n\r\n"); status != 200 {
			t.Errorf("the first of them gets %d", status)
		}
	})
}

func TestHeadOfManyFieldsIsRefusedAsItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, server.New(server.Config{}))
		head := func(fields int) string {
			var text strings.Builder
			for i := range fields {
				fmt.Fprintf(&text, "%x:\n", i)
			}
			return "POST /v1/crawls HTTP/1.1\r\nHost: a\r\n" + text.String()
		}
		if status := dial().status(head(3000)); status != 400 { // a head that is awaited gets no answer
			t.Errorf("a head that goes on and on gets %d", status)
		}
		if status := dial().status(head(300) + "Content-Length: 9\r\n\r\n"); status != 431 {
			t.Errorf("a head of 300 fields gets %d", status)
		}
		for c, i := dial(), 0; i < 3; i++ {
			if status := c.status(head(100) + "Content-Length: 9000\r\n\r\n" + strings.Repeat("\n", 9000)); status != 401 {
				t.Errorf("call %d with 100 fields, and a body of many lines, gets %d", i, status)
			}
		}
	})
}

func TestHeadThatIsTooLongGetsAProblemLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, server.New(server.Config{}))
		request := func(bytes int) string {
			return "GET /v1/crawls?a=" + strings.Repeat("a", bytes) + " HTTP/1.1\r\nHost: a\r\n\r\n"
		}
		for _, bytes := range []int{2 * httpapi.MaxHeadBytes, 50_000} {
			c := dial()
			for range 2 {
				if status := c.status(request(httpapi.MaxHeadBytes - 100)); status != 401 {
					t.Errorf("a head that just fits gets %d", status)
				}
			}
			go io.WriteString(c, request(bytes))
			reply, err := http.ReadResponse(c.replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			body, err := io.ReadAll(reply.Body)
			if err != nil || reply.StatusCode != 431 || reply.Header.Get("Content-Type") != httpapi.ProblemType || !json.Valid(body) {
				t.Errorf("a head of %d bytes gets %s as %s: %s, %v", bytes, reply.Status, reply.Header.Get("Content-Type"), body, err)
			}
		}
		time.Sleep(time.Second) // net/http lingers, so that the client can read its refusal
	})
}

func TestHeadThatIsSentAheadIsCountedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := servePipes(t, server.New(server.Config{}))(), time.Now()
		c.status("GET /a HTTP/1.1\r\nHost: a\r\n\r\nGET / HTTP/1.1\r\n" + strings.Repeat("a:\n", 1300))
		if status := c.status(""); status != 400 || time.Since(began) > 0 {
			t.Errorf("1,300 fields behind another call get %d after %v", status, time.Since(began))
		}
	})
}

func TestStrangersCallsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stranger, began := servePipes(t, server.New(server.Config{}))(), time.Now()
		for range httpapi.WriteBurst() + 1000 {
			if status := stranger.status("POST /v1/crawls HTTP/1.1\r\nHost: a\r\n\r\n"); status != 401 {
				t.Fatalf("a stranger gets %d", status)
			}
		}
		if took := time.Since(began); took < time.Second {
			t.Errorf("a stranger made in %v the calls that take a tenant 2 s", took)
		}
	})
}

// All come from one address here, as they do behind a proxy.
func TestFloodOfStrangersGetsFewBytesAndDelaysNoUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, head = 200, " HTTP/1.1\r\nHost: a\r\n"
		dial := servePipes(t, server.New(server.Config{Secret: "secret"}))
		statuses := make(chan int, flood)
		for range flood {
			go func() {
				c := dial()
				c.status("GET /debug/pprof/" + head + "Authorization: Bearer secret\r\n\r\n") // A token vouches for one call only.
				statuses <- c.status("GET /openapi.json" + head + "\r\n")
			}()
			synctest.Wait()
		}
		began := time.Now()
		if status := dial().status("GET /metrics" + head + "Authorization: Bearer secret\r\n\r\n"); status != 200 || time.Since(began) > 0 {
			t.Errorf("a user gets %d after %v", status, time.Since(began))
		}
		count := map[int]int{}
		for range flood {
			count[<-statuses]++
		}
		if count[200] > flood/4 || count[200]+count[429] != flood {
			t.Errorf("the flood's answers are %v", count)
		}
		if status := dial().status("GET /static/api.js" + head + "Range: bytes=0-0,0-0\r\n\r\n"); status != 200 {
			t.Errorf("a stranger who asks for ranges afterwards gets %d", status)
		}
	})
}

func TestStrangersConnectionsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, began := servePipes(t, server.New(server.Config{})), time.Now()
		connections := httpapi.WriteBurst() + 1000
		for range connections {
			dial().Close()
		}
		if time.Since(began) == 0 {
			t.Errorf("a stranger made %d connections without waiting", connections)
		}
	})
}

// nginx asks for the close, and takes a write that fails for the coordinator's death.
func TestAClientThatIsStillSendingHasTimeToReadItsRefusal(t *testing.T) {
	for _, version := range []string{"1.0", "1.1"} {
		synctest.Test(t, func(t *testing.T) {
			c, broken := servePipes(t, server.New(server.Config{}))(), make(chan time.Time)
			go func() {
				fmt.Fprintf(c, "POST /v1/imports HTTP/%s\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", version, 1<<30, make([]byte, 4*httpapi.LingerBytes))
				broken <- time.Now()
			}()
			reply, err := http.ReadResponse(c.replies, nil)
			if err != nil || reply.StatusCode != 401 {
				t.Fatal(reply, err)
			}
			answered := time.Now()
			if waited := (<-broken).Sub(answered); waited != httpapi.LingerTime {
				t.Errorf("in HTTP/%s, the sending broke %v after the answer", version, waited)
			}
		})
	}
}

func TestALargeBodyWaitsForRoomBeforeItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		go l.Run(t.Context(), ledgertest.NewCluster().Client(0))
		token, err := l.CreateTenant(t.Context(), "hoarder", nil)
		if err != nil {
			t.Fatal(err)
		}
		handler := server.New(server.Config{Ledger: l}).Handler(prometheus.NewRegistry())
		for range httpapi.SpareBodies + 1 {
			if _, err := handler.(*httpapi.Router).RoomForBody(t.Context(), "hoarder"); err != nil {
				t.Fatal(err)
			}
		}
		for size, want := range map[int]int{httpapi.SmallBodyBytes - 2: 422, httpapi.SmallBodyBytes: 429} {
			r, w := httptest.NewRequest(http.MethodPost, "/v1/crawls", strings.NewReader(strings.Repeat(" ", size)+"{}")), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+token)
			if handler.ServeHTTP(w, r); w.Code != want {
				t.Errorf("a body of %d bytes gets %d", size+2, w.Code)
			}
		}
	})
}
