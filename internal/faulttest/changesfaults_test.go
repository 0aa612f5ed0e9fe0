package faulttest

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

func amongFaults(t *testing.T, test func(*newsroom, *dice)) {
	t.Parallel()
	for seed := range uint64(max(1, seeds(t)/8)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			policy := upkeep.DefaultPolicy()
			policy.KeepEnded = 20 * second
			inNewsroom(t, policy, func(n *newsroom) { test(n, newDice(seed)) })
		})
	}
}

func captureName(url string, at time.Time) string { return fmt.Sprint(url, " ", at.UnixMilli()) }

// changes returns those that the collection news must list, and the words of the captures that are shown.
func (m searchModel) changes(isPublic bool) (changes []string, words map[string]string) {
	versions, isFirst := m.versions("news", isPublic), true
	last := map[string]map[bool]savedPage{} // by URL, and by whether its crawl was signed in
	words = map[string]string{}
	for _, id := range slices.Sorted(maps.Keys(m.crawls)) {
		c := m.crawls[id]
		if c.collection != "news" || isPublic && c.signedIn && !c.released {
			continue
		}
		for _, p := range c.pages {
			if !slices.ContainsFunc(versions["news "+p.url+" "+p.word], p.at.Equal) {
				continue
			}
			before, known := last[p.url][c.signedIn]
			if !known {
				before, known = last[p.url][!c.signedIn]
			}
			if known && before.word != p.word {
				changes = append(changes, fmt.Sprint("changed ", captureName(p.url, p.at), " ", before.at.UnixMilli()))
			} else if !known {
				if last[p.url] = map[bool]savedPage{}; !isFirst {
					changes = append(changes, "added "+captureName(p.url, p.at))
				}
			}
			last[p.url][c.signedIn], words[captureName(p.url, p.at)] = p, p.word
		}
		isFirst = false
	}
	return changes, words
}

// judgeChanges checks that lists and diffs show nothing hidden, and miss nothing unless they say so. It reports whether they were complete.
func (n *newsroom) judgeChanges(m searchModel, home string, of *http.Handler) bool {
	want, words := m.changes(of == &n.public)
	list := n.listChanges(home + "/changes?limit=9")
	var got []string
	for _, c := range list.Changes {
		line := c.Kind + " " + captureName(c.URL, c.After)
		if c.Before != nil {
			line += fmt.Sprint(" ", c.Before.UnixMilli())
		}
		if got = append(got, line); words[captureName(c.URL, c.After)] == "" || c.Before != nil && words[captureName(c.URL, *c.Before)] == "" || c.Crawl != "" && of == &n.public {
			n.Fatalf("%s lists %+v, but may show only %v", home, c, words)
		}
	}
	slices.Sort(got)
	if slices.Sort(want); list.UnindexedCrawls == 0 && !slices.Equal(got, want) {
		n.Fatalf("%s lists\n%s\nbut should list\n%s", home, strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	// The diffs of the newest crawl's pages are asked for by their times, whether or not they are shown.
	for _, p := range m.crawls[slices.Max(slices.Collect(maps.Keys(m.crawls)))].pages {
		var d api.Diff
		answer := n.ask(of, "GET "+home+"/diff?from=1999&url="+p.url+"&to="+p.at.UTC().Format(time.RFC3339Nano), "")
		if answer.Code == http.StatusNotFound {
			continue
		} else if answer.Code != http.StatusOK || json.Unmarshal(answer.Body.Bytes(), &d) != nil {
			n.Fatalf("the diff of %+v: %d %s", p, answer.Code, answer.Body)
		}
		for _, side := range []api.DiffSide{*d.Before, d.After} {
			if side.Text != "a notice of "+words[captureName(p.url, side.Time)] {
				n.Fatalf("%s shows %+v of %s, but may show only %v", home, side, p.url, words)
			}
		}
	}
	return list.UnindexedCrawls == 0
}

func TestChangesShowNothingHiddenAndMissNothingVisibleAmongFaults(t *testing.T) {
	amongFaults(t, func(n *newsroom, d *dice) {
		n.watchNews(pick(d, `{}`, `{"within": "p"}`))
		n.hideAmongFaults(d, 50, func(m searchModel) bool {
			isComplete := n.judgeChanges(m, "/library/news", &n.public)
			return n.judgeChanges(m, "/v1/collections/news", &n.api) && isComplete
		})
	})
}

// receiveEvents restarts the coordinator with a way to a receiver, which fails now and then. It returns a function that says what has come, by host and id.
func (n *newsroom) receiveEvents(d *dice) func() map[string]api.Event {
	var mu sync.Mutex
	received := map[string]api.Event{}
	n.dialer = must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
		client, conn := net.Pipe()
		go func() {
			defer conn.Close()
			var event api.Event
			request, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil || json.NewDecoder(request.Body).Decode(&event) != nil {
				return
			}
			mu.Lock()
			id, status := request.Host+" "+request.Header.Get("Webhook-Id"), pick(d, 204, 204, 503)
			if earlier, isRepeat := received[id]; isRepeat && earlier != event {
				n.Errorf("%s was %+v, and is now %+v", id, earlier, event)
			}
			received[id] = event
			mu.Unlock()
			fmt.Fprintf(conn, "HTTP/1.1 %d X\r\nConnection: close\r\n\r\n", status)
		}()
		return client, nil
	}}))
	n.restart("c0")
	return func() map[string]api.Event {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(received)
	}
}

