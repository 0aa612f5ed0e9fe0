package pipeline

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

func TestABodyThatBreaksOffIsNoAnswer(t *testing.T) {
	const (
		badChunk = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\ne\r\nUser-agent: *\n\r\n<h1>Error</h1>"
		stalled  = "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\nUser-agent: *\n"
	)
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = io.WriteString(w, "User-agent: *\nDisallow: /private\n")
	_ = w.Close()
	untilClose := "HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + zipped.String()
	for name, c := range map[string]struct {
		path, response string
		saved          bool
	}{
		"a page with a bad chunk":         {"/", badChunk, false},
		"robots.txt with a bad chunk":     {"/robots.txt", badChunk, false},
		"a page at the crawl's limit":     {"/", stalled, true},
		"robots.txt at the crawl's limit": {"/robots.txt", stalled, false},
		"a 404 for it that stalls":        {"/robots.txt", strings.Replace(stalled, "200", "404", 1), true},
		"a 503 for it that stalls":        {"/robots.txt", strings.Replace(stalled, "200", "503", 1), false},
		"robots.txt in gzip":              {"/robots.txt", untilClose, true},
		"robots.txt in half of that":      {"/robots.txt", untilClose[:len(untilClose)-25], false},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
				r.verbatim = c.response
				p := r.crawl("c", func(spec *crawl.Spec, _ *Options) { spec.Limits.FetchTimeoutMS = new(time.Second.Milliseconds()) })
				p.visit(t.Context(), 0, c.path)
				if pages, ends := p.finish(); (len(pages) == 1) != c.saved || (ends[0].Failure == nil) != c.saved {
					t.Errorf("%d pages, and the end %v", len(pages), ends[0])
				}
			})
		})
	}
}

func TestACrawlsConditionsDoNotHideRobotsRules(t *testing.T) {
	site := func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Authorization") == "":
			w.WriteHeader(http.StatusUnauthorized)
		case r.Header.Get("If-Modified-Since") != "":
			w.WriteHeader(http.StatusNotModified)
		default:
			_, _ = io.WriteString(w, "User-agent: *\nDisallow: /private\n")
		}
	}
	withRig(t, ample(t), site, func(t *testing.T, r *rig) {
		p := r.crawl("c", func(spec *crawl.Spec, _ *Options) {
			spec.Headers = crawl.Headers{"Authorization": "Bearer a", "if-modified-since": "Fri, 01 Jan 2100 00:00:00 GMT"}
		})
		p.terms.Trust = crawl.NewTrust(crawl.ScopeRules{}, []string{"http://a.test/"})
		p.Start(t.Context(), &wire.Visit{Tasks: []*wire.Task{{Url: "http://a.test/robots.txt", Robots: true}}}, p.terms)
		if pages, _ := p.finish(); !strings.Contains(string(pages[0].Result.RobotsRules), "/private") {
			t.Errorf("the result is %v", pages[0].Result)
		}
	})
}

func TestAFailureDoesNotNameTheOperatorsAddresses(t *testing.T) {
	worker, site := &net.TCPAddr{IP: net.IPv4(10, 1, 2, 3), Port: 4}, &net.TCPAddr{IP: net.IPv4(8, 8, 8, 8), Port: 80}
	for want, err := range map[string]error{
		"read tcp 8.8.8.8:80: reset": &net.OpError{Op: "read", Net: "tcp", Source: worker, Addr: site, Err: errors.New("reset")},
		"lookup a.test: i/o timeout": &net.DNSError{Name: "a.test", Server: "10.0.0.2:53", Err: "read udp 10.1.2.3:4->10.0.0.2:53: i/o timeout"},
	} {
		if got := new(Pipeline).noResponse(&wire.Task{}, fmt.Errorf("failed: %w", err)).Error; got != "failed: "+want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// A few bytes of brotli can ask for a window of 16 MiB.
func TestARobotsFileThatMayNeedMuchMemoryWaitsForIt(t *testing.T) {
	cfg := ample(t)
	cfg.WorkerBytes = memoryPerWorkspace
	withRig(t, cfg, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Encoding", "br") }, func(t *testing.T, r *rig) {
		other := r.workspaces[heavy].Seat(new(bulkhead.Queue))
		other.Take()
		p := r.crawl("c")
		p.visit(t.Context(), 0, "/robots.txt")
		if time.Sleep(time.Second); p.Idle() {
			t.Error("it was read beside a heavy page")
		}
		other.Leave()
		if pages, _ := p.finish(); len(pages) != 1 {
			t.Errorf("%d pages", len(pages))
		}
	})
}
