package server_test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A mendingSite has pages that fail in its first rounds.
type mendingSite struct {
	mu     sync.Mutex
	pages  map[string]string // by URL: the page, or where it redirects to
	broken map[string]int    // for so many rounds
	round  int
	asked  []string
}

func (s *mendingSite) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	url := r.Host + r.URL.Path
	if r.Header.Get("Secret") != "" && r.Host != "old.test" {
		s.asked = append(s.asked, "the secret went to "+r.Host)
	}
	if r.URL.Path != "/robots.txt" {
		s.asked = append(s.asked, url)
	}
	w.Header().Set("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(r.URL.Path)), "text/html"))
	switch page := s.pages[url]; {
	case s.round < s.broken[url]:
		w.WriteHeader(http.StatusNotImplemented) // the one 5xx that is not tried again
	case strings.HasPrefix(page, "http:"):
		http.Redirect(w, r, page, http.StatusFound)
	default:
		fmt.Fprint(w, page)
	}
}

func (s *mendingSite) endRound() (asked []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asked, s.asked = s.asked, nil
	s.round++
	slices.Sort(asked)
	return asked
}

func TestARetryFetchesWhatWentWrongAndWhatOnlyThatLeadsTo(t *testing.T) {
	for _, pictures := range []int{1, crawl.MaxInlineSeeds} {
		t.Run(fmt.Sprint(pictures, " pictures"), func(t *testing.T) {
			t.Parallel()
			site := &mendingSite{
				pages: map[string]string{
					"old.test/":             "http://news.test/",
					"news.test/":            `<a href=/fine></a><a href=/broken></a><a href=/long></a><img src=/logo><iframe src=//video.test/player></iframe>`,
					"news.test/long":        strings.Repeat("long ", 20_000),
					"news.test/broken":      `<a href=/></a><a href=/fine></a><a href=/hidden></a><a href=//video.test/></a><img src=/logo>`,
					"news.test/hidden":      `<a href=/></a><a href=/broken></a><a href=/deeper></a><a href=//old.test/about></a>`,
					"video.test/player":     "http://www.video.test/player",
					"www.video.test/player": `<a href=/></a><a href=//video.test/></a><img src=/poster>`,
				},
				broken: map[string]int{"news.test/broken": 1, "video.test/player": 2, "news.test/hidden": 2},
			}
			second := []string{"news.test/broken", "news.test/hidden", "news.test/logo", "news.test/long", "video.test/player"}
			for i := range pictures {
				url := fmt.Sprint("pictures.test/", i)
				site.pages["news.test/"] += "<img src=//" + url + ">"
				site.broken[url], second = 1, append(second, url)
			}
			slices.Sort(second)
			third := []string{"news.test/deeper", "news.test/hidden", "old.test/about", "video.test/player", "www.video.test/player", "www.video.test/poster"}
			server := httptest.NewServer(site)
			defer server.Close()
			cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
			request := localtest.Hasty("http://old.test/")
			request.Headers, request.Limits.MaxBodyBytes = crawl.Headers{"Secret": "s"}, new(int64(50_000))
			last := cluster.Finished(t, request)
			site.endRound()

			stranger, _ := client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(t, "stranger")})
			if _, err := stranger.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{}); client.StatusOf(err) != http.StatusNotFound {
				t.Errorf("another tenant's retry: %v", err)
			}
			patch := api.CrawlPatch{Limits: api.LimitsRequest{MaxBodyBytes: new(int64(1 << 20))}}
			for _, want := range [][]string{second, third} {
				retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, patch)
				if err != nil {
					t.Fatal(err)
				}
				last, patch = cluster.Await(t, retry.ID), api.CrawlPatch{}
				if got := site.endRound(); !slices.Equal(got, want) {
					t.Fatalf("the retry asked for %v, want %v", got, want)
				}
			}
			if _, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, patch); client.StatusOf(err) != http.StatusConflict {
				t.Errorf("with nothing to retry: %v", err)
			}
		})
	}
}

