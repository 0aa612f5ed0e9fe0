package faulttest

// These tests are of how backups and checks reach the runs that keep_days has pruned.

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
)

// backedUp counts the copies of a page in the files that WASAPI lists.
func (n *newsroom) backedUp(query string, o *outlet, path string) (copies int) {
	n.Helper()
	var body string
	n.edit(func() { _, body = o.page(path) })
	for _, file := range n.backUp(query) {
		warc := string(must(io.ReadAll(must(gzip.NewReader(strings.NewReader(file))))))
		if copies += strings.Count(warc, body); !strings.HasPrefix(warc, "WARC/1.1\r\nWARC-Type: warcinfo\r\n") {
			n.Errorf("a file begins with %.80q", warc)
		}
	}
	return copies
}

// loseFiles takes a crawl's WARC objects out of the store, and returns what puts them back.
func (n *newsroom) loseFiles(id string) (restore func()) { return n.lose("warc/"+id, ".warc.gz") }

func (n *newsroom) lose(prefix, suffix string) (restore func()) {
	lost := map[string][]byte{}
	n.await("there are files to lose", func() bool {
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, prefix) && strings.HasSuffix(object.Name, suffix) {
				lost[object.Name] = must(store.Read(n.ctx, n.store, object.Name))
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		return len(lost) > 0
	})
	return func() {
		for name, data := range lost {
			check(store.Write(n.ctx, n.store, name, data))
		}
	}
}

// verifiesAsDamaged asks as the command does.
func (n *newsroom) verifiesAsDamaged(id string) bool {
	n.Helper()
	var c api.Crawl
	n.call("POST /v1/crawls/"+id+"/verify", "", nil)
	n.await("the check ends", func() bool { c = api.Crawl{}; n.call("GET /v1/crawls/"+id, "", &c); return !c.Fixity.Verifying })
	return slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == crawl.WarnDamaged })
}

func (n *newsroom) awaitDamaged(want ...string) {
	n.Helper()
	n.await(fmt.Sprint("the damaged crawls are ", want), func() bool {
		var page api.CrawlPage
		n.call("GET /v1/crawls?warning=damaged", "", &page)
		for _, c := range page.Crawls {
			page.Damaged = append(page.Damaged, c.ID)
		}
		return slices.Equal(slices.Sorted(slices.Values(page.Damaged)), want)
	})
}

func TestABackupGetsWhatKeepDaysHasLeftAndNoRecordTwice(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{onlyNew, `"dedup_against": "collection"`, `"weight": 1`} {
		t.Run(settings, func(t *testing.T) {
			bothRetentions(t, func(n *newsroom) {
				o := n.open(outlet{listed: 6, articles: 7})
				publish := func() { o.articles++ }
				runs := n.pruneRuns(o, `"name": "weekly", `+settings, func() {}, publish, publish)
				for _, query := range []string{"", "?collection=weekly", "?crawl=" + runs[0], "?filename=" + runs[0], "?filename=*.warc.gz"} {
					if copies := n.backedUp(query, o, "/story/1"); copies != 1 {
						n.Errorf("the list %q has %d copies of the first article", query, copies)
					}
				}
				for article := 2; article <= 9; article++ {
					if n.backedUp("", o, fmt.Sprint("/story/", article)) == 0 {
						n.Errorf("the backup lacks article %d", article)
					}
				}
				pruned := time.Now().Add(-10 * time.Minute).UTC()
				if again := n.backUp("?crawl=" + runs[0] + "&crawl-time-after=" + pruned.Add(-time.Minute).Format(time.RFC3339)); len(again) > 0 {
					n.Errorf("%d files count as new", len(again))
				}
				for _, id := range runs {
					if n.verifiesAsDamaged(id) {
						n.Errorf("%s of %v is called damaged", id, runs)
					}
				}
				var listed api.CrawlPage
				if n.call("GET /v1/crawls", "", &listed); len(listed.Crawls) > 0 {
					n.Errorf("%d pruned runs are listed", len(listed.Crawls))
				}

				var page api.WebdataPage
				var other api.Credentials
				n.call("GET /wasapi/v1/webdata", "", &page)
				wantNone := func(whose string) {
					if answer := n.ask(&n.api, "GET "+must(url.Parse(page.Files[0].Locations[0])).Path, ""); answer.Code != http.StatusNotFound || len(n.backUp("")) > 0 {
						n.Errorf("%s has files, or a download gets %d", whose, answer.Code)
					}
				}
				own := n.token
				n.token = "operator"
				n.call("POST /v1/tenants", `{"name": "other"}`, &other)
				n.token = other.Token
				wantNone("another tenant")
				n.token = own
				var schedules struct{ Schedules []api.Schedule }
				n.call("GET /v1/schedules", "", &schedules)
				n.call("DELETE /v1/schedules/"+schedules.Schedules[0].ID, "", nil)
				n.call("DELETE /v1/collections/news?erase_pruned=true", "", nil)
				wantNone("a deleted collection")
				n.awaitEmpty()
			})
		})
	}
}

