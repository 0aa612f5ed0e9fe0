package fetch

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatIsLiveIsSampledAndSlowFilesComeWhole(t *testing.T) {
	const (
		ok      = "HTTP/1.1 200 OK\r\nContent-Type: "
		chunked = "\r\nTransfer-Encoding: chunked"
		endless = 10_000
	)
	for name, c := range map[string]struct {
		head               string
		perSecond, seconds int
		live               bool
		took               int
	}{
		"a station":                     {ok + "audio/mpeg\r\nicy-name: Valley", 24_000, endless, true, 20},
		"an old Shoutcast station":      {"ICY 200 OK\r\ncontent-type:audio/mpeg", 4_000, endless, true, 20},
		"a station with a token length": {ok + "audio/aacp\r\nIce-Audio-Info: x\r\nContent-Length: 1073741824", 24_000, endless, true, 20},
		"a nameless one with a length":  {ok + "audio/mpeg\r\nContent-Length: 2147483647", 24_000, endless, true, 100},
		"a camera":                      {ok + "multipart/x-mixed-replace;boundary=a", 50_000, endless, true, 20},
		"a camera that floods":          {ok + "multipart/x-mixed-replace", 20 << 20, endless, true, 1},
		"events":                        {ok + "text/event-stream" + chunked, 10, endless, true, 20},
		"events that never come":        {ok + "text/event-stream", 0, 30, true, 20},
		"television":                    {ok + "video/mp2t\r\nCache-Control: no-store" + chunked, 20_000, endless, true, 60},
		"a thin station without a name": {ok + "application/ogg", 4_000, endless, true, 100},
		"a station without a name":      {ok + "audio/mpeg", 24_000, endless, true, 100},
		"a chat":                        {ok + "text/html" + chunked, 100, endless, true, 60},
		"a compressed log":              {ok + "text/plain\r\nContent-Encoding: gzip\r\n\r\n\x1f\x8b\x08", 20_000, endless, true, 100},
		"a log":                         {ok + "application/x-ndjson" + chunked, 20_000, endless, true, 100},

		"a recording":                  {ok + "audio/mpeg\r\nicy-name: Valley\r\nContent-Length: 3000000", 20_000, 150, false, 149},
		"a recording without a length": {ok + "audio/mpeg", 20_000, 75, false, 75},
		"a very slow scan":             {ok + "image/tiff\r\nContent-Length: 1200000", 2_000, 600, false, 599},
		"a very slow table":            {ok + "text/csv" + chunked, 2_000, 90, false, 90},
		"a film behind a proxy":        {ok + "video/mp4\r\nETag: \"a\"" + chunked, 20_000, 150, false, 150},
		"a download":                   {ok + "audio/mpeg\r\nPragma: no-cache\r\nContent-Disposition: attachment", 20_000, 150, false, 150},
		"an archive without its type":  {ok + "application/octet-stream\r\n\r\nPK\x03\x04", 20_000, 150, false, 150},
		"an archive that is made late": {ok + "application/zip" + chunked, 20_000, 150, false, 150},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				piece, end := strings.Repeat("x", c.perSecond), ""
				if strings.HasSuffix(c.head, chunked) {
					piece, end = fmt.Sprintf("%x\r\n%s\r\n", len(piece), piece), "0\r\n\r\n"
				}
				left := make(chan struct{})
				s := &site{answer: func(conn net.Conn) {
					defer close(left)
					defer conn.Close()
					_, err := io.WriteString(conn, c.head+"\r\n\r\n")
					for i := 0; i < c.seconds && err == nil; i++ {
						_, err = io.WriteString(conn, piece)
						time.Sleep(time.Second)
					}
					io.WriteString(conn, end)
				}}
				x := mustFetch(t, newClient(t, Config{Dial: s.dial}), Request{URL: "http://a.test/", SampleLive: true, MaxBodyBytes: 1 << 30})
				if x.Status != 200 || x.Live != c.live || (x.Truncated != "") != c.live || x.Duration != time.Duration(c.took)*time.Second {
					t.Errorf("status %d, live: %t, truncated: %q, after %v", x.Status, x.Live, x.Truncated, x.Duration)
				}
				<-left
			})
		})
	}
}

func TestAPageThatStallsIsNotLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := saying("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<p>")
		if x := mustFetch(t, newClient(t, Config{Dial: s.dial}), Request{URL: "http://a.test/", SampleLive: true}); x.Live || x.Truncated != TruncatedTime {
			t.Errorf("live: %t, truncated: %q", x.Live, x.Truncated)
		}
	})
}
