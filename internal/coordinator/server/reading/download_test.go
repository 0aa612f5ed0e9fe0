package reading

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
)

// breaking yields its bytes, and then an error.
type breaking struct {
	*bytes.Reader
	err error
}

func (b breaking) Read(p []byte) (int, error) {
	if b.Len() == 0 {
		return 0, b.err
	}
	return b.Reader.Read(p)
}

func TestBrokenDownloadEndsInAProblemOrATransportError(t *testing.T) {
	const size = 200_000
	log := slog.New(slog.DiscardHandler)
	s := New(Config{Log: log, Problems: httpapi.Problems{Log: log}})
	for _, http2 := range []bool{false, true} {
		for _, cause := range []error{errors.New("the store has gone"), io.EOF} {
			for _, readable := range []int{0, 10, size - 1, size} {
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					w.Header().Set("Content-Type", warcType)
					s.serveGrowing(w, r, breaking{bytes.NewReader(make([]byte, readable)), cause}, size)
				}))
				server.EnableHTTP2 = http2
				server.StartTLS()
				resp, err := server.Client().Get(server.URL)
				if err == nil {
					_, err = io.Copy(io.Discard, resp.Body)
					resp.Body.Close()
				}
				server.Close()
				if readable < heldBytes {
					if err != nil || resp.StatusCode != http.StatusServiceUnavailable || resp.Header.Get("ETag") != "" {
						t.Errorf("HTTP/2 %t, %q after %d bytes: want a problem, got %v, %v", http2, cause, readable, resp, err)
					}
				} else if whole := readable == size; whole != (err == nil) {
					t.Errorf("HTTP/2 %t, %q after %d of %d bytes: the client got the error %v", http2, cause, readable, size, err)
				}
			}
		}
	}
}