func TestABackupGetsTheOriginalsThatAPrunedRunKeepsForLaterOnes(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{listed: 6, articles: 7})
		var s api.Schedule
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "dedup": true, "keep_days": 0.005, "crawl": {"seeds": [%q]}}`, o.url("/")), &s)
		n.await("there is a run", func() bool { n.call("GET /v1/schedules/"+s.ID, "", &s); return s.LastCrawl != nil })
		first := n.ended(api.Crawl{ID: *s.LastCrawl})
		n.edit(func() { o.articles += 5 })
		n.awaitThinned(first)
		if copies := n.backedUp("", o, "/story/7"); copies != 1 || n.verifiesAsDamaged(first.ID) {
			n.Errorf("the backup has %d copies of an article that lasts, or its run is called damaged", copies)
		}
	})
}

func TestAPrunedRunsDamageIsListedUntilItIsMendedOrTheRunIsDeleted(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		runs := n.pruneRuns(o, onlyNew, func() {}, func() { o.articles++ })
		restore := n.loseFiles(runs[0])
		if !n.verifiesAsDamaged(runs[0]) {
			n.Error("a run without its files is called sound")
		}
		n.awaitDamaged(runs...) // The second has its style sheet from the first.
		if restore(); n.verifiesAsDamaged(runs[0]) {
			n.Error("a run that has been restored is called damaged")
		}
		n.awaitDamaged()

		n.loseFiles(runs[1])
		n.verifiesAsDamaged(runs[1])
		n.awaitDamaged(runs[1])
		n.call("DELETE /v1/crawls/"+runs[1], "", nil)
		n.awaitDamaged()
		n.wantCaptures(o.url("/story/4"), 0)
		n.await("it is erased", func() bool { return n.storedBytes("warc/"+runs[1]) == 0 })
		n.wantWhole(o, 1, 3)
	})
}

func TestDeletingAPrunedRunLeavesWhatOthersNeedOfIt(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		runs := n.pruneRuns(o, onlyNew, func() {}, func() { o.articles++ })
		n.verifiesAsDamaged(runs[0])
		n.call("DELETE /v1/crawls/"+runs[0], "", nil)
		for range 2 {
			n.wantCaptures(o.url("/story/1"), 0)
			if n.wantWhole(o, 4, 4); len(n.backUp("?crawl="+runs[0])) > 0 || n.backedUp("", o, "/story/1") > 0 {
				n.Error("its files are still listed")
			}
			time.Sleep(20 * time.Minute)
		}
	})
}

func TestDamageToALentEmbedShowsOnTheRunThatBorrowsIt(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		n.edit(func() { o.broken["/img/1-2.jpg"] = http.StatusForbidden })
		first := n.crawl(o, onlyNew)
		n.edit(func() { clear(o.broken) })
		lender := n.crawl(o, onlyNew)
		time.Sleep(time.Minute)
		restore := n.loseFiles(lender.ID)
		n.delete(lender)
		n.awaitDamaged(first.ID)
		if restore(); n.verifiesAsDamaged(first.ID) {
			n.Error("the warning outlasts the damage")
		}
		n.awaitThinned(lender)
		n.wantWhole(o, 1, 3)
	})
}

func TestAThinnedFileHasTheRequestOfAPOST(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		const script = `<script src="/app.js"></script>`
		o := n.open(outlet{special: map[string][2]string{"/": {"text/html", "<a href=/posting>Article</a>" + filler("home", 5000)}, "/posting": {"text/html", script}}})
		first := n.crawl(o, onlyNew+`, "render": "all"`)
		n.crawl(o, `"only_new": {"pages_s": 0}, "render": "all"`)
		n.wantAskedFor(o, "/query", false)
		n.delete(first)
		n.awaitThinned(first)
		n.as("operator", func() {
			if warc := gunzipped([]byte(strings.Join(n.backUp("?crawl="+first.ID), ""))); !strings.Contains(warc, "\r\n\r\narticle=7") {
				n.Errorf("it lacks that, and names the URL %d times", strings.Count(warc, "/query"))
			}
		})
	})
}

func TestAPrunedRunsFileHasTheRequestOfAPOST(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		o := n.open(outlet{special: map[string][2]string{"/": {"text/html", "<a href=/posting>Article</a>"}, "/posting": {"text/html", `<script src="/app.js"></script>`}}})
		run := n.pruneRuns(o, onlyNew+`, "render": "all"`, func() {}, func() {})[0]
		if warc := must(io.ReadAll(must(gzip.NewReader(strings.NewReader(strings.Join(n.backUp("?crawl="+run), "")))))); !strings.Contains(string(warc), "\r\n\r\narticle=7") {
			n.Errorf("it lacks that, and names the URL %d times", strings.Count(string(warc), "/query"))
		}
	})
}
