package faulttest

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/indexing"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
)

// write gives some of an outlet's pages a text each, by path, and returns their URLs.
func (n *newsroom) write(o *outlet, texts map[string]string) (urls []string) {
	n.edit(func() {
		if o.special == nil {
			o.special = map[string][2]string{}
		}
		for path, text := range texts {
			o.special[path], urls = [2]string{"text/html", "<title>Notice</title><p>" + text}, append(urls, o.url(path))
		}
	})
	slices.Sort(urls)
	return urls
}

// save crawls just some pages. The settings begin with a comma.
func (n *newsroom) save(collection string, urls []string, settings string) (c api.Crawl) {
	n.Helper()
	seeds, _ := json.Marshal(urls)
	n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": %s, "collection": %q, "scope": {"kind": "page"}%s}`, seeds, collection, settings), &c)
	n.await("the crawl ends", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.State.Ended() })
	return c
}

// find follows a search's cursors. A target that does not begin with /v1 is a public one.
func (n *newsroom) find(target string) (all api.SearchResults) {
	n.Helper()
	of := &n.public
	if strings.HasPrefix(target, "/v1") {
		of = &n.api
	}
	for cursor := ""; ; {
		var some api.SearchResults
		answer := n.ask(of, "GET "+target+cursor, "")
		if answer.Code != http.StatusOK || json.Unmarshal(answer.Body.Bytes(), &some) != nil {
			n.Fatalf("%s: %d %s", target, answer.Code, answer.Body)
		}
		some.Hits, some.UnindexedCrawls = append(all.Hits, some.Hits...), max(all.UnindexedCrawls, some.UnindexedCrawls)
		if all = some; some.Next == nil {
			return all
		}
		cursor = "&cursor=" + *some.Next
	}
}

// findIndexed waits until no crawl is left to index.
func (n *newsroom) findIndexed(target string) (found api.SearchResults) {
	n.Helper()
	n.await("all is indexed", func() bool { found = n.find(target); return found.UnindexedCrawls == 0 })
	return found
}

func (n *newsroom) deleteAll(prefix string) (deleted int) {
	for _, object := range n.store.Objects() {
		if strings.HasPrefix(object.Name, prefix) {
			check(n.store.Delete(n.ctx, object.Name))
			deleted++
		}
	}
	return deleted
}

// A savedPage is a capture, as the test of searching knows it.
type savedPage struct {
	url, word string // Each text has a word of its own.
	at        time.Time
}

// A savedCrawl is likewise.
type savedCrawl struct {
	collection         string
	signedIn, released bool
	pages              []savedPage
}

// A searchModel says what a search must find, from what the outlets have served and the users have asked for.
type searchModel struct {
	crawls map[string]*savedCrawl
	blocks map[string]savedPage // by id: the start of URLs, and the time from which it holds
}

// versions returns the times of each version that is shown, by its collection, URL and word.
func (m searchModel) versions(collection string, isPublic bool) map[string][]time.Time {
	versions := map[string][]time.Time{}
	for _, c := range m.crawls {
		if c.collection == "" || collection != "" && c.collection != collection || isPublic && c.signedIn && !c.released {
			continue
		}
		for _, p := range c.pages {
			if !slices.ContainsFunc(slices.Collect(maps.Values(m.blocks)), func(b savedPage) bool { return strings.HasPrefix(p.url, b.url) && !p.at.Before(b.at) }) {
				key := fmt.Sprint(c.collection, " ", p.url, " ", p.word)
				versions[key] = append(versions[key], p.at)
			}
		}
	}
	return versions
}

// wantFound checks that a search shows nothing hidden, and that it misses nothing unless it says so. It reports whether it was complete.
// So many crawls are in no collection, and must always count as unindexed.
func (n *newsroom) wantFound(target string, want map[string][]time.Time, strays int) bool {
	n.Helper()
	found := n.find(target)
	isComplete := found.UnindexedCrawls == strays
	if found.UnindexedCrawls < strays || found.Total > len(want) || isComplete && (found.Total != len(want) || len(found.Hits) != len(want)) {
		n.Fatalf("%s counts %d and lists %d, but should have %v: %+v", target, found.Total, len(found.Hits), slices.Sorted(maps.Keys(want)), found.Hits)
	}
	for _, h := range found.Hits {
		key := fmt.Sprint(h.Collection, " ", h.URL, " ", h.Snippet[strings.LastIndex(h.Snippet, " ")+1:])
		times := want[key]
		if !slices.ContainsFunc(times, h.First.Equal) || !slices.ContainsFunc(times, h.Last.Equal) {
			n.Fatalf("%s shows %+v, of which only the captures %v may be shown", target, h, times)
		}
		if isComplete && (slices.ContainsFunc(times, h.First.After) || slices.ContainsFunc(times, h.Last.Before)) {
			n.Fatalf("%s shows %+v, which has the captures %v", target, h, times)
		}
		if isComplete { // Otherwise a hit's dates may change between two parts of the answer, and both then have the hit.
			delete(want, key)
		}
		if !strings.HasPrefix(target, "/v1") {
			served := n.ask(&n.public, "GET "+strings.Replace(strings.TrimPrefix(h.Link, "://"), "/http", "id_/http", 1), "")
			if !strings.HasSuffix(served.Body.String(), key[strings.LastIndex(key, " "):]) {
				n.Fatalf("%+v replays as %d %.300s", h, served.Code, served.Body)
			}
		}
	}
	return isComplete
}

