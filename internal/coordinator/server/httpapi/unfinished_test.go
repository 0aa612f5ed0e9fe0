package httpapi

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnAnswerInHTTP10EndsPlainlyOnlyIfItIsWhole(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, secure := range []*tls.Config{nil, certified.TLS} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go Serve(t.Context(), listener, secure, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.WriteString(w, "a part")
			if http.NewResponseController(w).Flush(); r.URL.Path == "/cut" {
				panic(http.ErrAbortHandler)
			}
		}), slog.New(slog.DiscardHandler))
		for _, path := range []string{"/whole", "/cut"} {
			proxy, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			} else if secure != nil {
				proxy = tls.Client(proxy, &tls.Config{InsecureSkipVerify: true})
			}
			io.WriteString(proxy, "GET "+path+" HTTP/1.0\r\n\r\n")
			if _, err := io.ReadAll(proxy); (err == nil) != (path == "/whole") {
				t.Errorf("%s, with TLS %v, ends with %v", path, secure != nil, err)
			}
			proxy.Close()
		}
	}
}
