package fetch

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A lateMeter has room only after a while.
type lateMeter struct{ roomAt time.Time }

func (m lateMeter) Grow(context.Context, int64) error {
	time.Sleep(time.Until(m.roomAt))
	return nil
}

func TestASiteThatHangsUpWhileWeWaitForDiskIsNotBlamed(t *testing.T) {
	for _, framing := range []string{"Content-Length: 16777216", "Connection: close"} {
		for _, held := range []time.Duration{0, 5 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				client := newClient(t, Config{SpoolDir: t.TempDir(), Dial: func(context.Context, string, string) (net.Conn, error) {
					ours, theirs := net.Pipe()
					go func() {
						defer theirs.Close()
						theirs.SetDeadline(time.Now().Add(time.Minute))
						http.ReadRequest(bufio.NewReader(theirs))
						io.WriteString(theirs, "HTTP/1.1 200 OK\r\n"+framing+"\r\n\r\n")
						theirs.Write(make([]byte, 16<<20))
					}()
					return ours, nil
				}})
				x, err := client.Do(t.Context(), Request{URL: "http://site.test/film", Disk: lateMeter{time.Now().Add(held)}})
				if err == nil {
					x.Close()
				}
				if held == 0 && err != nil || held > 0 && !errors.Is(err, ErrSpool) {
					t.Errorf("with %q and a wait of %v: %v", framing, held, err)
				}
			})
		}
	}
}
