package faulttest

// These tests are of which captures only_new, deduplication and keep_days may count on.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

const signedIn = `"headers": {"Authorization": "Bearer 0123456789"}`

func (n *newsroom) wantAskedFor(o *outlet, path string, want bool) {
	n.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	if o.asked[path] > 0 != want {
		n.Errorf("%s was asked for %d times", path, o.asked[path])
	}
}

func TestAnArticleIsFetchedAgainOnceItsCaptureIsKnownToBeLost(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		lost := n.crawl(o, onlyNew)
		time.Sleep(time.Minute)
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "warc/"+lost.ID) && strings.HasSuffix(object.Name, ".warc.gz") {
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		n.call("POST /v1/crawls/"+lost.ID+"/verify", "", nil)
		n.await("it warns", func() bool { n.call("GET /v1/crawls/"+lost.ID, "", &lost); return len(lost.Warnings) > 0 })
		n.crawl(o, onlyNew+`, "scope": {"exclude": ["css"]}`) // It would read that, and find the damage itself.
		n.wantAskedFor(o, "/story/3", true)
	})
}

func TestANoticeInPlaceOfAPageIsAskedForAgainButNotForEver(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		n.edit(func() {
			o.special = map[string][2]string{
				"/story/2":     {"text/html", "<title>Page not found | The Gazette</title>"},
				"/story/3":     {"text/html", "<title>The Gazette - Sign in</title>"},
				"/img/3-1.jpg": {"text/html", "Nothing here"},
				"/feed/":       {"text/html", "Back in a minute"},
			}
		})
		n.crawl(o, onlyNew)
		n.edit(func() { delete(o.special, "/story/2"); delete(o.special, "/img/3-1.jpg") })
		n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/story/2", true)
		n.wantAskedFor(o, "/img/3-1.jpg", true)
		for range 8 {
			n.crawl(o, onlyNew)
			n.wantAskedFor(o, "/story/2", false)
		}
		n.wantAskedFor(o, "/story/3", false)
	})
}

func TestAFeedIsFetchedAgainAfterAPageHasStoodInItsPlace(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		for _, special := range []map[string][2]string{nil, {"/feed/": {"text/html", "Back in a minute"}}, nil} {
			n.edit(func() { o.special = special })
			n.crawl(o, onlyNew)
			n.wantAskedFor(o, "/feed/", true)
		}
	})
}

func TestWhatFailedBehindASeedsRedirectIsTriedAgain(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		old := n.open(outlet{movedTo: o.url("")})
		n.edit(func() { o.broken["/story/2"] = http.StatusForbidden })
		n.crawl(old, onlyNew)
		n.edit(func() { clear(o.broken); o.articles = 9 })
		n.crawl(old, onlyNew)
		n.wantWhole(o, 2, 3)
	})
}

func TestSignedInAndPlainCrawlsShareNoOriginals(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const plain = `"name": "plain"`
		for _, pair := range [][2]string{{signedIn, plain}, {plain, signedIn}, {signedIn, signedIn}, {plain, plain}} {
			for _, byID := range []bool{true, false} {
				o := n.open(smallOutlet())
				base := n.crawl(o, pair[0]).ID
				if !byID {
					base = "collection"
				}
				later := n.crawl(o, fmt.Sprintf(`%s, "dedup_against": %q`, pair[1], base))
				if shares := strings.Contains(n.ask(&n.api, "GET /v1/crawls/"+later.ID+"/cdxj", "").Body.String(), "warc/revisit"); shares != (pair[0] == pair[1]) {
					n.Errorf("%v against %s has revisits: %v", pair, base, shares)
				}
			}
		}
	})
}

// pruneRuns has a schedule make one run after each change of an outlet, and then prune them all. That must take no capture and no byte.
func (n *newsroom) pruneRuns(o *outlet, settings string, changes ...func()) (runs []string) {
	n.Helper()
	var s api.Schedule
	n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "crawl": {"seeds": [%q], "collection": "news", %s}}`, o.url("/"), settings), &s)
	for _, change := range changes {
		n.edit(change)
		n.await("there is another run", func() bool {
			n.call("GET /v1/schedules/"+s.ID, "", &s)
			return s.LastCrawl != nil && !strings.Contains(fmt.Sprint(runs), *s.LastCrawl)
		})
		runs = append(runs, n.ended(api.Crawl{ID: *s.LastCrawl}).ID)
	}
	listed := func() string {
		return n.ask(&n.api, "GET /v1/collections/news/cdx?fl=url,timestamp,status,digest&url="+o.host+"/*", "").Body.String()
	}
	before := listed()
	n.call("PATCH /v1/schedules/"+s.ID, `{"cron": "@yearly", "keep_days": 0.00001}`, nil)
	time.Sleep(10 * time.Minute)
	if after := listed(); after != before || !strings.Contains(before, o.host) {
		n.Errorf("before pruning the collection had\n%s\nand now it has\n%s", before, after)
	}
	for _, id := range runs {
		if n.storedBytes("warc/"+id+"/"+id) == 0 || n.storedBytes("warc/"+id+"/kept-") > 0 {
			n.Errorf("the run %s no longer has its own files", id)
		}
		if answer := n.ask(&n.api, "GET /v1/crawls/"+id, ""); answer.Code != http.StatusNotFound {
			n.Fatalf("a run that keep_days should have pruned answers %d", answer.Code)
		}
	}
	return runs
}

func TestKeepDaysTakesNoLastRealCapture(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*outlet){
		"a parked domain": func(o *outlet) {
			o.special = map[string][2]string{"/story/1": {"text/html", strings.Repeat("Buy this name. ", 60)}}
		},
		"a picture is missing": func(o *outlet) { o.broken["/img/1-2.jpg"] = http.StatusNotFound },
		"a page for signing in": func(o *outlet) {
			o.broken["/story/1"], o.special = http.StatusFound, map[string][2]string{"/story/1/": {"text/html", "Who are you?"}}
		},
		"only the front page had a picture": func(o *outlet) { o.shared = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o := n.open(outlet{listed: 1, images: 2, shared: 1, articles: 1})
				n.pruneRuns(o, `"name": "weekly"`, func() {}, func() { spoil(o) }, func() {})
				n.edit(func() { clear(o.broken); o.special, o.shared = nil, 1 })
				n.replay(o, "1999", "/story/1")
			})
		})
	}
}

func TestTheReleaseOfAPrunedRunCanBeGivenAndTakenBack(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		run := n.pruneRuns(o, signedIn, func() {})[0]
		for _, step := range []struct {
			method string
			want   int
		}{{"POST", http.StatusOK}, {"DELETE", http.StatusNotFound}} {
			n.call(step.method+" /v1/crawls/"+run+"/release", "", nil)
			if answer := n.ask(&n.public, "GET /library/news/2000id_/"+o.url("/story/3"), ""); answer.Code != step.want {
				n.Errorf("after %s its article answers %d", step.method, answer.Code)
			}
		}
	})
}

func TestWhatAScriptHasLeftToAnEarlierRunStaysWithItsOwnEmbeds(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		o := n.open(outlet{listed: 1, articles: 1, scripted: true, special: map[string][2]string{"/more/story/1": {"text/css", `p{background:url("/phone.jpg")}`}}})
		first := n.crawl(o, onlyNew+`, "render": "all"`)
		n.crawl(o, `"only_new": {"pages_s": 0}, "render": "all"`)
		n.wantAskedFor(o, "/more/story/1", false)
		n.delete(first)
		n.awaitThinned(first)
		n.replay(o, "2001", "/more/story/1")
	})
}
