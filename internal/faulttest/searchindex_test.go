package faulttest

// These tests are of the work that keeps a collection's search index.

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/indexing"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

const searchNews = "/v1/collections/news/search?q="

// filler is a text that does not compress well.
func filler(name string, words int) string {
	var text strings.Builder
	for i := range words {
		fmt.Fprintf(&text, " %x", noise(fmt.Sprint(name, i))[:4])
	}
	return text.String()
}

func urlsOf(found api.SearchResults) string {
	var urls []string
	for _, h := range found.Hits {
		urls = append(urls, h.URL)
	}
	return strings.Join(urls, " ")
}

func TestASmallCrawlIsSearchedWithinFiveSecondsOfItsEnd(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.save("news", n.write(n.open(outlet{}), map[string]string{"/a": "lead in the water", "/b": "copper"}), "")
		if found := n.findIndexed(searchNews + "lead"); found.Total != 1 || found.Hits[0].Crawl != c.ID || time.Since(*c.FinishedAt) > 5*second {
			t.Errorf("after %v: %+v", time.Since(*c.FinishedAt), found)
		}
	})
}

func TestACrawlInNoCollectionIsNotIndexed(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.save("", n.write(n.open(outlet{}), map[string]string{"/a": "lead"}), "")
		time.Sleep(time.Minute)
		if found := n.find("/v1/search?q=lead"); found.Total != 0 || found.UnindexedCrawls != 1 || !strings.Contains(found.IndexingStopped, "in no collection") || n.storedBytes(indexing.Prefix) != 0 {
			t.Errorf("%+v", found)
		}
	})
}

func TestSearchesKeepToTheirSiteDatesTypeAndTenant(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		a, b := n.open(outlet{}), n.open(outlet{})
		early := n.write(a, map[string]string{"/court/1": "lead one", "/courtyard": "lead two"})
		n.save("news", early[:1], "")
		n.save("news", early[1:], "")
		time.Sleep(2 * second)
		between := time.Now().UTC().Format(time.RFC3339)
		time.Sleep(2 * second)
		n.edit(func() { b.special = map[string][2]string{"/plain": {"text/plain", "lead three"}} })
		n.save("news", []string{early[0], b.url("/plain")}, "")
		court, yard, plain := early[0], early[1], b.url("/plain")
		for filter, want := range map[string][]string{
			"":                                 {court, yard, plain},
			"&site=news.test":                  {court, yard, plain},
			"&site=ews.test":                   nil,
			"&site=" + a.host:                  {court, yard},
			"&site=https://www." + b.host:      {plain},
			"&site=" + a.host + "/court":       {court, yard},
			"&site=" + a.host + "/court/":      {court},
			"&type=text":                       {plain},
			"&type=text/html":                  {court, yard},
			"&type=pdf":                        nil,
			"&from=" + between:                 {court, plain},
			"&to=" + between:                   {court, yard},
			"&from=" + between + "&type=html":  {court},
			"&from=2000-01-01&to=2000&limit=1": {court, yard, plain},
			"&to=1999":                         nil,
		} {
			if found := n.findIndexed(searchNews + "lead&sort=oldest" + filter); urlsOf(found) != strings.Join(want, " ") || found.Total != len(want) {
				t.Errorf("%q finds %d: %s", filter, found.Total, urlsOf(found))
			}
		}
		for _, wrong := range []string{"", "lead&site=a%20b", "lead&from=soon", "lead&from=2001&to=2000", "lead&type=film", "lead&sort=best", "lead&cursor=x", "lead&limit=101", "lead&colour=red"} {
			own, public := n.ask(&n.api, "GET "+searchNews+wrong, ""), n.ask(&n.public, "GET /library/news/search?q="+wrong, "")
			if own.Code != http.StatusUnprocessableEntity || public.Code != http.StatusBadRequest || !strings.Contains(public.Header().Get("Content-Type"), "json") {
				t.Errorf("%q gets %d %s, and in public %d %s", wrong, own.Code, own.Body, public.Code, public.Body)
			}
		}

		n.call("PATCH /v1/collections/news", `{"access": "private"}`, nil)
		var other api.Credentials
		n.token = "operator"
		n.call("POST /v1/tenants", `{"name": "museum"}`, &other)
		if found := n.find("/v1/search?q=lead"); found.Total != 3 {
			t.Errorf("the operator finds %+v", found)
		}
		n.token = other.Token
		own, public := n.ask(&n.api, "GET "+searchNews+"lead", ""), n.ask(&n.public, "GET /library/news/search?q=lead", "")
		if found := n.find("/v1/search?q=lead&tenant=library"); found.Total != 0 || own.Code != http.StatusNotFound || public.Code != http.StatusNotFound {
			t.Errorf("another tenant finds %+v, and gets %d and %d", found, own.Code, public.Code)
		}
	})
}

