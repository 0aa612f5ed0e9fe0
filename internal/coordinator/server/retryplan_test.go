package server_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestACrawlWithFailuresAndItsRetriesAskForWhatOneWithoutFailuresDoes(t *testing.T) {
	t.Parallel()
	site := &mendingSite{}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 55))
		pages, broken := movedTree(random), map[string]int{}
		for _, url := range slices.Sorted(maps.Keys(pages)) {
			broken[url] = max(random.IntN(6)-3, 0)
		}
		broken["ada.test/"] = int(seed / 2) // So the scope also widens during a retry.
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
