package faulttest

// These tests are of deleted crawls whose files stay.

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// wantHeld looks both at the tenant's use and at the crawl's status.
func (n *newsroom) wantHeld(id, reason string) {
	n.Helper()
	held := n.use().Held
	i := slices.IndexFunc(held, func(h api.HeldCrawl) bool { return h.Crawl == id && h.Reason == reason && h.Bytes > 0 })
	if status := n.ask(&n.api, "GET /v1/crawls/"+id, ""); i < 0 || status.Code != http.StatusNotFound || !strings.Contains(status.Body.String(), held[i].Advice) {
		n.Errorf("it is not held for %s: %+v, and its status is %s", reason, held, status.Body)
	}
}

func (n *newsroom) awaitErased(id string) {
	n.Helper()
	n.await("it is erased", func() bool { return n.storedBytes("warc/"+id) == 0 && len(n.use().Held) == 0 })
}

func TestADeletedCrawlStaysWhileDamageHidesWhetherAnImportNeedsIt(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"import", "crawl", "records"} {
		for _, end := range []string{"mend", "delete the import", "discard later", "discard at once"} {
			t.Run(lost+"/"+end, func(t *testing.T) {
				whenRetired(t, func(n *newsroom) {
					o := n.open(smallOutlet())
					originals, revisits := n.restoredRun(o)
					restore := n.loseUnseen(map[string]string{"import": "warc/" + revisits.ID, "crawl": "warc/" + originals.ID + "/", "records": "ended/segments/"}[lost])
					discard := func(c api.Crawl) { n.call("DELETE /v1/crawls/"+c.ID+"?discard=true", "", nil) }
					if end == "discard at once" {
						discard(originals)
						n.await("it is not held", func() bool { return len(n.use().Held) == 0 })
						n.awaitErased(originals.ID)
						return
					}
					n.delete(originals)
					time.Sleep(15 * time.Minute)
					switch n.wantHeld(originals.ID, "damage"); end {
					case "mend":
						restore()
						time.Sleep(5 * time.Minute)
						n.wantHeld(originals.ID, "needed")
						n.wantCaptures(o.url("/story/3"), 1)
						n.replay(o, "2001", "/story/3")
						n.delete(revisits)
					case "delete the import":
						discard(revisits)
					default:
						discard(originals)
					}
					n.awaitErased(originals.ID)
				})
			})
		}
	}
}

func TestAnImportGetsItsOriginalsOnceDamageIsMendedThatHidThemAtAMove(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"move the crawl", "move the import", "disband and move the import"} {
		for _, lost := range []string{"import", "crawl"} {
			t.Run(steps+"/"+lost, func(t *testing.T) {
				bothRetentions(t, func(n *newsroom) {
					o := n.open(smallOutlet())
					originals, revisits := n.restoredRun(o)
					restore := n.loseUnseen("warc/" + map[string]string{"import": revisits.ID, "crawl": originals.ID}[lost])
					if strings.HasPrefix(steps, "disband") {
						n.deleteCollection("news")
					}
					if steps == "move the crawl" {
						n.move(originals, "other")
					} else {
						n.move(revisits, "other")
						n.shown = "other"
					}
					time.Sleep(15 * time.Minute)
					restore()
					time.Sleep(5 * time.Minute)
					n.replay(o, "2001", "/story/3")
				})
			})
		}
	}
}

func TestADamagedImportKeepsNoSoundOneFromItsOriginals(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		originals, _ := n.restoredRun(o)
		_, damaged := n.importRevisited()
		n.loseUnseen("warc/" + damaged.ID)
		n.delete(originals)
		time.Sleep(time.Minute)
		n.awaitDamaged(damaged.ID)
		n.replay(o, "2001", "/story/3")
		n.call("DELETE /v1/crawls/"+originals.ID+"?discard=true", "", nil)
		time.Sleep(15 * time.Minute)
		n.wantHeld(originals.ID, "needed")
		n.replay(o, "2001", "/story/3")
	})
}