func TestATextThatIsSavedAgainAndAgainIsOneHitAndIsStoredOnce(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		urls := n.write(n.open(outlet{}), map[string]string{"/a": "lead" + filler("a", 3000)})
		first, last := n.save("news", urls, ""), api.Crawl{}
		n.findIndexed(searchNews + "lead")
		once := n.storedBytes(indexing.Prefix)
		for range 20 {
			last = n.save("news", urls, `, "dedup_against": "collection"`)
		}
		time.Sleep(3 * time.Minute)
		found := n.findIndexed(searchNews + "lead")
		if found.Total != 1 || found.Hits[0].First.After(*first.FinishedAt) || found.Hits[0].Last.Before(*last.StartedAt) || last.Progress.Bytes > first.Progress.Bytes/2 {
			t.Errorf("%+v, after %+v", found, last.Progress)
		}
		if stored := n.storedBytes(indexing.Prefix); stored > once*3/2 {
			t.Errorf("the index has grown from %d to %d bytes", once, stored)
		}
	})
}

func TestTheTextsOfADeletedCrawlAreErasedFromASegmentThatItShares(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		urls := n.write(n.open(outlet{}), map[string]string{"/a": "lead" + filler("a", 3000), "/b": "lead" + filler("b", 3000)})
		doomed, _ := n.save("news", urls[:1], ""), n.save("news", urls[1:], "")
		time.Sleep(3 * time.Minute)
		both := n.storedBytes(indexing.Prefix)
		n.call("DELETE /v1/crawls/"+doomed.ID, "", nil)
		time.Sleep(3 * time.Minute)
		if left := n.storedBytes(indexing.Prefix); left > both*6/10 || urlsOf(n.find(searchNews+"lead")) != urls[1] {
			t.Errorf("%d bytes of %d are left, which have %s", left, both, urlsOf(n.find(searchNews+"lead")))
		}
		n.call("DELETE /v1/collections/news", "", nil)
		n.await("the index has gone with its collection", func() bool { return n.storedBytes(indexing.Prefix) == 0 })
	})
}

func TestASearchHasTheDatesOfAllCapturesOfPrunedRuns(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{listed: 1, articles: 1})
		edition := func() {
			o.articles++
			o.special = map[string][2]string{"/": {"text/html", fmt.Sprint("<a href=/same>gazette</a> edition", o.articles)}, "/same": {"text/html", "imprint"}}
		}
		n.pruneRuns(o, `"name": "weekly"`, edition, edition, edition, edition)
		n.wantCaptures(o.url("/same"), 4)
		if found := n.findIndexed(searchNews + "imprint"); found.Total != 1 || found.Hits[0].Last.Sub(found.Hits[0].First).Round(time.Minute) != 15*time.Minute {
			t.Errorf("%+v", found)
		}
		if found := n.findIndexed(searchNews + "gazette"); found.Total != 4 {
			t.Errorf("%+v", found)
		}
	})
}

func TestImportsAreSearchedWithTheirRevisitsInWhateverOrderTheyCome(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][]string{{"response", "revisit"}, {"revisit", "response"}} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			for _, kind := range kinds {
				var c api.Crawl
				file := strings.ReplaceAll(oldWARC("town", kind, 3, false), "<title>town 1</title>", "<p>lead in water here")
				n.call("POST /v1/imports?collection=news", file, &c)
				n.awaitImport(&c, crawl.Finished)
				n.findIndexed(searchNews + "lead")
			}
			if found := n.find(searchNews + "lead"); found.Total != 1 || found.Hits[0].First.Year() != 1998 || found.Hits[0].Last.Year() != 1999 {
				t.Errorf("%v: %+v", kinds, found)
			}
			n.call("POST /v1/blocks", `{"url": "http://town.old.test/", "match": "host", "to": "1998"}`, nil)
			if found := n.find("/library/news/search?q=lead"); found.Total != 0 {
				t.Errorf("%v: the revisit of a blocked page is found: %+v", kinds, found)
			}
		})
	}
}

func TestACollectionCanTurnItsSearchOffAndOnAgain(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.save("news", n.write(n.open(outlet{}), map[string]string{"/a": "lead"}), "")
		n.findIndexed(searchNews + "lead")
		n.call("PATCH /v1/collections/news", `{"search": "off"}`, nil)
		own, public := n.find(searchNews+"lead"), n.find("/library/news/search?q=lead")
		if own.Total+public.Total != 0 || own.UnindexedCrawls != 1 || !strings.Contains(own.IndexingStopped, "search to auto") || public.IndexingStopped != "" {
			t.Errorf("%+v, and in public %+v", own, public)
		}
		n.await("the index has gone", func() bool { return n.storedBytes(indexing.Prefix) == 0 })
		n.call("PATCH /v1/collections/news", `{"search": "auto"}`, nil)
		if found := n.findIndexed(searchNews + "lead"); found.Total != 1 {
			t.Errorf("%+v", found)
		}
	})
}

