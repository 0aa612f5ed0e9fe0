package faulttest

// These tests are of pruned runs whose marks have left the ledger.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// watchKeys returns what lists the ledger's keys that have been written from now on, and name one of some crawls.
func (n *newsroom) watchKeys() func(ids []string) []string {
	var keys sync.Map
	n.kv.Observe(func(_ uint64, changes []kv.Entry) {
		for _, e := range changes {
			if keys.Store(e.Key, true); e.Version == 0 {
				keys.Delete(e.Key)
			}
		}
	})
	return func(ids []string) (found []string) {
		for key := range keys.Range {
			if slices.ContainsFunc(ids, func(id string) bool { return strings.Contains(key.(string), id) }) {
				found = append(found, key.(string))
			}
		}
		return found
	}
}

// retiredRuns returns three pruned runs, each with an article of its own, once the ledger has no key of them. A fourth run follows them.
func (n *newsroom) retiredRuns(o *outlet, settings string) []string {
	n.Helper()
	keysOf, publish := n.watchKeys(), func() { o.articles++ }
	runs := n.pruneRuns(o, settings, func() {}, publish, publish, publish)[:3]
	n.await("the ledger has no key of the runs", func() bool { return len(keysOf(runs)) == 0 })
	n.restart("c0")
	return runs
}

func (n *newsroom) wantStatus(status int, request, body string) {
	n.Helper()
	if answer := n.ask(&n.api, request, body); answer.Code != status {
		n.Errorf("%s answers %d, and not %d: %.200s", request, answer.Code, status, answer.Body)
	}
}

func (n *newsroom) use() api.TenantUse {
	var me api.Identity
	n.call("GET /v1/me", "", &me)
	return *me.Use
}

func (n *newsroom) deleteCollection(name string) {
	var list struct{ Schedules []api.Schedule }
	n.call("GET /v1/schedules", "", &list)
	for _, s := range list.Schedules {
		n.call("DELETE /v1/schedules/"+s.ID, "", nil)
	}
	n.call("DELETE /v1/collections/"+name+"?erase_pruned=true", "", nil)
}

func TestRunsThatKeepDaysHasKeptTakeNoRoomInTheLedger(t *testing.T) {
	t.Parallel()
	byAge, byCount := upkeep.DefaultPolicy(), upkeep.DefaultPolicy()
	byAge.KeepEnded, byCount.MaxEnded = 15*time.Minute, 0
	for _, policy := range []upkeep.Policy{byAge, byCount} {
		inNewsroom(t, policy, func(n *newsroom) {
			o := n.open(smallOutlet())
			runs := n.retiredRuns(o, onlyNew+`, "name": "weekly"`)
			n.wantWhole(o, 1, 6)
			for _, request := range []string{"GET %s", "GET %s/warc", "POST %s/retry", "PATCH %s"} {
				n.wantStatus(http.StatusNotFound, fmt.Sprintf(request, "/v1/crawls/"+runs[1]), `{}`)
			}
			n.wantStatus(http.StatusUnprocessableEntity, "POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "dedup_against": %q}`, o.url("/"), runs[1]))
			for _, query := range []string{"", "?collection=news", "?name=weekly"} {
				var listed api.CrawlPage
				if n.call("GET /v1/crawls"+query, "", &listed); len(listed.Crawls) > 0 {
					n.Errorf("the list %q has %d pruned runs", query, len(listed.Crawls))
				}
			}
			if copies := n.backedUp("?collection=weekly", o, "/story/4"); copies != 1 {
				n.Errorf("a backup gets %d copies of an article", copies)
			}
			if name := linesOf(n.ask(&n.api, "GET /v1/collections/news/cdx?url="+o.url("/story/4"), "").Body.String())[0].Filename; name == runs[1]+".warc.gz" {
				n.Errorf("an article is said to lie in %s, which cannot be downloaded", name)
			}
			n.deleteCollection("news")
			n.await("nothing is stored or charged", func() bool { return n.storedBytes("warc/") == 0 && n.use().Bytes == 0 })
		})
	}
}

func TestARunWhoseMarkHasRetiredStaysWithheldUntilItIsReleased(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		runs := n.retiredRuns(o, signedIn)
		isPublic := func() bool {
			return n.ask(&n.public, "GET /library/news/1999id_/"+o.url("/story/4"), "").Code == http.StatusOK
		}
		n.loseUnseen("collections/") // The index is made again from the runs' records.
		n.await("its owner finds the front pages", func() bool {
			return strings.Count(n.ask(&n.api, "GET /v1/collections/news/cdx?url="+o.url("/"), "").Body.String(), `"status"`) == 4
		})
		if n.ask(&n.public, "GET /library/news/1999id_/"+o.url("/"), "").Code == http.StatusOK || isPublic() {
			n.Error("a signed-in run is public")
		}
		n.call("POST /v1/crawls/"+runs[1]+"/release", "", nil)
		n.await("its front page is public", func() bool {
			return len(linesOf(n.ask(&n.public, "GET /library/news/cdx?url="+o.url("/"), "").Body.String())) == 1
		})
	})
}

func TestARunWhoseMarkHasRetiredCanBeVerifiedAndDeleted(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		runs := n.retiredRuns(o, `"name": "weekly"`)
		charged := n.use().Bytes
		if n.loseFiles(runs[1]); !n.verifiesAsDamaged(runs[1]) {
			n.Error("a run without its files is called sound")
		}
		var c api.Crawl
		if n.call("GET /v1/crawls/"+runs[1], "", &c); !c.Pruned {
			n.Error("it is not shown as pruned")
		}
		n.call("DELETE /v1/crawls/"+runs[1], "", nil)
		n.wantCaptures(o.url("/"), 3)
		n.wantStatus(http.StatusNotFound, "GET /v1/crawls/"+runs[1], "")
		n.awaitErased(runs[1])
		if n.use().Bytes >= charged {
			n.Error("it is still charged")
		}
		n.deleteCollection("news")
		n.await("nothing is stored or charged", func() bool { return n.storedBytes("warc/") == 0 && n.use().Bytes == 0 })
	})
}

func TestARetiredMarkOutlastsTheLossOfTheCatalogsIndex(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		runs := n.retiredRuns(o, onlyNew)
		n.loseUnseen("catalog/")
		n.await("the index is made again", func() bool { return n.ask(&n.api, "GET /wasapi/v1/webdata", "").Code == http.StatusOK })
		n.wantStatus(http.StatusNotFound, "GET /v1/crawls/"+runs[1], "")
		if copies := n.backedUp("", o, "/story/4"); copies != 1 {
			n.Errorf("a backup gets %d copies of an article", copies)
		}
		n.deleteCollection("news")
		n.await("nothing is stored or charged", func() bool { return n.storedBytes("warc/") == 0 && n.use().Bytes == 0 })
	})
}

func TestTheLeaderFindsTheMarksOfACollectionThatWasDeletedWhileTheCatalogWasUnreadable(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		n.retiredRuns(n.open(smallOutlet()), onlyNew)
		restore := n.loseUnseen("catalog/")
		n.deleteCollection("news")
		restore()
		n.await("nothing is stored or charged", func() bool { return n.storedBytes("warc/") == 0 && n.use().Bytes == 0 })
	})
}
