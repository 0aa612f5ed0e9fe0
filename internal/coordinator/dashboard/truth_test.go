package dashboard_test

// What the dashboard says of a change, a deletion or a block is so, also in trouble.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// meddle has a script answer the page's changes. In that, send makes the call, and silence waits until it is given up.
func (b *tab) meddle(script string) {
	b.js(`window.real ??= fetch;
		window.tries = 0;
		window.fetch = async (path, call) => {
			const send = () => real(path, call);
			const silence = () => new Promise((_, reject) => (call.signal.aborted ? reject() : call.signal.addEventListener("abort", reject)));
			if (call.method === "GET") return send();
			tries++;
			%s
		}; 0`, script)
}

func openFinished(t *testing.T) (*localtest.Cluster, *tab, string) {
	cluster, b := open(t)
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 1))).ID
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	return cluster, b, id
}

func TestAChangeDoesNotWaitForASilentCoordinator(t *testing.T) {
	_, b, _ := openFinished(t)
	b.press("Describe…")
	b.fill("Rights", "Mine")
	b.meddle(`if (tries > 1) return send();
		return silence().finally(() => { window.ended = call.signal.reason.name });`)
	b.save()
	if ended := b.js(`ended`); ended != "AbortError" {
		t.Errorf("the silent try ended with %s", ended)
	}
}

func TestTheUsersOwnChangeIsNeverBlamedOnAColleague(t *testing.T) {
	_, b, _ := openFinished(t)
	b.press("Describe…")
	b.fill("Rights", "Unconfirmed")
	b.meddle(fmt.Sprintf(`return Response.json({ type: %q, result: await (await send()).json() }, { status: 503 });`, api.ProblemUnconfirmed))
	b.save()
	b.sees("in force, but not yet safe")
	b.sees("Unconfirmed")

	b.press("Describe…")
	b.fill("Rights", "Unanswered")
	b.meddle(`await send();
		return Response.json({ detail: "too many calls" }, { status: 429 });`) // as for the repeat of a try whose answer was lost
	b.press("Save")
	b.sees("too many calls")
	b.meddle(`return send();`)
	b.save()
	if strings.Contains(b.js(`document.body.innerText`), "not yet safe") {
		t.Error("a confirmed change has left the doubt")
	}
}

func TestGoingBackEndsADeletionThatHasNoAnswer(t *testing.T) {
	_, b, _ := openFinished(t)
	b.meddle(`return silence();`)
	b.press("Delete")
	b.press("Delete for good")
	b.js(`[...document.querySelectorAll("dialog button")].find((each) => each.textContent === "Go back").click()`)
	b.sees("is not sent again. It may have been made all the same")
}

func TestDeletingAndLiftingSayWhatTheyDo(t *testing.T) {
	cluster, b := open(t)
	operator, ctx := cluster.Operator, t.Context()
	must(operator.CreateCollection(ctx, api.CollectionRequest{Name: "news", CollectionPatch: api.CollectionPatch{Access: new(api.AccessPublic)}}))
	request := localtest.Hasty(localtest.Seed("a.test", 1))
	request.Collection, request.Limits.MaxBodyBytes = "news", new(int64(2000))
	first := cluster.Finished(t, request).ID
	retry := cluster.Await(t, must(operator.RetryCrawl(ctx, first, api.CrawlPatch{})).ID).ID
	for _, url := range []string{"a.test/1/1", "*.a.test"} {
		must(operator.CreateBlock(ctx, api.BlockRequest{URL: url}))
	}
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, retry)
	b.press("Share")
	b.sees("This site has blocks")
	b.press("Done")
	b.press("Delete")
	b.sees("this is the only copy")
	b.sees("anyone has cited stop working")
	b.press("Go back")
	b.press("Blocks")
	b.press("Lift")
	b.sees("These remain at that site")
}

