package faulttest

// These tests are of how an admin finds, moves and erases pruned runs, and of the runs that keep_days spares.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// schedule makes one that runs only when it is asked to.
func (n *newsroom) schedule(o *outlet, settings string) string {
	var s api.Schedule
	n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "@yearly", "crawl": {"seeds": [%q], %s}}`, o.url("/"), settings), &s)
	return s.ID
}

func (n *newsroom) runNow(schedule string) (run api.Crawl) {
	n.Helper()
	n.call("POST /v1/schedules/"+schedule+"/run", "", &run)
	return n.ended(run)
}

// pruneAll gives keep_days ten minutes for all runs of a schedule.
func (n *newsroom) pruneAll(schedule string) {
	n.call("PATCH /v1/schedules/"+schedule, `{"keep_days": 0.00001}`, nil)
	time.Sleep(10 * time.Minute)
	n.call("PATCH /v1/schedules/"+schedule, `{"keep_days": null}`, nil)
}

// prunedIn reads the whole list in small pages, the newest first.
func (n *newsroom) prunedIn(collection string) (runs []api.Crawl) {
	n.Helper()
	for cursor := new(""); cursor != nil; {
		var page api.CrawlPage
		n.call("GET /v1/crawls?pruned=true&limit=2&collection="+collection+"&cursor="+*cursor, "", &page)
		runs, cursor = append(runs, page.Crawls...), page.Next
	}
	return runs
}

func (n *newsroom) wantPruned(collection string, want ...string) {
	n.Helper()
	var got []string
	for _, run := range slices.Backward(n.prunedIn(collection)) {
		if got = append(got, run.ID); !run.Pruned || run.Collection != collection {
			n.Errorf("%s is listed in %s as a crawl of %q with pruned: %v", run.ID, collection, run.Collection, run.Pruned)
		}
	}
	if !slices.Equal(got, want) {
		n.Errorf("the pruned runs of %s are %v, and not %v", collection, got, want)
	}
}

// threePrunedRuns have the articles up to 3, 4 and 5. Their schedule is deleted.
func (n *newsroom) threePrunedRuns(o *outlet, settings string) []string {
	publish := func() { o.articles++ }
	runs := n.pruneRuns(o, settings, func() {}, publish, publish)
	var list api.SchedulePage
	n.call("GET /v1/schedules", "", &list)
	n.call("DELETE /v1/schedules/"+list.Schedules[0].ID, "", nil)
	return runs
}

func TestACollectionWithPrunedRunsIsDeletedOnlyOnceTheyAreMovedOrErased(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		n.call("POST /v1/collections", `{"name": "renamed", "access": "public"}`, nil)
		runs := n.threePrunedRuns(o, onlyNew+`, "dedup_against": "collection"`)
		wantRefusal := func(count int) {
			n.Helper()
			answer := n.ask(&n.api, "DELETE /v1/collections/news", "")
			if answer.Code != http.StatusConflict || !strings.Contains(answer.Body.String(), fmt.Sprint("it has ", count, ",")) {
				n.Fatalf("with %d pruned runs, deleting answers %d %s", count, answer.Code, answer.Body)
			}
		}
		n.wantPruned("news", runs...)
		wantRefusal(3)
		n.wantStatus(http.StatusUnprocessableEntity, "PATCH /v1/crawls/"+runs[1], `{"collection": null}`)
		n.wantStatus(http.StatusUnprocessableEntity, "PATCH /v1/crawls/"+runs[1], `{"collection": "renamed", "name": "new"}`)
		n.wantStatus(http.StatusUnprocessableEntity, "GET /v1/crawls?pruned=true", "")

		n.move(api.Crawl{ID: runs[1]}, "renamed")
		n.wantPruned("news", runs[0], runs[2])
		n.wantPruned("renamed", runs[1])
		wantRefusal(2)
		n.wantCaptures(o.url("/story/4"), 0)
		n.call("DELETE /v1/crawls/"+runs[2], "", nil)
		wantRefusal(1)
		n.move(api.Crawl{ID: runs[0]}, "renamed")
		n.call("DELETE /v1/collections/news", "", nil)

		n.shown = "renamed"
		for range 2 {
			n.wantWhole(o, 1, 4)
			n.wantPruned("renamed", runs[:2]...)
			if n.backedUp("", o, "/story/4") != 1 || n.backedUp("", o, "/story/5") != 0 {
				n.Error("WASAPI lacks a run that was moved, or has one that was erased")
			}
			time.Sleep(20 * time.Minute)
			n.restart("c0")
		}
		n.wantStatus(http.StatusConflict, "DELETE /v1/collections/renamed", "")
		n.deleteCollection("renamed")
		n.awaitEmpty()
	})
}

func TestAPrunedRunThatIsMovedStaysWithheld(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		n.call("POST /v1/collections", `{"name": "renamed", "access": "public"}`, nil)
		n.move(api.Crawl{ID: n.threePrunedRuns(o, signedIn)[0]}, "renamed")
		n.shown = "renamed"
		for range 2 {
			if n.wantCaptures(o.url("/story/3"), 1); strings.Contains(n.publicBodies(o.url("/story/3")), "/img/3-1.jpg") {
				n.Error("a signed-in run is public")
			}
			time.Sleep(20 * time.Minute)
			n.restart("c0")
		}
	})
}

func TestOnlyAnAdminOfItsTenantMovesOrErasesAPrunedRun(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.call("POST /v1/collections", `{"name": "renamed"}`, nil)
		runs := n.threePrunedRuns(n.open(smallOutlet()), onlyNew)
		var curator, stranger struct{ Token string }
		n.call("PATCH /v1/collections/news", `{"access": "private"}`, nil)
		n.call("POST /v1/tokens", `{"name": "curator", "role": "curator"}`, &curator)
		n.as("operator", func() { n.call("POST /v1/tenants", `{"name": "other"}`, &stranger) })
		for token, status := range map[string]int{curator.Token: http.StatusForbidden, stranger.Token: http.StatusNotFound} {
			n.as(token, func() {
				n.wantStatus(status, "PATCH /v1/crawls/"+runs[0], `{"collection": "renamed"}`)
				n.wantStatus(status, "DELETE /v1/crawls/"+runs[0], "")
			})
		}
		n.as(stranger.Token, func() { n.wantPruned("news") })
		n.wantPruned("news", runs...)
	})
}

func TestKeepDaysSparesARunThatHasLeftItsCollectionOrOutlivedIt(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		schedule := n.schedule(o, `"name": "weekly"`)
		never := n.runNow(schedule)
		n.call("PATCH /v1/schedules/"+schedule, `{"crawl": {"collection": "news"}}`, nil)
		n.pruneAll(schedule)
		n.wantStatus(http.StatusOK, "GET /v1/crawls/"+never.ID, "") // It looks like a run that an earlier format has moved out.
		var running api.Crawl
		n.call("POST /v1/schedules/"+schedule+"/run", "", &running)
		n.call("PATCH /v1/crawls/"+running.ID, `{"collection": null}`, nil)
		spared := []api.Crawl{n.ended(running), n.runNow(schedule)}
		n.call("PATCH /v1/crawls/"+spared[1].ID, `{"collection": null}`, nil)
		for range 35 { // More than one step of pruning takes.
			spared = append(spared, n.runNow(schedule))
		}
		n.call("PATCH /v1/schedules/"+schedule, `{"crawl": {"collection": null}}`, nil)
		n.call("DELETE /v1/collections/news", "", nil)
		n.call("PATCH /v1/crawls/"+spared[2].ID, `{"name": "renamed"}`, nil)
		time.Sleep(5 * time.Minute)
		n.restart("c0")
		n.pruneAll(schedule)
		n.awaitErased(never.ID)
		for _, run := range spared {
			n.wantStatus(http.StatusOK, "GET /v1/crawls/"+run.ID, "")
		}
	})
}

// importRevisitsOf returns an import whose revisits have their originals in a run.
func (n *newsroom) importRevisitsOf(o *outlet, run api.Crawl) api.Crawl {
	time.Sleep(time.Minute)
	later := n.crawl(o, fmt.Sprintf(`"dedup_against": %q`, run.ID))
	file := n.ask(&n.api, "GET /v1/crawls/"+later.ID+"/warc", "").Body.String()
	n.delete(later)
	return n.imported("later.warc.gz", file)
}

func TestErasingPrunedRunsWithTheirCollectionLeavesWhatAnImportMayNeed(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		bothRetentions(t, func(n *newsroom) {
			o := n.open(smallOutlet())
			schedule := n.schedule(o, `"collection": "news"`)
			run := n.runNow(schedule)
			revisits, restore := n.importRevisitsOf(o, run), func() {}
			if n.pruneAll(schedule); isDamaged {
				restore = n.loseUnseen("warc/" + revisits.ID)
			}
			n.deleteCollection("news")
			time.Sleep(20 * time.Minute)
			n.wantHeld(run.ID, map[bool]string{false: "needed", true: "damage"}[isDamaged])
			restore()
			n.move(revisits, "other")
			n.shown = "other"
			n.await("the import finds its originals", func() bool { return strings.Contains(n.publicBodies(o.url("/story/3")), "<img") })
			n.delete(revisits)
			n.awaitEmpty()
		})
	}
}

func TestPruningChangesNothingInTheListOfChanges(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		paper, council := n.open(outlet{special: map[string][2]string{}}), n.open(outlet{special: map[string][2]string{}})
		papers, councils := n.schedule(paper, `"collection": "news"`), n.schedule(council, `"collection": "news"`)
		for articles := 1; articles <= 3; articles++ {
			n.links(paper, "/", stories(1, articles)...)
			n.links(council, "/", stories(1, articles)...)
			n.runNow(councils)
			n.runNow(papers)
			before := n.changes("")
			n.pruneAll(papers)
			if after := n.changes(""); fmt.Sprint(idsOf(after)) != fmt.Sprint(idsOf(before)) || articles > 1 && len(after) == 0 {
				n.Fatalf("the changes %v have become %v", idsOf(before), idsOf(after))
			}
		}
	})
}

func idsOf(changes []api.Change) (ids []string) {
	for _, c := range changes {
		ids = append(ids, fmt.Sprint(c.Kind, " ", c.URL, " ", c.After))
	}
	return ids
}

func TestASchedulesAnswerAdvisesDedupBesideKeepDays(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		schedule := n.schedule(n.open(smallOutlet()), `"collection": "news"`)
		for _, step := range []struct {
			patch   string
			advises bool
		}{{`{"keep_days": 30}`, true}, {`{"dedup": true}`, false}, {`{"dedup": false, "crawl": {"collection": null}}`, false}} {
			var s api.Schedule
			if n.call("PATCH /v1/schedules/"+schedule, step.patch, &s); strings.Contains(s.Advice, "dedup") != step.advises {
				n.Errorf("after %s the advice is %q", step.patch, s.Advice)
			}
		}
	})
}
