package faulttest

// These tests are of captures on which others have come to rely, although no head says so.

import (
	"crypto/sha1"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestKeepDaysTakesNothingInFavourOfACrawlOutsideItsSchedule(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		var s api.Schedule
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "*/5 * * * *", "crawl": {"seeds": [%q], "collection": "news", %s}}`, o.url("/"), onlyNew), &s)
		n.await("there is a run", func() bool { n.call("GET /v1/schedules/"+s.ID, "", &s); return s.LastCrawl != nil })
		run := n.ended(api.Crawl{ID: *s.LastCrawl})
		oneOff := n.crawl(o, `"name": "once"`)
		n.call("PATCH /v1/schedules/"+s.ID, `{"cron": "@yearly", "keep_days": 0.00001}`, nil)
		time.Sleep(10 * time.Minute)
		if answer := n.ask(&n.api, "GET /v1/crawls/"+run.ID, ""); answer.Code != http.StatusNotFound {
			n.Fatalf("the run answers %d", answer.Code)
		}
		n.delete(oneOff)
		n.wantWhole(o, 1, 3)
	})
}

func TestKeepDaysTakesNoPublicCaptureInFavourOfABlockedOne(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q, "match": "host", "from": "200001010012"}`, o.url("/")), nil)
		n.pruneRuns(o, `"name": "weekly"`, func() {}, func() {}, func() {}, func() {})
		n.wantCaptures(o.url("/story/3"), 4)
		n.replay(o, "1999", "/story/3")
	})
}

func TestALinkToAPrunedCaptureShowsTheSameVersion(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/", "/story/1"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{listed: 1, articles: 1})
			versions := []string{"Ten were hurt", "Ten were hurt", "Two were hurt", "Two were hurt", "Two were hurt", "Two were hurt", "Ten were hurt"}
			var changes []func()
			for _, text := range versions {
				changes = append(changes, func() { o.special = map[string][2]string{path: {"text/html", text}} })
			}
			n.pruneRuns(o, `"name": "weekly"`, changes...)
			for i, text := range versions {
				if got := n.ask(&n.public, fmt.Sprintf("GET /library/news/2000010100%02d00id_/%s", 5*i+5, o.url(path)), "").Body.String(); got != text {
					n.Errorf("the link to %s of run %d shows %q", path, i+1, got)
				}
			}
			if left := n.captures(o.url(path)); len(left) != len(versions) {
				n.Errorf("these are left: %v", left)
			}
		})
	}
}

func TestTheExactLinkOfAnEmbedsErrorShowsItAlthoughALaterRunHasTheEmbed(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const path = "/img/1-1.jpg"
		o := n.openWithSection(1)
		n.edit(func() { o.broken[path] = http.StatusNotFound })
		n.crawl(o, onlyNew)
		n.edit(func() { delete(o.broken, path) })
		n.crawl(o, onlyNew)
		stamp := regexp.MustCompile(`\d{23}`).FindString(n.ask(&n.public, "GET /library/news/cdx?fl=exact_timestamp&filter==status:404&url="+o.url(path), "").Body.String())
		if answer := n.ask(&n.public, "GET /library/news/"+stamp+"id_/"+o.url(path), ""); answer.Code != http.StatusNotFound || answer.Header().Get("Memento-Datetime") == "" {
			n.Errorf("the capture of %q answers %d", stamp, answer.Code)
		}
		n.replay(o, "1999", path)
	})
}

func TestKeepDaysLeavesTheOnlyEditionOfAFeedThatLacksAnItem(t *testing.T) {
	t.Parallel()
	const item = "<item><link>/advice</link></item>"
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{})
		next := func() {
			feed := "<rss><channel><item><link>/about</link></item>" + []string{item, "", item}[o.edition] + "</channel></rss>"
			o.special = map[string][2]string{"/": {"application/rss+xml", feed}, "/about": {"text/html", "<p>About us"}, "/advice": {"text/html", "<p>Our advice"}}
			o.edition++
		}
		if n.pruneRuns(o, `"name": "weekly"`, next, next, next); len(n.captures(o.url("/"))) != 3 {
			n.Errorf("an edition is gone")
		}
	})
}