func TestEachCrawlThatChangesPagesHasOneEventAmongFaults(t *testing.T) {
	amongFaults(t, func(n *newsroom, d *dice) {
		received := n.receiveEvents(newDice(uint64(d.below(1000))))
		n.restart("w1")
		n.watchNews(`{"ignore": ["^Generated"]}`)
		n.call("POST /v1/webhooks", `{"url": "http://changes.test/", "events": ["page.changed", "crawl.finished"]}`, nil)
		n.call("POST /v1/webhooks", `{"url": "http://states.test/"}`, nil)
		o, oldDisk, words, want := n.open(outlet{}), n.kv.Disk(), map[string]int{}, map[string]int64{}
		const runs = 30
		for run := range runs {
			texts, changed := map[string]string{}, int64(0)
			for page := range 3 + run/10 {
				path := fmt.Sprint("/", page)
				if words[path] == 0 || d.chance(0.2) {
					words[path], changed = words[path]+1, changed+1
				}
				texts[path] = fmt.Sprint("edition ", words[path], "<p>Generated ", run)
			}
			if id := n.save("news", n.write(o, texts), "").ID; changed > 0 && run > 0 {
				want[id] = changed
			}
			n.disturbIndexing(d, &oldDisk)
			n.disturbIndexing(d, &oldDisk)
		}
		n.save("", []string{o.url("/0")}, "")
		n.changes("")
		time.Sleep(5 * time.Minute)

		got, finishes, all := map[string]int64{}, map[string]api.Event{}, received()
		for id, e := range all {
			if e.Type == "crawl.finished" && strings.HasPrefix(id, "changes.test") {
				if finishes[e.Data.ID].Type != "" {
					n.Errorf("%s is a second finish: %+v", id, e)
				}
				finishes[e.Data.ID] = e
			}
		}
		for id, e := range all {
			if e.Type != "page.changed" {
				continue
			}
			if got[e.Data.ID] != 0 || !strings.HasPrefix(id, "changes.test") || e.Data.Sequence <= finishes[e.Data.ID].Data.Sequence || e.Data.Collection != "news" {
				n.Errorf("%s is %+v", id, e)
			}
			got[e.Data.ID] = e.Data.Pages
			if listed := n.listChanges(strings.TrimPrefix(e.Data.Link, "http://example.com")).Changes; int64(len(listed)) != e.Data.Pages {
				n.Errorf("%+v links to %+v", e, listed)
			}
		}
		if !maps.Equal(got, want) || len(finishes) != runs+1 {
			n.Errorf("%d crawls have finished, and have changed %v pages, want %v", len(finishes), got, want)
		}
	})
}

func TestAnEventWaitsForTheIndexAndCountsNothingHidden(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		received := n.receiveEvents(newDice(0))
		n.call("POST /v1/webhooks", `{"url": "http://changes.test/", "events": ["page.changed"]}`, nil)
		n.refused.Store(new("search/"))
		o := n.open(outlet{})
		var runs []string
		for run := range 4 {
			text := fmt.Sprint("edition ", run)
			runs = append(runs, n.save("news", n.write(o, map[string]string{"/a": text, "/b": text, "/blocked": text}), "").ID)
		}
		n.call("DELETE /v1/crawls/"+runs[1], "", nil)
		n.call("PATCH /v1/crawls/"+runs[2], `{"collection": ""}`, nil)
		n.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q}`, o.url("/blocked")), nil)
		time.Sleep(10 * time.Minute)
		n.refused.Store(nil)
		n.wantChanges("", "changed o0/a +1 -1", "changed o0/b +1 -1")
		time.Sleep(5 * time.Minute)
		if all := slices.Collect(maps.Values(received())); len(all) != 1 || all[0].Data.ID != runs[3] || all[0].Data.Pages != 2 {
			t.Errorf("%+v", all)
		}
	})
}

func TestAnImportsChangesLieAtTheTimesOfItsCaptures(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		received := n.receiveEvents(newDice(0))
		n.call("POST /v1/webhooks", `{"url": "http://changes.test/", "events": ["page.changed"]}`, nil)
		n.watchNews(`{"within": "main"}`)
		var file string
		for i, text := range []string{"one", "one", "two"} {
			block := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<main>%s</main>%d", text, i)
			file += fmt.Sprintf("WARC/1.1\r\nWARC-Type: response\r\nWARC-Target-URI: http://old.test/\r\nWARC-Date: %d-01-02T03:04:05Z\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", 1996+i, len(block), block)
		}
		var c api.Crawl
		n.call("POST /v1/imports?collection=news", file, &c)
		n.awaitImport(&c, crawl.Finished)
		if list := n.wantChanges("since=1998", "changed old.test/ +1 -1"); len(list) == 1 && list[0].Before.Year() != 1997 {
			t.Errorf("%+v", list)
		}
		if got := n.marked("/v1/collections/news/diff?url=http://old.test&from=1996&to=1997"); got != "" {
			t.Errorf("the first two years differ in %s", got)
		}
		time.Sleep(time.Minute)
		if all := slices.Collect(maps.Values(received())); len(all) != 1 || all[0].Data.Pages != 1 {
			t.Errorf("%+v", all)
		}
	})
}
