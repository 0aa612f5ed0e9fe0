package fetch

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
)

func TestALateSecondAnswerIsTakenForNoLaterPage(t *testing.T) {
	page := func(path, clock string) string { return path + strings.Repeat(" and so on", 4+len(path)) + clock }
	for name, second := range map[string]string{
		"the same":  responseWith(page("/twice", "12:00")),
		"made anew": responseWith(page("/twice", "12:01")),
		"an error":  "HTTP/1.1 500 Oops\r\nContent-Length: 4\r\n\r\nOops",
	} {
		var owed atomic.Pointer[tls.Conn]
		client := secureClient(t, Config{}, presenting(selfSigned(t, x509.Certificate{}, nil)), func(conn *tls.Conn, path string) {
			answer := responseWith(page(path, "12:00"))
			if owed.Load() == conn { // The request's own answer comes only once the client has had its say.
				io.WriteString(conn, second)
				io.Copy(io.Discard, io.LimitReader(conn, 1))
			} else if path == "/twice" {
				owed.Store(conn)
			}
			io.WriteString(conn, answer)
		})
		for _, path := range []string{"/", "/twice", "/news", "/letters"} {
			x, err := client.Do(t.Context(), Request{URL: "https://a.test" + path})
			if errors.Is(err, ErrDropped) {
				x = mustFetch(t, client, Request{URL: "https://a.test" + path, NewConnection: true})
			} else if err != nil {
				t.Fatal(err)
			}
			if got := text(x.Payload()); got != page(path, "12:00") {
				t.Errorf("%s: %s got %q", name, path, got)
			}
			x.Close()
		}
	}
}

func TestASiteThatGivesManyURLsOneAnswerIsAskedOnceForEach(t *testing.T) {
	var requests, conns atomic.Int32
	var last atomic.Pointer[tls.Conn]
	client := secureClient(t, Config{}, presenting(selfSigned(t, x509.Certificate{}, nil)), func(conn *tls.Conn, _ string) {
		if requests.Add(1); last.Swap(conn) != conn {
			conns.Add(1)
		}
		io.WriteString(conn, responseWith("No such page."))
	})
	for i := range 10 {
		mustFetch(t, client, Request{URL: fmt.Sprint("https://a.test/", i)})
	}
	if requests.Load() != 10 || conns.Load() != 2 {
		t.Errorf("%d requests on %d connections", requests.Load(), conns.Load())
	}
}
