package renderer_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

const advertisedPages = 24

// advertisedSite has pages with a banner in their text, and a tag that asks for another.
func advertisedSite(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	switch path := r.URL.Path; {
	case path == "/tag.js":
		io.WriteString(w, `fetch("//ad.doubleclick.net/call?" + location.pathname + (location.host == "a.test" ? "" : "/own"))`)
	case path == "/" || strings.HasPrefix(path, "/news/"):
		fmt.Fprintf(w, `<!DOCTYPE html><p>%s<script src="//ad.doubleclick.net/tag.js"></script><img src="//ib.adnxs.com/banner?%[1]s"><img src="//cdn.test/photo?%[1]s">`, path)
		for page := range advertisedPages - 1 {
			fmt.Fprintf(w, `<a href="/news/%d">more</a>`, page)
		}
	}
}

func newAdvertisedWeb(t *testing.T) *scriptedWeb {
	return newScriptedWebAt(t, "*", advertisedSite, samplingAtOnce)
}

func countOf(done api.Crawl, code crawl.WarningCode) (n int64) {
	for _, w := range done.Warnings {
		if w.Code == code {
			n += w.Count
		}
	}
	return n
}

func countWith(requests []string, part string) (n int) {
	for _, request := range requests {
		if strings.Contains(request, part) {
			n++
		}
	}
	return n
}

func TestAdvertisingIsSampledAndTheAdviceGetsAllOfIt(t *testing.T) {
	web := newAdvertisedWeb(t)
	request := localtest.Hasty("http://a.test/")
	for _, c := range []struct {
		ads   *string
		pages int
	}{{nil, 3}, {new(crawl.AdsAll), advertisedPages}, {new(crawl.AdsNone), 0}} {
		request.Ads = c.ads
		done := web.Finished(t, request)
		got := web.take("GET")
		if calls, banners := countWith(got, "/call?"), countWith(got, "/banner?"); calls != c.pages || banners != c.pages || countWith(got, "/photo?") != advertisedPages {
			t.Errorf("under %s it made %d calls and fetched %d banners, not %d: %q", done.Ads, calls, banners, c.pages, got)
		}
		unsampled := slices.DeleteFunc(slices.Clone(done.Warnings), func(w api.Warning) bool { return w.Code == crawl.WarnSampled })
		if sampled := countOf(done, crawl.WarnSampled); sampled != done.Skips[crawl.SkipLookAlike] || c.pages == advertisedPages && sampled > 0 {
			t.Errorf("under %s it warns of %d sampled pages, and has left out %v", done.Ads, sampled, done.Skips)
		}
		if isLimited := c.pages < advertisedPages; isLimited != strings.Contains(adviceOf(done, crawl.WarnAdsLeftOut), "ads set to all") || len(unsampled) > 1 {
			t.Errorf("under %s it warned of %+v", done.Ads, done.Warnings)
		} else if isLimited && done.Skips[crawl.SkipLookAlike] < advertisedPages/2 {
			t.Errorf("under %s advertising has kept the pages from being sampled: %v", done.Ads, done.Skips)
		}
	}
}

func TestEverySeedGetsItsAdvertising(t *testing.T) {
	web := newAdvertisedWeb(t)
	var seeds []string
	for page := range 8 {
		seeds = append(seeds, fmt.Sprint("http://a.test/news/", 10+page))
	}
	web.Finished(t, localtest.Hasty(seeds...))
	got := web.take("GET")
	for _, seed := range seeds {
		if path := strings.TrimPrefix(seed, "http://a.test"); !slices.Contains(got, "GET ad.doubleclick.net/call?"+path) || !slices.Contains(got, "GET ib.adnxs.com/banner?"+path) {
			t.Errorf("%s lacks its advertising: %q", seed, got)
		}
	}
}

func TestASiteThatIsOnTheListIsArchivedLikeAnyOther(t *testing.T) {
	web := newAdvertisedWeb(t)
	request := localtest.Hasty("http://ad.doubleclick.net/", "http://a.test/")
	request.Ads = new(crawl.AdsNone)
	web.Finished(t, request)
	if got := web.take("GET"); countWith(got, "ad.doubleclick.net/news/") != advertisedPages-1 || countWith(got, "/call?") != 2*advertisedPages {
		t.Errorf("it asked for %q", got)
	}
}

func TestABannerInAFramesFrameIsSampled(t *testing.T) {
	const pages = 8
	web := newScriptedWebAt(t, "*", func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case path == "/":
			for page := range pages {
				fmt.Fprintf(w, `<a href="/news/%d">more</a>`, page)
			}
		case strings.HasPrefix(path, "/news/"):
			fmt.Fprintf(w, `<!DOCTYPE html><img src="//ib.adnxs.com/top?%s"><iframe src="/outer%[1]s"></iframe>`, path)
		case strings.HasPrefix(path, "/outer/"):
			fmt.Fprintf(w, `<!DOCTYPE html><img src="//ib.adnxs.com/framed?%s"><iframe src="/inner%[1]s"></iframe>`, path)
		case strings.HasPrefix(path, "/inner/"):
			fmt.Fprintf(w, `<!DOCTYPE html><img src="//ib.adnxs.com/nested?%s"><iframe src="/moved%[1]s"></iframe>`, path)
		case strings.HasPrefix(path, "/moved/"):
			http.Redirect(w, r, "/last"+path, http.StatusFound)
		case strings.HasPrefix(path, "/last/"):
			fmt.Fprintf(w, `<!DOCTYPE html><img src="//ib.adnxs.com/deepest?%s"><link rel=stylesheet href="/first%[1]s.css">`, path)
		case strings.HasPrefix(path, "/first/"):
			w.Header().Set("Content-Type", "text/css")
			fmt.Fprintf(w, `@import "/second%s";`, path)
		case strings.HasPrefix(path, "/second/"):
			w.Header().Set("Content-Type", "text/css")
			fmt.Fprintf(w, `body{background:url(//ib.adnxs.com/imported?%s)}`, path)
		}
	})
	request := localtest.Hasty("http://a.test/", "http://b.test/news/seed")
	request.Render = new(crawl.RenderOff)
	web.Finished(t, request)
	got := web.take("GET")
	for _, banner := range []string{"/top?", "/framed?", "/nested?", "/deepest?", "/imported?"} {
		if countWith(got, banner) != 4 {
			t.Errorf("%s is not that of the seed and of three more pages: %q", banner, got)
		}
	}
}