func TestAListedSeedWithoutASchemeIsNoFailureAndStaysBare(t *testing.T) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.URL) }))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	request := localtest.Hasty()
	request.SeedList = must(cluster.Operator.CreateSeedList(t.Context(), []byte("http://a.test/\ntown.test/a\ntown.test/b\n"))).ID
	id := cluster.Finished(t, request).ID
	if _, err := cluster.Operator.RetryCrawl(t.Context(), id, api.CrawlPatch{}); client.StatusOf(err) != http.StatusConflict {
		t.Errorf("a retry has something to fetch: %v", err)
	}
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	b.sees("Saved\n3\nFailed\n0")
	b.press("Crawl again…")
	b.focus("Seeds")
	if seeds := b.js(`document.activeElement.value.split("\n").sort().join(" ")`); seeds != "http://a.test/ town.test/a town.test/b" {
		t.Errorf("it would crawl %s", seeds)
	}
}

func TestACopyHasAllTheSeedsOfALongListThatTheCrawlHasNotTried(t *testing.T) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.URL) }))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	const seeds = 50_001
	var list []byte
	for n := range seeds {
		list = fmt.Appendf(list, "http://a.test/%d\n", n)
	}
	request := localtest.Hasty()
	request.SeedList, request.Limits.MaxPages = must(cluster.Operator.CreateSeedList(t.Context(), list)).ID, api.Nullable[int64]{Sent: true, Value: new(int64(2))}
	id := cluster.Finished(t, request).ID
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	b.press("Crawl again…")
	b.sees("Its 50,001 seeds")
	b.press("Start crawl")
	b.sees("Crawl again…")
	copied := path.Base(b.js(`location.hash`))
	if c := must(cluster.Operator.Crawl(t.Context(), copied)); copied == id || c.SeedCount != seeds {
		t.Errorf("%s, the copy of %s, has %d seeds", copied, id, c.SeedCount)
	}
}

func TestNamesAndComplaintsSuitAnyLanguageAndUnit(t *testing.T) {
	_, b := open(t)
	b.js(`void Promise.all(["settings", "fields"].map((name) => import("/static/" + name + ".js"))).then((all) => Object.assign(window, ...all))`)
	localtest.Eventually(t, "the modules are there", func() bool { return b.js(`typeof nameFor`) == "function" })
	for script, want := range map[string]string{
		`nameFor("Спорт 2026") === nameFor("Выборы 2026")`:            "false",
		`nameFor("Élections 2026")`:                                   "elections-2026",
		`inWords("its max_bytes is 500")`:                             "its limit of storage, in bytes, is 500",
		`complaintAbout("limits.max_bytes", "expected number >= 1")`:  "it must be above 0 MiB",
		`inWords("send them again, or remove them with {} and null")`: "send them again",
	} {
		if got := b.js(`(%s)`, script); got != want {
			t.Errorf("%s is %q, want %q", script, got, want)
		}
	}
}

func TestASiteWithOnlyHTTPIsViewedThereAndItsUnsentSessionIsWarnedOf(t *testing.T) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.URL) }))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	request := localtest.Hasty("town.test")
	request.Session = []byte(`{"cookies": [{"name": "sid", "value": "fedcba9876543210", "domain": "town.test", "path": "/"}]}`)
	id := cluster.Finished(t, request).ID
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	b.sees(crawl.WarningCode("session_not_sent").Advice()[:30])
	// This cluster has no viewer, so the test asks what View and Share would.
	b.js(`void import("/static/captures.js").then(async ({ frontPage }) => { window.viewed = await frontPage(%s) })`, must(json.Marshal(must(cluster.Operator.Crawl(t.Context(), id)))))
	localtest.Eventually(t, "the page is viewed by http", func() bool { return b.js(`window.viewed`) == "http://town.test/" })
}

func TestShareCitesTheSeedAndNoVariantOfIt(t *testing.T) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "<html>%s <a href=http://town.test/>Home</a>", r.Host)
	}))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	must(cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: "town", CollectionPatch: api.CollectionPatch{Access: new("public")}}))
	request := localtest.Hasty("http://www.town.test/")
	request.Collection = "town"
	id := cluster.Finished(t, request).ID
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	b.press("Share")
	if link := b.value("Link to cite"); !strings.HasSuffix(link, "/http://www.town.test/") {
		t.Errorf("it cites %s", link)
	}
}