func TestOnlyItsOwnerLearnsThatACrawlIsHeld(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		originals, _ := n.importRevisited()
		n.delete(originals)
		var other api.Credentials
		n.wantHeld(originals.ID, "needed")
		n.token = "operator"
		n.call("POST /v1/tenants", `{"name": "other"}`, &other)
		n.token = other.Token
		n.wantStatus(http.StatusNotFound, "DELETE /v1/crawls/"+originals.ID+"?discard=true", "")
		if status := n.ask(&n.api, "GET /v1/crawls/"+originals.ID, "").Body.String(); strings.Contains(status, "deleted") || len(n.use().Held) > 0 {
			n.Errorf("another tenant is told %s", status)
		}
	})
}

func TestTheOperatorsBackupHasEveryFileThatIsStillKept(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o, tenant := n.open(smallOutlet()), n.token
		first := n.crawl(o, `"name": "first"`)
		time.Sleep(time.Minute)
		later := n.crawl(o, `"dedup_against": "collection"`)
		n.delete(first)
		for _, wait := range []time.Duration{0, 10 * second, 2 * time.Hour} {
			time.Sleep(wait)
			for token, want := range map[string]int{"operator": 1, tenant: 0} {
				for _, query := range []string{"", "?crawl=" + first.ID, "?filename=*.warc.gz"} {
					if n.token = token; n.backedUp(query, o, "/story/3") != want {
						n.Errorf("after %v, the list %q does not have %d copies of an original", wait, query, want)
					}
				}
			}
		}
		n.token = tenant
		n.delete(later)
		n.awaitErased(first.ID)
		if n.token = "operator"; len(n.backUp("")) > 0 {
			n.Error("an erased file is listed")
		}
	})
}

func TestADamagedImportThatIsDiscardedTwiceGoesBesideAnImportThatNeverHadItsOriginals(t *testing.T) {
	t.Parallel()
	whenRetired(t, func(n *newsroom) {
		damaged := n.imported("a.warc", foreignRecord("response", "http://unrelated.test/", "sha1:"+strings.Repeat("Z", 32), htmlOK+"\r\nother"))
		n.loseUnseen("ended/segments/")
		lacking := n.imported("b.warc", foreignRecord("revisit", "http://old.test/", someDigest, htmlOK+"\r\n"))
		n.call("DELETE /v1/crawls/"+damaged.ID+"?discard=true", "", nil)
		time.Sleep(15 * time.Minute)
		n.wantHeld(damaged.ID, "needed")
		n.call("DELETE /v1/crawls/"+damaged.ID+"?discard=true", "", nil) // The hold gives this advice.
		n.awaitErased(damaged.ID)
		n.call("GET /v1/crawls/"+lacking.ID, "", nil)
	})
}

// Deleting spends only a second on the pruned runs. A slow catalog stands in for the thousands of runs that take longer.
func TestWASAPIListsNoPrunedRunOnceItsCollectionIsDeleted(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.MaxEnded = 0
	inNewsroom(t, policy, func(n *newsroom) {
		runs := n.retiredRuns(n.open(smallOutlet()), onlyNew)
		files := func() int {
			var page api.WebdataPage
			n.call("GET /wasapi/v1/webdata", "", &page)
			return len(slices.DeleteFunc(page.Files, func(f api.WebdataFile) bool { return f.Crawl != runs[1] }))
		}
		if files() == 0 {
			n.Fatal("the pruned run is not listed to begin with")
		}
		n.slowCatalog.Store(true)
		n.restart("c0")
		n.deleteCollection("news")
		n.slowCatalog.Store(false)
		for range 30 {
			if left := files(); left > 0 {
				n.Fatalf("%d files of a pruned run are still listed", left)
			}
			var page api.WebdataPage
			if n.call("GET /wasapi/v1/webdata?filename="+runs[1]+"*", "", &page); page.Count > 0 {
				n.Fatalf("a search by name finds %d files of a pruned run", page.Count)
			}
			time.Sleep(second)
		}
	})
}