func TestOnlyASeedsRedirectBringsAnotherSiteIntoARetry(t *testing.T) {
	for _, failures := range []int{0, crawl.MaxInlineSeeds} {
		t.Run(fmt.Sprint(failures, " more failures"), func(t *testing.T) {
			t.Parallel()
			site := &mendingSite{
				pages: map[string]string{
					"news.test/": `<a href=/out></a>`, "news.test/out": "http://shop.test/", "shop.test/": `<a href=/all></a><img src=/logo>`,
					"old.test/": "http://new.test/", "new.test/": `<a href=/about></a>`,
				},
				broken: map[string]int{"news.test/out": 2, "shop.test/": 3, "old.test/": 2},
			}
			for i := range failures {
				site.pages["news.test/"] += fmt.Sprintf("<a href=/more/%d></a>", i)
				site.broken[fmt.Sprint("news.test/more/", i)] = 1
			}
			server := httptest.NewServer(site)
			defer server.Close()
			cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
			request := localtest.Hasty("http://news.test/")
			request.Seeds = append(request.Seeds, "http://old.test/")
			last := cluster.Finished(t, request)
			site.endRound()
			var asked []string
			for range 3 {
				retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{})
				if err != nil {
					t.Fatal(err)
				}
				last = cluster.Await(t, retry.ID)
				asked = append(asked, site.endRound()...)
			}
			if !slices.Contains(asked, "new.test/about") || !slices.Contains(asked, "shop.test/logo") || slices.Contains(asked, "shop.test/all") {
				t.Errorf("the retries asked for %v", slices.DeleteFunc(asked, func(url string) bool { return strings.Contains(url, "/more/") }))
			}
		})
	}
}

// The retry knows the hosts of a seed list, or of a seed's redirect, only from the page that it is on.
func TestARetriedLinkThatRedirectsWithinItsSiteHasItsLinksFollowed(t *testing.T) {
	t.Parallel()
	site := &mendingSite{
		pages: map[string]string{
			"old.test/": "http://news.test/", "news.test/": `<a href=/go></a><a href=/bad></a>`,
			"news.test/go": "http://news.test/story", "news.test/story": `<a href=/more></a>`,
		},
		broken: map[string]int{"news.test/go": 1, "news.test/bad": 3},
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	last := cluster.Finished(t, localtest.Hasty("http://old.test/"))
	site.endRound()
	for _, want := range []string{"bad go more story", "bad"} {
		retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{})
		if err != nil {
			t.Fatal(err)
		}
		last = cluster.Await(t, retry.ID)
		got := strings.ReplaceAll(strings.Join(site.endRound(), " "), "news.test/", "")
		if got != want || len(last.Warnings) != 1 || last.Warnings[0].Code != crawl.WarnURLFailed {
			t.Errorf("it asked for %s, want %s; and warns %v", got, want, last.Warnings)
		}
	}
}

// A replay tool takes the copy that is nearest in time, so the old crawl's pages would link to its errors.
func TestTheReplayOfARetryHasNoCopyThatItReplaces(t *testing.T) {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{"news.test/": `<a href=/broken></a>`}, broken: map[string]int{"news.test/broken": 1}}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	operator := user{t, cluster.URL, cluster.Token}
	old := cluster.Finished(t, localtest.Hasty("http://news.test/"))
	site.endRound()
	retry := cluster.Await(t, operator.want(201, "POST /v1/crawls/"+old.ID+"/retry", "{}").json["id"].(string))
	statuses := func(paths ...string) (found []string) {
		for _, path := range paths {
			wacz := operator.want(200, "GET "+path, "").raw
			files, err := zip.NewReader(bytes.NewReader(wacz), int64(len(wacz)))
			if err != nil {
				t.Fatal(err)
			}
			blocks, _ := files.Open("indexes/index.cdx.gz")
			lines, _ := gzip.NewReader(blocks)
			text, _ := io.ReadAll(lines)
			for _, match := range regexp.MustCompile(`news.test(/|/broken)".*"status": "(\d+)"`).FindAllStringSubmatch(string(text), -1) {
				found = append(found, match[1]+" "+match[2])
			}
		}
		return found
	}
	if got := statuses("/v1/crawls/" + old.ID + "/wacz"); !slices.Equal(got, []string{"/ 200", "/broken 501"}) {
		t.Errorf("the old crawl by itself has %q", got)
	}
	var paths []string
	for _, file := range operator.want(200, "GET /v1/crawls/"+retry.ID+"/replay.json", "").json["resources"].([]any) {
		paths = append(paths, file.(map[string]any)["path"].(string))
	}
	if got := statuses(paths...); !slices.Equal(got, []string{"/ 200", "/broken 200"}) {
		t.Errorf("the replay has %q", got)
	}
}