func TestTheSearchIndexCountsAgainstMaxBytesButGivesWayToCrawls(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		urls := n.write(n.open(outlet{}), map[string]string{"/a": "lead" + filler("a", 9000), "/b": "lead" + filler("b", 1000)})
		asOperator := func(line, body string) (tenant api.Tenant) {
			defer func(token string) { n.token = token }(n.token)
			n.token = "operator"
			n.call(line, body, &tenant)
			return tenant
		}
		archived := n.save("news", urls[:1], "").Progress.Bytes
		n.findIndexed(searchNews + "lead")
		stored := asOperator("GET /v1/tenants/library", "").Bytes
		if stored != archived+n.storedBytes(indexing.Prefix) {
			t.Fatalf("the tenant is charged %d, for an archive of %d and an index of %d", stored, archived, n.storedBytes(indexing.Prefix))
		}
		asOperator("PATCH /v1/tenants/library", fmt.Sprintf(`{"max_bytes": %d}`, stored+100))
		if c := n.save("news", urls[1:], ""); c.State != crawl.Finished {
			t.Errorf("the next crawl is %s", c.State)
		}
		time.Sleep(10 * time.Minute)
		found := n.find(searchNews + "lead")
		if now := asOperator("GET /v1/tenants/library", "").Bytes; now > stored+100 || found.UnindexedCrawls == 0 || !strings.Contains(found.IndexingStopped, "max_bytes") {
			t.Errorf("the tenant has %d bytes of %d, and finds %+v", now, stored+100, found)
		}
		asOperator("PATCH /v1/tenants/library", fmt.Sprintf(`{"max_bytes": %d}`, 3*stored))
		began := time.Now()
		if found := n.findIndexed(searchNews + "lead"); found.Total != 2 || found.IndexingStopped != "" || time.Since(began) > time.Minute {
			t.Errorf("with room, after %v: %+v", time.Since(began), found)
		}
	})
}

func TestTextIsTheSameFromTheSearchIndexAsFromTheRecords(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.crawl(n.open(outlet{listed: 40, articles: 40}), `"name": "all"`)
		n.findIndexed(searchNews + "lead")
		time.Sleep(time.Minute)
		download := func() string {
			n.restart("c0") // which has cached the last one
			return n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/text", "").Body.String()
		}
		n.slow.Store(true)
		n.restart("c0")
		n.call("GET /v1/crawls/"+c.ID+"/report", "", nil) // which reads the crawl's index
		began := time.Now()
		fromIndex := n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/text", "").Body.String()
		if took := time.Since(began); took >= 2*second {
			t.Errorf("it has read records for %v", took)
		}
		n.slow.Store(false)
		n.refused.Store(new(indexing.Prefix))
		n.deleteAll(indexing.Prefix)
		if fromRecords := download(); fromIndex != fromRecords || strings.Count(fromIndex, "\n") != 41 {
			t.Errorf("from the index: %.500s\nfrom the records: %.500s", fromIndex, fromRecords)
		}
	})
}

func TestAPageThatKillsWorkersCostsThreeOfThemAndOnlyItsOwnWords(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		urls := n.write(o, map[string]string{"/a": "lead", "/b": "lead", "/c": "lead"})
		c := n.save("", urls, "")
		var deadly int64
		for line := range strings.Lines(n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/text", "").Body.String()) {
			if strings.Contains(line, urls[1]) {
				must(fmt.Sscanf(line, `{"id": "%d"`, &deadly))
			}
		}
		// A job that is not careful dies before it can report, and one that is dies once it has announced the page.
		var doomed sync.Map
		var wasCareful atomic.Bool
		died := make(chan struct{}, 10)
		n.net.SetHook(func(call rpctest.Call) (fault rpctest.Fault) {
			_, isDead := n.dead.Load(call.From)
			if _, isDoomed := doomed.Load(call.From); isDead {
				fault.Refuse = true
			} else if r, ok := call.Request.(*wire.SearchWorkRequest); !ok {
			} else if isDoomed || r.Made != nil && !wasCareful.Load() {
				n.dead.Store(call.From, true)
				died <- struct{}{}
				fault.Refuse = true
			} else if r.Reading != nil {
				if wasCareful.Store(true); *r.Reading == deadly {
					doomed.Store(call.From, true)
				}
			}
			return fault
		})
		n.call("PATCH /v1/crawls/"+c.ID, `{"collection": "news"}`, nil)
		deaths := 0
		for isQuiet := false; !isQuiet && deaths < 10; {
			select {
			case <-died:
				deaths++
				n.restart("w0")
			case <-time.After(10 * time.Minute):
				isQuiet = true
			}
		}
		if found := n.find(searchNews + "lead"); deaths != 3 || found.Total != 2 || found.UnindexedCrawls != 0 || found.UnreadPages != 1 || strings.Contains(urlsOf(found), urls[1]) {
			t.Errorf("after %d deaths: %+v", deaths, found)
		}
		n.net.SetHook(nil)
		n.save("news", n.write(o, map[string]string{"/b": "lead<!-- other bytes -->"}), "")
		n.wantChanges("") // The page that was not read has not changed.
	})
}