func TestKeepDaysLeavesTheEditionThatLacksSomethingOrFirstHasIt(t *testing.T) {
	t.Parallel()
	const notice, member = "<p>Do not drink the water. <a href=/advice>Our advice</a>", "<a href=/advice>Our advice</a>"
	for _, editions := range [][3]string{{notice, "", notice}, {"", "", notice}, {member, "", member}, {"", member, ""}, {"120 dead", "12 dead", "12 dead"}} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.open(outlet{})
			next := func() {
				page := fmt.Sprintf("<title>Town</title><input name=csrf value=%d>%s<hr>%s", o.edition, editions[o.edition], strings.Repeat("Welcome. ", 50))
				o.special = map[string][2]string{"/": {"text/html", page}, "/advice": {"text/html", "<a href=/>Our advice</a>"}}
				o.edition++
			}
			if n.pruneRuns(o, `"name": "weekly"`, next, next, next); len(n.captures(o.url("/"))) != 3 {
				n.Errorf("one of %q is gone", editions)
			}
		})
	}
}

// restoredRun returns a crawl, and an import whose revisits have their originals in that.
func (n *newsroom) restoredRun(o *outlet) (originals, revisits api.Crawl) {
	originals = n.crawl(o, `"name": "first"`)
	time.Sleep(time.Minute)
	later := n.crawl(o, fmt.Sprintf(`"dedup_against": %q`, originals.ID))
	file := n.ask(&n.api, "GET /v1/crawls/"+later.ID+"/warc", "").Body.String()
	n.delete(later)
	return originals, n.imported("later.warc.gz", file)
}

func TestAnImportedRevisitKeepsItsOriginalInACrawl(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{"delete", "move", "move delete", "part", "lend delete"} {
		bothRetentions(t, func(n *newsroom) {
			o := n.open(smallOutlet())
			originals, revisits := n.restoredRun(o)
			rest := []api.Crawl{revisits}
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "delete":
					n.delete(originals)
				case "move":
					n.move(revisits, "other")
					n.shown = "other"
				case "part":
					n.move(originals, "other")
				case "lend": // embeds too
					rest = append(rest, n.crawl(o, onlyNew))
				}
			}
			for _, wait := range []time.Duration{10 * second, 15 * time.Minute} {
				time.Sleep(wait)
				n.wantCaptures(o.url("/story/3"), 1)
				n.replay(o, "2001", "/story/3")
			}
			if n.delete(rest[0]); len(rest) > 1 {
				time.Sleep(time.Minute)
				n.replay(o, "2001", "/")
				n.delete(rest[1])
			}
			if !strings.Contains(steps, "delete") {
				n.delete(originals)
			}
			n.await("the originals are gone", func() bool { return n.storedBytes("warc/"+originals.ID) == 0 })
		})
	}
}

func TestAnImportThatHasNotEndedKeepsItsOriginals(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		originals := n.imported("a.warc", foreignRecord("response", "http://old.test/", someDigest, htmlOK+"\r\npage"))
		revisits := n.importList(n.offer(map[string]string{
			"b": foreignRecord("revisit", "http://old.test/", someDigest, htmlOK+"\r\n"), "c": foreignRecord("response", "http://old.test/more", "", htmlOK+"\r\n"),
		}), `, "delay_ms": 60000`)
		n.await("it has the revisit", func() bool { n.call("GET /v1/imports/"+revisits.ID, "", &revisits); return revisits.Progress.Saved > 0 })
		n.call("POST /v1/crawls/"+revisits.ID+"/suspend", "", nil)
		n.delete(originals)
		time.Sleep(5 * time.Minute)
		n.call("POST /v1/crawls/"+revisits.ID+"/resume", "", nil)
		n.awaitImport(&revisits, crawl.Finished)
		if body := n.ask(&n.public, "GET /library/news/1999id_/http://old.test/", "").Body.String(); body != "page" {
			n.Errorf("it replays as %.100q", body)
		}
	})
}