func TestOnceAScriptOrItsDataIsBackARetrySavesWhatItLoads(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	const show = `if (document.querySelector(".gallery")) fetch(location.pathname + ".json").then(r => r.json()).then(name => new Image().src = name)`
	site := &mendingSite{
		pages: map[string]string{
			"shared.test/": "http://www.shared.test/", "cdn.test/loader.js": "http://cdn.test/app.js", "cdn.test/app.js": show, "own.test/app.js": show,
			"www.shared.test/0": `<a href=deep></a>`,
		},
		broken: map[string]int{"cdn.test/app.js": 3, "own.test/0.json": 1},
	}
	// The home page has no script, no page links back to it, and only the first and the last have a gallery.
	const pages = 6
	for host, script := range map[string]string{"www.shared.test/": "//cdn.test/loader.js", "own.test/": "app.js"} {
		for i := range pages {
			page := fmt.Sprint(host, i)
			site.pages[host] += fmt.Sprintf("<a href=%d></a>", i)
			site.pages[page] += fmt.Sprintf(`<a href=#top></a><p class=%s><script src=%s></script>`, map[bool]string{true: "gallery", false: "text"}[i%(pages-1) == 0], script)
			site.pages[page+".json"] = fmt.Sprintf(`"%d.png"`, i)
		}
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartRendering(t, "*="+server.Listener.Addr().String())
	check := func(c api.Crawl, incomplete bool, want, unwanted []string) {
		t.Helper()
		asked := site.endRound()
		wasAsked := func(url string) bool { return slices.Contains(asked, url) }
		warned := slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == crawl.WarnRenderIncomplete })
		if warned != incomplete || len(slices.DeleteFunc(want, wasAsked)) > 0 || slices.ContainsFunc(unwanted, wasAsked) {
			t.Errorf("it asked for %v, and warns %v", asked, c.Warnings)
		}
	}
	retry := func(old api.Crawl) api.Crawl {
		made, err := cluster.Operator.RetryCrawl(t.Context(), old.ID, api.CrawlPatch{})
		if err != nil {
			t.Fatal(err)
		}
		return cluster.Await(t, made.ID)
	}
	request := localtest.Hasty("http://shared.test/")
	request.Scope.MaxDepth, request.Politeness.Connections = api.Nullable[int]{Sent: true, Value: new(1)}, new(1)
	shared := cluster.Finished(t, request)
	request.Seeds = []string{"http://own.test/"}
	own := cluster.Finished(t, request)
	check(own, true, []string{"own.test/5.png"}, []string{"own.test/0.png"})
	check(retry(own), false, []string{"own.test/0.png"}, []string{"own.test/", "own.test/5"})

	shared = retry(shared)
	check(shared, false, []string{"cdn.test/app.js"}, []string{"www.shared.test/0"})
	check(retry(shared), false, []string{"www.shared.test/0.png", "www.shared.test/5.png"}, []string{"www.shared.test/deep"})
}

// Each sheet names a picture in the encoding of a page that no retry fetches.
func TestARetryReadsASheetInItsPagesEncoding(t *testing.T) {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{"news.test/moved": "http://news.test/moved.css"}, broken: map[string]int{
		"news.test/once.css": 1, "news.test/twice.css": 2, "news.test/moved": 1, "shut.test/failed.css": 1,
	}}
	var isOpen atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		usual := httptest.NewRecorder()
		site.ServeHTTP(usual, r)
		switch {
		case r.URL.Path == "/":
			w.Header().Set("Content-Type", "text/html; charset=euc-kr")
			for _, sheet := range []string{"/once.css", "/twice.css", "/moved", "//shut.test/failed.css"} {
				fmt.Fprintf(w, "<link rel=stylesheet href=%s>", sheet)
			}
		case r.Host == "shut.test" && r.URL.Path == "/robots.txt" && !isOpen.Load():
			io.WriteString(w, "User-agent: *\nDisallow: /")
		case path.Ext(r.URL.Path) == ".css" && usual.Code < 500:
			w.Header().Set("Content-Type", "text/css")
			fmt.Fprintf(w, "p{background:url(%s/\xbb\xe7\xc1\xf8)}", r.URL.Path)
		default:
			maps.Copy(w.Header(), usual.Header())
			w.WriteHeader(usual.Code)
		}
	}))
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	last := cluster.Finished(t, localtest.Hasty("http://news.test/"))
	site.endRound()
	isOpen.Store(true)
	var asked []string
	for range 2 {
		retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{})
		if err != nil {
			t.Fatal(err)
		}
		last = cluster.Await(t, retry.ID)
		asked = append(asked, site.endRound()...)
	}
	for _, sheet := range []string{"news.test/once.css", "news.test/twice.css", "news.test/moved.css", "shut.test/failed.css"} {
		if !slices.Contains(asked, sheet+"/사진") {
			t.Errorf("the picture of %s is not among %q", sheet, asked)
		}
	}
}