func TestACrawlThatTakesManyJobsIsSearchedWhole(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		texts := map[string]string{}
		for page := range 12 { // Words that all differ take far more memory than their text.
			var text strings.Builder
			for word := range 5000 {
				fmt.Fprintf(&text, " p%dw%d", page, word)
			}
			texts[fmt.Sprint("/", page)] = "lead" + text.String()
		}
		var jobs atomic.Int64
		n.net.SetHook(func(call rpctest.Call) (none rpctest.Fault) {
			if r, ok := call.Request.(*wire.SearchWorkRequest); ok && r.Made != nil {
				jobs.Add(1)
			}
			return none
		})
		o := n.open(outlet{})
		n.save("news", n.write(o, texts), "")
		for range 2 { // before merging, and after
			for page := range len(texts) {
				if found := n.findIndexed(fmt.Sprintf("%s%%22p%dw7+p%[2]dw8%%22", searchNews, page)); urlsOf(found) != o.url(fmt.Sprint("/", page)) {
					t.Errorf("the words of page %d are found in %q", page, urlsOf(found))
				}
			}
			if found := n.find(searchNews + "lead&limit=5"); found.Total != len(texts) || len(found.Hits) != len(texts) || jobs.Load() < 4 {
				t.Errorf("after %d jobs it counts %d, and lists %s", jobs.Load(), found.Total, urlsOf(found))
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSearchIndexesGiveWayInAStoreThatIsNearlyFull(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		archived := n.save("news", n.write(n.open(outlet{}), map[string]string{"/a": "lead" + filler("a", 9000)}), "").Progress.Bytes
		n.findIndexed(searchNews + "lead")
		n.capacity = archived * 115 / 100
		n.restart("c0")
		n.await("the index has gone", func() bool { return n.storedBytes(indexing.Prefix) == 0 })
		if found := n.find(searchNews + "lead"); found.UnindexedCrawls != 1 || !strings.Contains(found.IndexingStopped, "store is nearly full") {
			t.Errorf("%+v", found)
		}
		n.capacity *= 10
		n.restart("c0")
		if found := n.findIndexed(searchNews + "lead"); found.Total != 1 {
			t.Errorf("with room: %+v", found)
		}
	})
}

func TestOneTenantsYearsOfCrawlsDelayNeitherItsNewCrawlNorAnothers(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const old = 100
		n.call("PATCH /v1/collections/news", `{"search": "off"}`, nil)
		o := n.open(outlet{})
		for run := range old {
			n.save("news", n.write(o, map[string]string{"/a": fmt.Sprint("lead run", run)}), "")
		}
		var museum api.Credentials
		library := n.token
		n.token = "operator"
		n.call("POST /v1/tenants", `{"name": "museum"}`, &museum)
		n.token = museum.Token
		n.call("POST /v1/collections", `{"name": "news"}`, nil)
		n.token = library
		n.slow.Store(true)
		n.call("PATCH /v1/collections/news", `{"search": "auto"}`, nil)
		for _, token := range []string{museum.Token, library} {
			n.token = token
			c := n.save("news", n.write(n.open(outlet{}), map[string]string{"/b": "copper"}), "")
			n.await("the new crawl is found", func() bool { return n.find(searchNews+"copper").Total == 1 })
			if waited := time.Since(*c.FinishedAt); waited > 10*second { // Each job reads for some seconds.
				t.Errorf("%s has waited for %v", c.Tenant, waited)
			}
		}
		if left := n.find(searchNews + "lead").UnindexedCrawls; left < old/2 {
			t.Errorf("only %d old crawls were still waiting", left)
		}
		if found := n.findIndexed(searchNews + "lead&limit=100"); found.Total != old {
			t.Errorf("it finds %d old texts", found.Total)
		}
	})
}