func TestDeletingACrawlReadsOnlyTheRevisitsThatItMayLendTo(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		record := func(kind string, i int) string {
			return foreignRecord(kind, fmt.Sprint("http://old.test/", i), fmt.Sprintf("WARC-Payload-Digest: sha1:%x\r\n", sha1.Sum(fmt.Append(nil, i))), htmlOK+"\r\n")
		}
		var file strings.Builder
		for i := range 3000 {
			file.WriteString(record("revisit", i))
		}
		n.imported("revisits.warc", file.String())
		lender := n.imported("one.warc", record("response", 2048))
		first, next := n.crawl(n.open(smallOutlet()), `"name": "first"`), n.crawl(n.open(smallOutlet()), `"name": "next"`)
		time.Sleep(5 * time.Minute)
		readFor := func(c api.Crawl) int64 {
			before := n.store.Stats().GetBytes
			n.delete(c)
			return n.store.Stats().GetBytes - before
		}
		cold, warm := readFor(first), readFor(next)
		if n.Logf("the first deletion reads %d bytes, and the next %d", cold, warm); warm > cold/2 {
			n.Fail()
		}
		n.delete(lender)
		time.Sleep(5 * time.Minute)
		if answer := n.ask(&n.public, "GET /library/news/1999id_/http://old.test/2048", ""); answer.Code != http.StatusOK {
			n.Errorf("a revisit answers %d", answer.Code)
		}
	})
}