func TestSearchesShowNoHiddenWordAndMissNoVisibleOneAmongFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(1, seeds(t)/8)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			policy := upkeep.DefaultPolicy()
			policy.KeepEnded = 20 * second
			inNewsroom(t, policy, func(n *newsroom) { n.hideAmongFaults(newDice(seed), 70, n.judgeSearches) })
		})
	}
}

func (n *newsroom) judgeSearches(m searchModel) bool {
	complete := n.wantFound("/library/news/search?q=notice&limit=7", m.versions("news", true), 0)
	complete = n.wantFound("/v1/collections/news/search?q=notice&sort=oldest&limit=9", m.versions("news", false), 0) && complete
	strays := slices.DeleteFunc(slices.Collect(maps.Values(m.crawls)), func(c *savedCrawl) bool { return c.collection != "" })
	return n.wantFound("/v1/search?q=notice&sort=newest", m.versions("", false), len(strays)) && complete
}

// hideAmongFaults crawls, blocks, moves and deletes at random. Its judge reports whether the answers were complete.
func (n *newsroom) hideAmongFaults(d *dice, steps int, isRight func(searchModel) bool) {
	n.call("POST /v1/collections", `{"name": "votes"}`, nil)
	n.restart("w1")
	m, oldDisk := searchModel{map[string]*savedCrawl{}, map[string]savedPage{}}, n.kv.Disk()
	outlets, words := []*outlet{n.open(outlet{}), n.open(outlet{})}, map[string]string{}
	judge := func() bool { return isRight(m) }
	for step := range steps {
		ids, o := slices.Sorted(maps.Keys(m.crawls)), pick(d, outlets...)
		switch choice := d.below(12); {
		case len(ids) < 3 || choice < 5:
			texts, c := map[string]string{}, &savedCrawl{collection: pick(d, "news", "news", "votes"), signedIn: d.chance(0.25)}
			for range 4 {
				path := fmt.Sprint("/", pick(d, "court", "town"), "/", d.below(3))
				if texts[path] == "" && (words[o.url(path)] == "" || d.chance(0.4)) {
					words[o.url(path)] = fmt.Sprintf("w%dx", d.below(4)) // A text may come back.
				}
				texts[path] = "a notice of " + words[o.url(path)]
			}
			urls, settings := n.write(o, texts), ""
			if c.signedIn {
				settings = ", " + signedIn
			}
			id := n.save(c.collection, urls, settings).ID
			for line := range strings.Lines(n.ask(&n.api, "GET /v1/crawls/"+id+"/text", "").Body.String()) {
				var e struct {
					URL  string
					Time time.Time `json:"ts"`
				}
				if check(json.Unmarshal([]byte(line), &e)); slices.Contains(urls, e.URL) {
					c.pages = append(c.pages, savedPage{e.URL, words[e.URL], e.Time})
				}
			}
			m.crawls[id] = c
		case choice < 7:
			id, to := pick(d, ids...), pick(d, "news", "votes", "")
			n.call("PATCH /v1/crawls/"+id, fmt.Sprintf(`{"collection": %q}`, to), nil)
			m.crawls[id].collection = to
		case choice < 8:
			id := pick(d, ids...)
			n.call("DELETE /v1/crawls/"+id, "", nil)
			delete(m.crawls, id)
		case choice < 9:
			if id := pick(d, ids...); m.crawls[id].signedIn {
				m.crawls[id].released = !m.crawls[id].released
				n.call(map[bool]string{true: "POST", false: "DELETE"}[m.crawls[id].released]+" /v1/crawls/"+id+"/release", "", nil)
			}
		case len(m.blocks) < 2:
			var made struct{ ID string }
			b := savedPage{url: o.url(pick(d, "/", "/court/", "/town/1")), at: time.Now().Add(-d.between(0, 3*time.Minute)).Truncate(second)}
			from := b.at.UTC().Format(`"` + time.RFC3339 + `"`)
			if d.chance(0.5) {
				b.at, from = time.Time{}, "null"
			}
			n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q, "match": "prefix", "from": %s}`, b.url, from), &made)
			m.blocks[made.ID] = b
		default:
			id := pick(d, slices.Sorted(maps.Keys(m.blocks))...)
			n.call("DELETE /v1/blocks/"+id, "", nil)
			delete(m.blocks, id)
		}
		judge()
		n.disturbIndexing(d, &oldDisk)
		if !judge() && step%3 == 0 {
			n.await("the index is whole again", judge)
		}
	}
	n.await("the index is whole again", judge)
	for id := range m.crawls {
		var c api.Crawl
		if n.call("GET /v1/crawls/"+id, "", &c); strings.Contains(fmt.Sprint(c.Warnings), "damaged") {
			n.Errorf("crawl %s warns %v", id, c.Warnings)
		}
		n.call("DELETE /v1/crawls/"+id, "", nil)
	}
	n.await("all texts are erased", func() bool { return n.storedBytes(indexing.Prefix) == 0 })
}

// disturbIndexing may cause one fault.
func (n *newsroom) disturbIndexing(d *dice, oldDisk *ledgertest.Disk) {
	n.slow.Store(d.chance(0.3)) // So some faults meet a job.
	time.Sleep(d.between(0, pick(d, second, 3*second)))
	switch d.below(12) {
	case 0, 1, 2:
		n.restart(pick(d, "c0", "w0", "w1"))
	case 3:
		*oldDisk = n.kv.Disk()
	case 4:
		n.kills["c0"]()
		n.kv.Bootstrap(pick(d, emptyDisk(), *oldDisk))
		n.restart("c0")
	case 5:
		n.deleteAll(pick(d, indexing.Prefix, "collections/"))
	}
	n.slow.Store(false)
}
