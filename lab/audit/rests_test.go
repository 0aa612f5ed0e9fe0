package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

var byDefault = workload.Terms{Delay: time.Second, EmbedDelay: workload.Setting{Given: true, Value: 30}}

// play logs a script of requests to one site. A number is a rest in milliseconds, and a letter a request: a page, which
// takes 100 ms, a file (20 ms), a slow file (500 ms), an instant one, a refused one, or one that is given up. A digit after it names the crawl.
func play(script string, terms ...workload.Terms) *Report {
	m := newModel(10, time.Hour)
	for n, t := range terms {
		m.submit(workload.Crawl{Site: web.Site{Name: "news", Pages: 99, LatencyMS: 100, RealWeight: 1}, Terms: t, Tenant: n, IgnoreRobots: true, Background: true})
	}
	now := time.Second
	for i, word := range strings.Fields(script) {
		if rest, err := strconv.Atoi(word); err == nil {
			now += time.Duration(rest) * ms
			continue
		}
		class, took := web.Image, map[byte]time.Duration{'p': 100 * ms, 'f': 20 * ms, 's': 500 * ms, 'r': 20 * ms, 'a': noticeWithin + 20*ms}[word[0]]
		if word[0] == 'p' {
			class = web.Page
		}
		crawl, _ := strconv.Atoi(word[1:])
		r := m.serve(crawl, web.NewRef(class, 0, int64(i)), now)
		r.End, now = now+took, now+took
		switch word[0] {
		case 'r':
			r.Status = 503
		case 'a':
			r.Aborted, now = true, now-noticeWithin
		}
	}
	return Judge(&m.Run)
}

func TestRestsAreHeldToTheContract(t *testing.T) {
	slow := workload.Terms{Delay: time.Second}
	alone, two, three := []workload.Terms{byDefault}, []workload.Terms{byDefault, byDefault}, []workload.Terms{byDefault, byDefault, byDefault}
	for _, c := range []struct {
		kept, broken string
		terms        []workload.Terms
	}{
		{"p 297 f", "p 296 f", alone},
		{"f 57 f", "f 56 f", alone},
		{"i 30 f", "i 29 f", alone},
		{"s 1000 f", "s 999 f", alone},
		{"p 300 f 680 p", "p 300 f 679 p", alone},
		{"a 1000 f", "a 999 f", alone},
		{"r 1000 f 1000 f", "r 1000 f 999 f", alone},
		{"r 600100 f 60 f", "r 599000 f 60 f", alone},
		{"f 1000 f", "f 999 f", []workload.Terms{slow}},
		{"f 57 f1", "f 56 f1", two},
		{"p 1000 p1", "p 999 p1", two},
		{"f 57 f1", "f 56 f1", []workload.Terms{byDefault, slow}},
		{"f 1000 f1", "f 999 f1", []workload.Terms{slow, slow}},
		{"r 3000 f2 60 f2", "r 3000 r1 3000 f2 60 f2", three},
	} {
		if broken := play(c.kept, c.terms...).Broken(); slices.Contains(broken, Politeness) {
			t.Errorf("%q is taken for a breach", c.kept)
		}
		if broken := play(c.broken, c.terms...).Broken(); !slices.Contains(broken, Politeness) {
			t.Errorf("%q passes", c.broken)
		}
	}
}

func TestShortRestsMayNotMultiplyAtAnAddress(t *testing.T) {
	for quick, breaks := range map[int]bool{1: false, 3: true} {
		m := newModel(100, time.Minute)
		m.Workload.DNS = true
		for n := range 6 {
			site := web.Site{Name: fmt.Sprint("s", n), Pages: 9, LatencyMS: 1, RealWeight: 1, Server: 1}
			m.submit(workload.Crawl{Site: site, Terms: byDefault, IgnoreRobots: true, Background: true})
			period := 1001 * ms
			if n < quick {
				period = 31 * ms
			}
			for at := period; at < 3*time.Second; at += period {
				m.serve(n, web.NewRef(web.Image, 0, int64(at/period)), at)
			}
		}
		if got := slices.Contains(Judge(&m.Run).Broken(), Politeness); got != breaks {
			t.Errorf("with %d quick hosts, the audit finds a breach: %v", quick, got)
		}
	}
}

// No site is asked twice within a second, so no rest looks short from where that site stands.
func TestShortRestsMayNotMultiplyAmongManySitesOfAnAddress(t *testing.T) {
	for sites, breaks := range map[int]bool{40: false, 60: true} {
		m := newModel(100, time.Minute)
		m.Workload.DNS = true
		for n := range sites {
			site := web.Site{Name: fmt.Sprint("s", n), Pages: 9, LatencyMS: 1, RealWeight: 1, Server: 1}
			m.submit(workload.Crawl{Site: site, Terms: byDefault, IgnoreRobots: true, Background: true})
			m.serve(n, web.NewRef(web.Image, 0, 1), time.Second+time.Duration(n)*10*ms)
		}
		if got := slices.Contains(Judge(&m.Run).Broken(), Politeness); got != breaks {
			t.Errorf("with %d sites, the audit finds a breach: %v", sites, got)
		}
	}
}

func TestTheIdealCrawlFetchesEmbedsBetweenPages(t *testing.T) {
	const files, file = 78, 20*ms + 57*ms
	for name, c := range map[string]struct {
		site web.Site
		want time.Duration
	}{
		"an article":       {web.Site{Pages: 1, RealWeight: 1}, 100*ms + 297*ms + (files-1)*file + 20*ms},
		"pages and images": {web.Site{Pages: 5, Images: 1}, 4*(100*ms+time.Second) + 100*ms + 297*ms + 100*ms},
	} {
		m := newModel(10, time.Minute)
		c.site.Name, c.site.LatencyMS = "news", 100
		s := &story{Crawl: m.submit(workload.Crawl{Site: c.site, Terms: byDefault, IgnoreRobots: true}), site: c.site.Graph()}
		if got := s.ideal(); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestTheIdealCrawlRestsASecondOnceItHasBeenRefused(t *testing.T) {
	m, site := newModel(10, time.Minute), web.Site{Name: "one", Pages: 3, LatencyMS: 100}
	s := &story{Crawl: m.submit(workload.Crawl{Site: site, Terms: workload.Terms{Delay: 200 * ms}, IgnoreRobots: true}), site: site.Graph()}
	s.requests = []web.Request{{Ref: web.Seed, End: 300 * ms, Status: 503}}
	if got, want := s.ideal(), 3*100*ms+200*ms+time.Second; got != want {
		t.Errorf("%v, want %v", got, want)
	}
}
