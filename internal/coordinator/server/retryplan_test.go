package server_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// movedTree is a tree of pages in a member's folder, to which a seed has moved. Each also links to a stranger's folder.
func movedTree(random *rand.Rand) map[string]string {
	const folder = "platform.test/site/ada/"
	pages, urls := map[string]string{"ada.test/": "http://" + folder}, []string{folder}
	for n := range 40 {
		url := fmt.Sprintf("%spart%c/page%d", folder, 'a'+n%7, n)
		pages[urls[random.IntN(len(urls))]] += "<a href=//" + url + "></a>"
		pages[url], urls = fmt.Sprintf("<a href=/site/stranger%d/></a>", n), append(urls, url)
	}
	return pages
}

// movedWeb is like movedTree, but its pages lie in long chains with further links between them, so that most have several ways.
func movedWeb(random *rand.Rand) map[string]string {
	const folder = "platform.test/site/ada/"
	pages, urls := map[string]string{"ada.test/": "http://" + folder}, []string{folder}
	link := func(from, to string) { pages[from] += "<a href=//" + to + "></a>" }
	for n := range 60 {
		url := fmt.Sprintf("%spart%c/page%d", folder, 'a'+n%7, n)
		link(urls[max(0, len(urls)-3)], url)
		pages[url], urls = "<p>", append(urls, url)
	}
	for n, url := range urls {
		link(url, urls[min(n+random.IntN(12), len(urls)-1)])
	}
	return pages
}

func TestACrawlWithFailuresAndItsRetriesAskForWhatOneWithoutFailuresDoes(t *testing.T) {
	t.Parallel()
	t.Run("one way to each page", func(t *testing.T) { compareWithRetries(t, movedTree) })
	t.Run("several ways", func(t *testing.T) { compareWithRetries(t, movedWeb) })
}

func compareWithRetries(t *testing.T, draw func(*rand.Rand) map[string]string) {
	t.Parallel()
	site := &mendingSite{}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 55))
		pages, broken := draw(random), map[string]int{}
		for _, url := range slices.Sorted(maps.Keys(pages)) {
			broken[url] = max(random.IntN(6)-3, 0)
		}
		broken["ada.test/"] = int(seed / 2 % 2) // So the scope also widens during a retry.
		serve := func(broken map[string]int) {
			site.mu.Lock()
			defer site.mu.Unlock()
			site.pages, site.broken, site.round = pages, broken, 0
		}
		request := localtest.Hasty("http://ada.test/")
		request.Scope.Kind, request.Scope.MaxDepth, request.Scope.SkipTraps = &[]string{crawl.ScopeHost, crawl.ScopePrefix}[seed%2], api.Nullable[int]{Sent: true, Value: new(4)}, new(false)
		serve(nil)
		cluster.Finished(t, request)
		want := site.endRound()

		serve(broken)
		var served []string
		for round, last := 0, cluster.Finished(t, request); ; round++ {
			served = append(served, slices.DeleteFunc(site.endRound(), func(url string) bool { return round < broken[url] })...)
			retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{})
			if client.StatusOf(err) == http.StatusConflict {
				break
			} else if err != nil || round > 3 {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
			last = cluster.Await(t, retry.ID)
		}
		if slices.Sort(served); len(want) < 10 || !slices.Equal(served, want) {
			t.Errorf("seed %d: it was served %v, want %v", seed, served, want)
		}
	}
}

func TestARetryOfARetryTakesTheFailuresThatThatNeverCameTo(t *testing.T) {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{}, broken: map[string]int{}}
	for n := range 10 {
		site.pages["news.test/"] += fmt.Sprintf("<a href=/story%d></a>", n)
		site.broken[fmt.Sprint("news.test/story", n)] = 1
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	last := cluster.Finished(t, localtest.Hasty("http://news.test/"))
	site.endRound()
	for _, pages := range []int64{3, 100} {
		retry, err := cluster.Operator.RetryCrawl(t.Context(), last.ID, api.CrawlPatch{Limits: api.LimitsRequest{MaxPages: api.Nullable[int64]{Sent: true, Value: &pages}}})
		if err != nil {
			t.Fatal(err)
		}
		last = cluster.Await(t, retry.ID)
	}
	if asked := site.endRound(); !slices.Equal(asked, slices.Sorted(maps.Keys(site.broken))) {
		t.Errorf("the retries asked for %v", asked)
	}
}

