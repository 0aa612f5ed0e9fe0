package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestABareNameIsTriedByHTTPSAndThenByHTTP(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		seed            string
		httpsFrom       time.Duration
		https, http     int // what https does until then, and what http does
		redirects       bool
		saved, warnings string
	}{
		"both":                    {"h0.test", 0, 200, 200, false, "https://h0.test/", ""},
		"only http":               {"h0.test", never, reset, 200, false, "http://h0.test/", ""},
		"https is filtered":       {"h0.test", never, timeOut, 200, false, "http://h0.test/", ""},
		"https is back soon":      {"h0.test", time.Second, reset, reset, false, "https://h0.test/", ""},
		"http redirects to https": {"h0.test", 20 * time.Second, reset, 200, true, "https://h0.test/", ""},
		"neither":                 {"h0.test", never, reset, reset, false, "", "seed_failed"},
		"https was asked for":     {"https://h0.test", never, reset, 200, false, "", "seed_failed"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = []string{c.seed} })
			w.status = func(url string, at time.Duration) int {
				if strings.HasPrefix(url, "http:") {
					return c.http
				}
				return statusIf(at < c.httpsFrom, c.https)
			}
			w.site = func(task *wire.Task) *wire.Result {
				if c.redirects && task.Url == "http://h0.test/" {
					return linking(crawl.HopRedirect, "https://h0.test/")
				}
				return &wire.Result{}
			}
			if took := w.crawl(10 * time.Minute); c.saved != "" && took > 90*time.Second {
				t.Errorf("the crawl took %v: %v", took, w.log)
			}
			if archived := w.archived(); c.saved != "" && archived[c.saved] != 1 || c.saved == "" && len(archived) > 0 {
				t.Errorf("archived %v, want %q", archived, c.saved)
			}
			if _, warned := w.warnings()[crawl.WarnSeedFailed]; warned != (c.warnings != "") {
				t.Errorf("the warnings are %v", w.warnings())
			}
		})
	}
}

func TestEveryBareNameOfASiteWithOnlyHTTPIsSaved(t *testing.T) {
	for _, https := range []int{reset, timeOut} {
		var seeds []string
		for i := range 40 {
			seeds = append(seeds, fmt.Sprint("h0.test/", i))
		}
		w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = seeds })
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasPrefix(url, "https:"), https) }
		w.site = func(*wire.Task) *wire.Result { return &wire.Result{} }
		w.crawl(time.Hour)
		if archived := w.archived(); len(archived) != len(seeds) || len(w.warnings()) > 0 {
			t.Errorf("%d of %d are saved, with the warnings %v", len(archived), len(seeds), w.warnings())
		}
	}
}

func TestNoBareNameIsLostWhileHTTPSComesBack(t *testing.T) {
	for back := range 30 {
		var seeds []string
		for i := range 12 {
			seeds = append(seeds, fmt.Sprint("h0.test/", i))
		}
		w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = seeds })
		w.status = func(url string, at time.Duration) int {
			return statusIf(strings.HasPrefix(url, "https:") && at < time.Duration(back)*time.Second, reset)
		}
		w.site = func(*wire.Task) *wire.Result { return &wire.Result{} }
		w.crawl(time.Hour)
		archived := w.archived()
		for _, seed := range seeds {
			if archived["http://"+seed]+archived["https://"+seed] == 0 {
				t.Errorf("with https back after %d s, %s is lost", back, seed)
			}
		}
	}
}

func TestABareNameIsFetchedByHTTPSIfHTTPServesOnlyOtherSeeds(t *testing.T) {
	old, bare := numbered("http://h0.test/old%d", 3), numbered("h0.test/new%d", 10)
	for _, seeds := range [][]string{slices.Concat(old, bare), slices.Concat(bare, old), slices.Concat(bare[:2], old, bare[2:])} {
		for back := range 20 {
			w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = seeds })
			w.status = func(url string, at time.Duration) int {
				return statusIf(strings.HasPrefix(url, "https:") && at < time.Duration(back)*time.Second, reset)
			}
			w.site = func(task *wire.Task) *wire.Result {
				if path, plain := strings.CutPrefix(task.Url, "http://h0.test/new"); plain {
					return linking(crawl.HopRedirect, "https://h0.test/new"+path)
				}
				return &wire.Result{}
			}
			w.crawl(time.Hour)
			archived := w.archived()
			for _, seed := range bare {
				if n := archived["https://"+seed]; n != 1 {
					t.Errorf("from %s, with https back after %d s, %s is saved %d times", seeds[0], back, seed, n)
				}
			}
		}
	}
}

func TestABareNameWhoseTwinRedirectsIsNoFailure(t *testing.T) {
	for _, target := range []string{"http://h0.test/home", "http://www.h0.test/", "https://h1.test/"} {
		for _, https := range []int{reset, timeOut} {
			w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = append(numbered("h0.test/%d", 20), "h0.test") })
			w.status = func(url string, _ time.Duration) int {
				return statusIf(strings.HasPrefix(url, "https://h0.test"), https)
			}
			w.site = func(task *wire.Task) *wire.Result {
				if path, plain := strings.CutPrefix(task.Url, "http://h0.test/"); plain && !strings.HasPrefix(task.Url, target) {
					return linking(crawl.HopRedirect, target+path)
				}
				return &wire.Result{}
			}
			took := w.crawl(2 * time.Hour)
			if skips := w.p.counts.Skips; w.archived()[target] != 1 || len(w.warnings()) > 0 || skips[string(crawl.FailScheme)] != 21 {
				t.Errorf("with a redirect to %s, it has saved %v in %v, with %v and the warnings %v", target, w.archived(), took, skips, w.warnings())
			}
		}
	}
}
