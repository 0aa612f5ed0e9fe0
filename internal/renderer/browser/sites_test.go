package browser

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/lab/sites"
)

// A realSite is the archive of a crawl of the lab's sites, in which only renders find anything.
type realSite struct {
	web   *sites.Web
	saved sync.Map
}

func (s *realSite) save(url string) {
	if _, ok := s.saved.Load(url); ok {
		return
	}
	var wire bytes.Buffer
	answer := httptest.NewRecorder()
	s.web.ServeHTTP(answer, httptest.NewRequest("GET", url, nil))
	answer.Result().Write(&wire)
	s.saved.Store(url, wire.Bytes())
}

func (s *realSite) wait(w Wait) error {
	for _, miss := range w.Missed {
		s.save(miss.URL)
	}
	return nil
}

func (s *realSite) Open(_ context.Context, url string) (io.ReadCloser, error) {
	if wire, ok := s.saved.Load(url); ok {
		return io.NopCloser(bytes.NewReader(wire.([]byte))), nil
	}
	return nil, ErrMissing
}

// BenchmarkSites renders each page of the lab's sites until it converges, and compares what that
// found with what a browser that is online asks for.
//
//	FAIRSHARE_SITES=$(scripts/sites.sh) go test ./internal/renderer/browser -run xxx -bench Sites -benchtime 1x
func BenchmarkSites(b *testing.B) {
	web, err := sites.Open(os.Getenv("FAIRSHARE_SITES"))
	if err != nil {
		b.Skip(err)
	}
	defer web.Close()
	browser := start(b, Config{})
	for _, site := range web.Sites {
		b.Run(site.Name, func(b *testing.B) {
			reading, err := web.Read(b.Context(), site)
			if err != nil {
				b.Fatal(err)
			}
			renderAll(b, browser, site, &realSite{web: web}, reading.URLs())
		})
	}
}

func renderAll(b *testing.B, browser *Browser, site sites.Site, archive *realSite, wanted []string) {
	var cpu, wall time.Duration
	var renders, mostRounds float64
	for _, page := range site.Pages {
		var earlier []string
		for round, again := 1, true; again && round <= maxLoads; round++ {
			began := time.Now()
			result, err := browser.Render(b.Context(), Page{URL: page.URL, Captured: captured, Earlier: earlier, Wait: archive.wait, Takes: takesAll}, archive)
			if err != nil {
				b.Error(page.URL, err)
			}
			cpu, wall, renders, mostRounds = cpu+result.CPU, wall+time.Since(began), renders+1, max(mostRounds, float64(round))
			earlier = result.Earlier
			again = slices.ContainsFunc(result.Missed, func(m Miss) bool { return m.Again })
			for _, miss := range result.Missed {
				archive.save(miss.URL)
			}
			for _, link := range result.Links {
				if link.Hop == crawl.HopEmbed {
					archive.save(link.URL)
				}
			}
		}
	}
	lacking := slices.DeleteFunc(slices.Clone(wanted), func(url string) bool { _, ok := archive.saved.Load(url); return ok })
	if len(lacking) > 0 {
		b.Log("lacking:", lacking)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100-100*float64(len(lacking))/float64(len(wanted)), "%complete")
	b.ReportMetric(renders/float64(len(site.Pages)), "renders/page")
	b.ReportMetric(mostRounds, "most-rounds")
	b.ReportMetric(cpu.Seconds()/renders, "CPU-s/render")
	b.ReportMetric(wall.Seconds()/renders, "s/render")
}