func retried(t *testing.T, cluster *localtest.Cluster, id string) api.Crawl {
	t.Helper()
	retry, err := cluster.Operator.RetryCrawl(t.Context(), id, api.CrawlPatch{})
	if err != nil {
		t.Fatal(err)
	}
	return cluster.Await(t, retry.ID)
}

func TestUnderMaxDepthARetryFindsWhatOnlyTheShortestWayReaches(t *testing.T) {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{}, broken: map[string]int{"a.test/short": 1, "b.test/short": 2, "b.test/two": 1, "c.test/short": 1, "c.test/hub": 1}}
	for _, host := range []string{"a.test/", "b.test/", "c.test/"} {
		for _, link := range [][2]string{{"", "short"}, {"", "one"}, {"one", "two"}, {"two", "hub"}, {"short", "hub"}, {"short", "one"}, {"hub", "list"}, {"list", "last"}, {"last", "beyond"}} {
			site.pages[host+link[0]] += "<a href=/" + link[1] + "></a>"
		}
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/", "http://b.test/", "http://c.test/")
	request.Scope.MaxDepth, request.Scope.SkipTraps = api.Nullable[int]{Sent: true, Value: new(4)}, new(false)
	last, served := cluster.Finished(t, request), map[string]int{}
	for round := range 3 {
		if round > 0 {
			last = retried(t, cluster, last.ID)
		}
		for _, url := range site.endRound() {
			served[url]++
		}
	}
	for _, host := range []string{"a.test/", "b.test/", "c.test/"} {
		if served[host+"last"] != 1 || served[host+"one"] != 1 || served[host+"beyond"] != 0 {
			t.Fatalf("%s was asked for %v", host, served)
		}
	}
}

// The first way to the page that fails is the longer one, and no page of the first crawl lies at max_depth.
func TestARetryKnowsAShorterWayToAFailureThatWasFoundLater(t *testing.T) {
	t.Parallel()
	site := &mendingSite{broken: map[string]int{"a.test/bad": 1}, pages: map[string]string{
		"a.test/": "<a href=/one></a>", "a.test/one": "<a href=/bad></a>", "slow.test/": "<a href=//a.test/bad></a>",
		"a.test/bad": "<a href=/list></a>", "a.test/list": "<a href=/last></a>", "a.test/last": "<a href=/beyond></a>",
	}}
	failed, fail := context.WithCancel(t.Context())
	defer fail()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host+r.URL.Path == "slow.test/" {
			<-failed.Done()
		} else if r.URL.Path == "/bad" {
			fail()
		}
		site.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/", "http://slow.test/")
	request.Scope.MaxDepth = api.Nullable[int]{Sent: true, Value: new(3)}
	first := cluster.Finished(t, request)
	site.endRound()
	retried(t, cluster, first.ID)
	if asked := site.endRound(); !slices.Equal(asked, []string{"a.test/bad", "a.test/last", "a.test/list"}) {
		t.Errorf("the retry asked for %v", asked)
	}
}

// The ledger has room for the later ways to 256 failures. Here 600 have one, and one more has none.
func TestARetryHasTheDepthOfEachOfManyFailuresWithLaterWays(t *testing.T) {
	t.Parallel()
	const failures = 600
	site := &mendingSite{broken: map[string]int{"a.test/deep": 1}, pages: map[string]string{
		"a.test/": "<a href=/one></a>", "a.test/deep": "<a href=/beyond></a>",
	}}
	for n := range failures {
		bad := fmt.Sprint("a.test/bad", n)
		site.pages["a.test/one"] += fmt.Sprintf("<a href=//%s></a><a href=/good%d></a>", bad, n)
		site.pages["slow.test/"] += "<a href=//" + bad + "></a>"
		site.pages[bad], site.broken[bad] = fmt.Sprintf("<a href=/last%d></a>", n), 1
	}
	site.pages["a.test/one"] += "<a href=/deep></a>"
	failed, fail := context.WithCancel(t.Context())
	defer fail()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host+r.URL.Path == "slow.test/" {
			<-failed.Done()
		} else if r.URL.Path == "/deep" {
			fail()
		}
		site.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/", "http://slow.test/")
	request.Scope.MaxDepth, request.Scope.SkipTraps = api.Nullable[int]{Sent: true, Value: new(2)}, new(false)
	first := cluster.Finished(t, request)
	site.endRound()
	retried(t, cluster, first.ID)
	if asked := site.endRound(); len(asked) != 2*failures+1 || slices.Contains(asked, "a.test/beyond") {
		t.Errorf("the retry asked for %d pages, want %d", len(asked), 2*failures+1)
	}
}