func TestADeletedCrawlKeepsAnOriginalAlthoughAnotherHasACopy(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		originals, revisits := n.restoredRun(o)
		time.Sleep(time.Minute)
		twin := n.crawl(o, `"name": "twin"`)
		n.delete(originals)
		time.Sleep(10 * time.Minute)
		n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q, "match": "host", "from": %q}`, o.url("/"), twin.CreatedAt.Format("20060102150405")), nil)
		n.replay(o, "1999", "/story/3")
		n.delete(revisits)
		n.await("it is gone", func() bool { return n.storedBytes("warc/"+originals.ID) == 0 })
	})
}

func TestAnImportedRevisitDoesNotCountOnAWithheldCopy(t *testing.T) {
	t.Parallel()
	const url, asked = "http://old.test/", "GET / HTTP/1.1\r\nHost: old.test\r\nAuthorization: Basic bWU6c2VjcmV0\r\n\r\n"
	for _, moves := range []bool{false, true} {
		bothRetentions(t, func(n *newsroom) {
			originals, revisits := n.importRevisited()
			withheld := n.imported("c.warc", foreignRecord("response", url, someDigest, htmlOK+"\r\npage")+foreignRecord("request", url, "", asked))
			if n.call("GET /v1/crawls/"+withheld.ID, "", &withheld); !withheld.Withheld {
				n.Fatal("the copy is not withheld")
			}
			if moves {
				n.move(withheld, "other")
				n.move(revisits, "other")
				n.shown = "other"
			}
			n.delete(originals)
			time.Sleep(15 * time.Minute)
			if body := n.ask(&n.public, "GET /library/"+n.shown+"/1999id_/"+url, "").Body.String(); body != "page" {
				n.Errorf("in %s it replays as %.100q", n.shown, body)
			}
		})
	}
}

func TestAnImportedRevisitKeepsItsOriginalAfterTheirCollectionIsDeleted(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		originals, revisits := n.importRevisited()
		n.call("DELETE /v1/collections/news", "", nil)
		time.Sleep(time.Minute)
		n.move(revisits, "other")
		time.Sleep(time.Minute)
		n.delete(originals)
		time.Sleep(5 * time.Minute)
		if body := n.ask(&n.public, "GET /library/other/1999id_/http://old.test/", "").Body.String(); body != "page" {
			n.Errorf("it replays as %.100q", body)
		}
	})
}

func TestACrawlLendsOriginalsAfterItsCollectionIsDeleted(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		originals, revisits := n.restoredRun(o)
		n.call("DELETE /v1/collections/news", "", nil)
		n.move(revisits, "other")
		time.Sleep(time.Minute)
		n.delete(originals)
		time.Sleep(5 * time.Minute)
		n.shown = "other"
		n.wantCaptures(o.url("/story/3"), 1)
		n.replay(o, "2001", "/story/3")
		n.delete(revisits)
		n.await("the originals are gone", func() bool { return n.storedBytes("warc/"+originals.ID) == 0 })
	})
}

func TestACrawlLendsOriginalsToAnImportThatIsDamaged(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		originals, revisits := n.restoredRun(o)
		restore := n.loseUnseen("warc/" + revisits.ID)
		n.delete(originals)
		time.Sleep(15 * time.Minute)
		if restore(); n.storedBytes("warc/"+originals.ID) == 0 {
			n.Error("the originals are gone")
		}
	})
}

func TestDeletingFreesRoomBesideARunningCrawlOfAnotherSite(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		old, other := n.crawl(n.open(smallOutlet()), `"name": "old"`), n.open(outlet{listed: 40, articles: 40})
		running := n.submit(other, onlyNew+`, "politeness": {"delay_ms": 20000}`)
		time.Sleep(time.Minute)
		n.delete(old)
		n.wantHeld(old.ID, "running_crawl")
		if time.Sleep(2 * time.Minute); n.storedBytes("warc/"+old.ID) > 0 {
			n.Errorf("%d bytes are still stored", n.storedBytes("warc/"+old.ID))
		}
		if n.call("GET /v1/crawls/"+running.ID, "", &running); running.State != crawl.Running {
			n.Errorf("the other crawl is %s", running.State)
		}
		n.ended(running)
		n.edit(func() {
			for path, times := range other.asked {
				if times > 1 && path != "/robots.txt" {
					n.Errorf("%s was fetched %d times", path, times)
				}
			}
		})
		n.wantWhole(other, 1, 40)
	})
}

func TestARunningCrawlKeepsTheEmbedsOfADeletedOneThatItHasFoundBeforeItYields(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{listed: 30, articles: 2, shared: 3})
		old := n.crawl(o, onlyNew)
		n.edit(func() { o.articles = 30 })
		running := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 20000}`)
		time.Sleep(2 * time.Minute)
		n.delete(old)
		time.Sleep(3 * time.Minute)
		n.ended(running)
		n.awaitThinned(old)
		n.wantWhole(o, 3, 30)
	})
}

func TestKeepDaysLeavesBothNeighboursOfAnEditionThatLacksALink(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const link = "<a href=/advice>Our advice</a>"
		o := n.open(outlet{})
		next := func() {
			page := "<title>Town</title>" + []string{link, "", link, link}[o.edition] + "<hr>" + strings.Repeat("Welcome. ", 50)
			o.special = map[string][2]string{"/": {"text/html", page}, "/advice": {"text/html", "<a href=/>Our advice</a>"}}
			o.edition++
		}
		n.pruneRuns(o, `"name": "weekly"`, next, next, next, next)
		n.wantCaptures(o.url("/"), 4)
	})
}

func TestADeletedCrawlKeepsAnOriginalWhoseCopyIsDamaged(t *testing.T) {
	t.Parallel()
	for _, isNoticed := range []bool{false, true} {
		bothRetentions(t, func(n *newsroom) {
			originals, _ := n.importRevisited()
			twin := n.imported("c.warc", foreignRecord("response", "http://old.test/", someDigest, htmlOK+"\r\npage"))
			time.Sleep(10 * time.Minute)
			if n.lose("warc/"+twin.ID+"/import-", ""); isNoticed && !n.verifiesAsDamaged(twin.ID) {
				n.Fatal("the copy is called sound")
			}
			n.delete(originals)
			if time.Sleep(15 * time.Minute); n.storedBytes("warc/"+originals.ID) == 0 {
				n.Error("the only sound original is erased")
			}
		})
	}
}