func TestARetryKeepsWithinBoundsThatWereTightenedSince(t *testing.T) {
	t.Parallel()
	site := httptest.NewServer(&mendingSite{broken: map[string]int{"old.test/": 1}})
	t.Cleanup(site.Close)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	operator := user{t, cluster.URL, cluster.Token}
	owner := operator.as(cluster.Tenant(t, "library"))
	const asked = `"weight": 3, "politeness": {"delay_ms": 0, "embed_delay_ms": 0, "connections": 1, "robots": "ignore"}`
	old := owner.submit(`{"seeds": ["http://old.test/"], ` + asked + `}`)
	cluster.Await(t, path.Base(old))
	operator.want(200, "PATCH /v1/tenants/library", `{"max_weight": 2, "min_delay_ms": 5, "may_ignore_robots": false}`)
	owner.want(200, "GET "+old, "").has(t, "{"+asked+"}")
	owner.want(422, "POST "+old+"/retry", `{"weight": 3}`)
	for _, caller := range []user{owner, operator} {
		caller.want(201, "POST "+old+"/retry", "{}").has(t, `{"weight": 2, "politeness": {"delay_ms": 5, "embed_delay_ms": 5, "connections": 1, "robots": "obey"}}`)
	}
}

// Only the old crawl knows which seed led to a URL, so a retry's own seeds must name the routes of those that redirected.
func TestARetryKeepsTheRoutesOfASeedWhoseTargetFailed(t *testing.T) {
	site := &mendingSite{
		pages:  map[string]string{"old.test/": "http://new.test/", "new.test/": "http://new.test/app"},
		broken: map[string]int{"new.test/": 2, "new.test/app": 3, "old.test/plain": 1},
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://old.test/plain#/c", "http://old.test/#/a", "http://old.test#!b")
	request.Headers = crawl.Headers{"Secret": "s"}
	last := cluster.Finished(t, request)
	for _, want := range [][]string{
		{"http://new.test/", "http://new.test/#!b", "http://new.test/#/a", "http://old.test/plain"},
		{"http://new.test/", "http://new.test/#!b", "http://new.test/#/a"},
		{"http://new.test/app", "http://new.test/app#!b", "http://new.test/app#/a"},
	} {
		site.endRound()
		retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{})
		if err != nil {
			t.Fatal(err)
		}
		if got := slices.Sorted(slices.Values(retry.Seeds)); !slices.Equal(got, want) {
			t.Fatalf("the retry has the seeds %q, want %q", got, want)
		}
		last = cluster.Await(t, retry.ID)
	}
	if asked := site.endRound(); !slices.Equal(asked, []string{"new.test/app"}) {
		t.Errorf("the last retry asked for %q", asked)
	}
}

// So many seeds are stored as a list, and so are those of the first retry.
func TestARetryKeepsTheRoutesOfAList(t *testing.T) {
	site := &mendingSite{pages: map[string]string{"old.test/": "http://new.test/"}, broken: map[string]int{"old.test/": 1, "new.test/": 2}}
	seeds := []string{"http://old.test/first", "http://old.test/#/a b"}
	for i := range crawl.MaxInlineSeeds {
		seeds = append(seeds, fmt.Sprint("http://old.test/later/", i))
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty(seeds...)
	request.Politeness.Robots = new(crawl.RobotsObey)
	site.pages["old.test/robots.txt"] = "User-agent: *\nDisallow: /later/" // These fail without a request.
	last := cluster.Finished(t, request)
	for _, want := range []int{crawl.MaxInlineSeeds + 2, 2} {
		site.endRound()
		retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{Politeness: api.PolitenessRequest{Robots: new(crawl.RobotsIgnore)}})
		if err != nil || retry.SeedCount != want {
			t.Fatalf("the retry has %d seeds, want %d: %v", retry.SeedCount, want, err)
		}
		last = cluster.Await(t, retry.ID)
	}
	if want := []string{"http://new.test/", "http://new.test/#/a%20b"}; !slices.Equal(last.Seeds, want) {
		t.Errorf("the second retry has the seeds %q, want %q", last.Seeds, want)
	}
}