// askedByRetry returns what a retry asks for, if a failure has hidden the shorter of two ways to a page.
func askedByRetry(t *testing.T, maxDepth int) []string {
	site := &mendingSite{pages: map[string]string{}, broken: map[string]int{"a.test/short": 1}}
	for _, link := range [][2]string{{"", "short"}, {"", "one"}, {"one", "two"}, {"two", "hub"}, {"short", "hub"}, {"hub", "last"}} {
		site.pages["a.test/"+link[0]] += "<a href=/" + link[1] + "></a>"
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/")
	request.Scope.MaxDepth = api.Nullable[int]{Sent: true, Value: &maxDepth}
	first := cluster.Finished(t, request)
	site.endRound()
	retried(t, cluster, first.ID)
	return site.endRound()
}

func TestARetryAsksForNoSavedPageIfMaxDepthHasLeftNothingOut(t *testing.T) {
	t.Parallel()
	if asked := askedByRetry(t, 20); len(asked) != 1 {
		t.Errorf("it asked for %v", asked)
	}
}

func TestARetryRisksNoErrorForASavedPageOnAShorterWay(t *testing.T) {
	t.Parallel()
	if asked := askedByRetry(t, 3); !slices.Equal(asked, []string{"a.test/last", "a.test/short"}) {
		t.Errorf("it asked for %v", asked)
	}
}

func TestARetryKnowsAShorterWayThatLeadsFromOneFailureThroughASavedPageToAnother(t *testing.T) {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{}, broken: map[string]int{"a.test/short": 1, "a.test/bad": 1}}
	for _, link := range [][2]string{{"", "short"}, {"", "one"}, {"one", "two"}, {"two", "hub"}, {"short", "hub"}, {"hub", "bad"}, {"bad", "list"}, {"list", "last"}} {
		site.pages["a.test/"+link[0]] += "<a href=/" + link[1] + "></a>"
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/")
	request.Scope.MaxDepth = api.Nullable[int]{Sent: true, Value: new(5)}
	first := cluster.Finished(t, request)
	site.endRound()
	retried(t, cluster, first.ID)
	if asked := site.endRound(); !slices.Equal(asked, []string{"a.test/bad", "a.test/last", "a.test/list", "a.test/short"}) {
		t.Errorf("it asked for %v", asked)
	}
}

// Long names stand in for many sites, since a retry's scope is bounded in bytes.
func TestARetryHasTheScopeOfALongList(t *testing.T) {
	t.Parallel()
	const folders = 200
	site := &mendingSite{pages: map[string]string{
		"a.test/index/": "<a href=/unlisted/></a><iframe src=//guest.test/></iframe>", "guest.test/": "<a href=/own></a>",
	}, broken: map[string]int{"a.test/index/": 1, "guest.test/": 2}}
	seeds := []byte("http://a.test/index/\n")
	for n := range folders {
		folder := fmt.Sprintf("/%s%d/", strings.Repeat("long", 375), n)
		seeds = fmt.Appendf(seeds, "http://a.test%s\n", folder)
		site.pages["a.test/index/"] += "<a href=" + folder + "new></a>"
		site.pages["guest.test/"] += "<a href=//a.test" + folder + "newer></a>"
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	list, err := cluster.Operator.CreateSeedList(t.Context(), seeds)
	if err != nil {
		t.Fatal(err)
	}
	request := localtest.Hasty()
	request.SeedList, request.Scope.Kind, request.Scope.SkipTraps = list.ID, new(crawl.ScopePrefix), new(false)
	first := cluster.Finished(t, request)
	if asked := site.endRound(); len(asked) != 1+folders {
		t.Fatalf("the crawl asked for %d pages", len(asked))
	}
	retry := retried(t, cluster, first.ID)
	if asked := site.endRound(); len(asked) != 2+folders || retry.SeedCount != 1 {
		t.Errorf("the retry has %d seeds, and asked for %d of %d URLs", retry.SeedCount, len(asked), 2+folders)
	}
	retried(t, cluster, retry.ID)
	if asked := site.endRound(); len(asked) != 1+folders {
		t.Errorf("the next asked for %d of %d URLs", len(asked), 1+folders)
	}
}
