package fetch

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestOnlyAResponseInSmallPiecesPaysForThem(t *testing.T) {
	const size = 20_000
	for _, protocol := range []string{"h2", "http/1.1"} {
		for _, piece := range []int{1, size} {
			site, client, _ := secureSite(t, func(w http.ResponseWriter, _ *http.Request) {
				for range size / piece {
					io.WriteString(w, strings.Repeat("x", piece))
					w.(http.Flusher).Flush()
				}
			}, protocol)
			var paid time.Duration
			_, content := contentOf(t, client, Request{URL: site.URL + "/", Pay: func(cpu time.Duration) { paid += cpu }})
			if len(content) != size || piece == 1 && paid < size*readCPU/2 || piece == size && paid > 0 {
				t.Errorf("%s, in pieces of %d bytes: it got %d bytes, and paid %v", protocol, piece, len(content), paid)
			}
		}
	}
}

func TestFramesWithoutContentArePaidForAndBounded(t *testing.T) {
	var wire bytes.Buffer
	frames := http2.NewFramer(&wire, nil)
	for range maxIdleFrames / 2 {
		frames.WritePing(false, [8]byte{})
	}
	frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x88}})
	for range 10 * maxIdleFrames {
		frames.WriteContinuation(1, false, nil)
	}
	var paid time.Duration
	c := newHTTP2Conn(script{text: &wire})
	c.source.toll = &toll{pay: func(cpu time.Duration) { paid += cpu }}
	io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	if _, err := io.ReadAll(c); !errors.Is(err, errIdleFrames) || wire.Len() == 0 || paid < maxIdleFrames/2*replyCPU {
		t.Errorf("it left %d bytes, and paid %v: %v", wire.Len(), paid, err)
	}
}

func TestHeadsThatNoRecordHasArePaidForAndBounded(t *testing.T) {
	const status100, status200, acceptCharset = "\x08\x03100", "\x88", "\x8f"
	fields, noFields := strings.Repeat(acceptCharset, 1000), strings.Repeat("\x20", 4000) // That only sets the table's size.
	for name, c := range map[string]struct {
		first, later string
		stream       uint32
	}{
		"of another stream": {status200, status200 + fields, 3}, "interim": {status100, status100 + fields, 1},
		"trailers": {status200, fields, 1}, "without fields": {status200, noFields, 3},
	} {
		var wire bytes.Buffer
		frames := http2.NewFramer(&wire, nil)
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(c.first), EndHeaders: true})
		for range maxIdleFrames / 2 {
			frames.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: []byte(c.later), EndHeaders: true})
		}
		var paid time.Duration
		conn := newHTTP2Conn(script{text: &wire})
		conn.source.toll = &toll{pay: func(cpu time.Duration) { paid += cpu }}
		io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		if _, err := io.ReadAll(conn); !errors.Is(err, errHugeHeader) || wire.Len() == 0 || paid == 0 {
			t.Errorf("%s: it left %d bytes, and paid %v: %v", name, wire.Len(), paid, err)
		}
	}
}
