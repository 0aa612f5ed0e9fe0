package faulttest

// An archivist does at random all that can add captures to collections or take them away, on a site that sometimes answers badly.
// The model knows only what each crawl has saved, what the site's pages embed, and what the archivist has asked for.

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A line is a capture, as an index lists it.
type line struct{ URL, Timestamp, Status, Filename, Digest string }

func linesOf(cdxj string) (lines []line) {
	for text := range strings.Lines(cdxj) {
		fields := strings.SplitN(text, " ", 3)
		l := line{Timestamp: fields[1]}
		check(json.Unmarshal([]byte(fields[2]), &l))
		lines = append(lines, l)
	}
	return lines
}

// A modelled is what the model knows of one crawl.
type modelled struct {
	id, collection, retries string
	kind                    string // "new", "plain", "response" or "revisit"
	ended, deleted, pruned  bool

	lines  []line
	real   map[string]string // the timestamps of its captures that are what the site keeps there, by path
	failed map[string]bool
	embeds map[string]bool // of its pages
	owed   map[string]bool // those that must replay wherever it is. An import's is its page
}

type archivist struct {
	*newsroom
	*dice
	site     *outlet
	schedule string
	crawls   []*modelled
	blocks   map[string]string // their ids, by URL
	spared   map[string]bool   // the paths that pruning must leave a real capture of
	story    []string
}

func TestThePublicSeesNothingHiddenAndPruningCostsNoLastCapture(t *testing.T) {
	t.Parallel()
	seeds := []int{0, 66, 387} // All above 3 have found bugs.
	if long.Wanted() {
		seeds = append(seeds, 1, 2, 3, 6, 272, 291, 392)
	}
	if n, err := strconv.Atoi(os.Getenv("FAIRSHARE_SEEDS")); err == nil {
		seeds = nil
		for seed := range n {
			seeds = append(seeds, seed)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d, policy := newDice(uint64(seed)), upkeep.DefaultPolicy()
			policy.KeepEnded, policy.Grace = pick(d, second, time.Hour), 5*second
			inNewsroom(t, policy, func(n *newsroom) {
				l := &archivist{newsroom: n, dice: d, blocks: map[string]string{}, spared: map[string]bool{}}
				defer func() {
					if t.Failed() {
						t.Log(strings.Join(l.story, "\n"))
					}
				}()
				l.work(50)
			})
		})
	}
}

func (l *archivist) work(steps int) {
	l.call("POST /v1/collections", `{"name": "votes", "access": "public"}`, nil)
	l.call("POST /v1/collections", `{"name": "vault"}`, nil)
	l.site = l.open(outlet{listed: 2, images: 2, shared: 1, articles: 2, special: map[string][2]string{}})
	var s api.Schedule
	l.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "@yearly", "crawl": {"seeds": [%q], "collection": "news", "politeness": {"delay_ms": 0}}}`, l.site.url("/")), &s)
	l.schedule = s.ID
	for range steps {
		pick(l.dice, l.run, l.run, l.run, l.runScheduled, l.runScheduled, l.publish, l.publish, l.publish, l.retry, l.upload, l.upload,
			l.moveOne, l.moveOne, l.moveOne, l.deleteOne, l.deleteOne, l.block, l.prune, l.crash)()
		l.wantNothingHiddenShown()
		time.Sleep(l.between(0, pick(l.dice, ms, 5*second)))
		l.wantWhatIsOwed()
	}
	l.finish()
	l.prune()
	time.Sleep(3 * time.Minute)
	l.wantWhatIsOwed()
	l.wantBodies()

	l.call("DELETE /v1/schedules/"+l.schedule, "", nil)
	for len(l.live()) > 0 {
		l.deleteOne()
		l.wantNothingHiddenShown()
	}
	for _, name := range []string{"news", "votes", "vault"} {
		l.call("DELETE /v1/collections/"+name+"?erase_pruned=true", "", nil)
	}
	l.awaitEmpty()
}

func (l *archivist) tell(format string, args ...any) {
	l.story = append(l.story, time.Now().UTC().Format("150405 ")+fmt.Sprintf(format, args...))
}

func (l *archivist) live() []*modelled {
	return slices.DeleteFunc(slices.Clone(l.crawls), func(c *modelled) bool { return !c.ended || c.deleted || c.pruned })
}

func (l *archivist) someCollection() string {
	return pick(l.dice, "news", "news", "news", "votes", "vault")
}

// publish adds an article, and changes what the site answers badly.
func (l *archivist) publish() {
	l.finish()
	l.edit(func() {
		o := l.site
		o.articles++
		clear(o.broken)
		clear(o.special)
		article := o.articles - l.below(2)
		switch story := fmt.Sprint("/story/", article); l.below(6) {
		case 0, 1:
			o.broken[fmt.Sprintf("/img/%d-%d.jpg", article, 1+l.below(2))] = http.StatusForbidden
		case 2:
			o.broken[story] = pick(l.dice, http.StatusForbidden, http.StatusNotFound)
		case 3: // It looks like any page.
			o.special[story] = [2]string{"text/html", strings.Repeat("This domain is parked. ", 1+l.below(100))}
		}
		l.tell("the site has %d articles, and spoils %v %v", o.articles, o.broken, slices.Collect(maps.Keys(o.special)))
	})
}

func (l *archivist) add(c *modelled, settings string) {
	l.crawls = append(l.crawls, c)
	l.tell("%s begins in %s: %s", c.id, c.collection, settings)
}

// run may leave its crawl running.
func (l *archivist) run() {
	l.finish()
	c, settings := &modelled{collection: l.someCollection(), kind: "plain"}, fmt.Sprintf(`"politeness": {"delay_ms": %d}`, pick(l.dice, 0, 2000))
	if l.chance(0.7) {
		c.kind, settings = "new", settings+", "+onlyNew
	}
	bases := slices.DeleteFunc(l.live(), func(c *modelled) bool { return c.kind == "response" || c.kind == "revisit" })
	if l.chance(0.3) {
		settings += `, "dedup_against": "collection"`
	} else if len(bases) > 0 && l.chance(0.3) {
		settings += fmt.Sprintf(`, "dedup_against": %q`, pick(l.dice, bases...).id)
	}
	var made api.Crawl
	l.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": %q, %s}`, l.site.url("/"), c.collection, settings), &made)
	c.id = made.ID
	if l.add(c, settings); l.chance(0.6) {
		l.finish()
	}
}

func (l *archivist) runScheduled() {
	l.finish()
	var before, s api.Schedule
	c, settings := &modelled{collection: "news", kind: "new"}, `"only_new": {}`
	if l.chance(0.4) {
		settings = `"only_new": {"pages_s": 0, "embeds_s": 0}`
	}
	l.call("PATCH /v1/schedules/"+l.schedule, fmt.Sprintf(`{"dedup": %v, "crawl": {%s}}`, l.chance(0.5), settings), &before)
	l.call("PATCH /v1/schedules/"+l.schedule, `{"cron": "* * * * *"}`, nil)
	l.await("the schedule has made a run", func() bool {
		l.call("GET /v1/schedules/"+l.schedule, "", &s)
		return s.LastRun != nil && (before.LastRun == nil || s.LastRun.DueAt != before.LastRun.DueAt)
	})
	l.call("PATCH /v1/schedules/"+l.schedule, `{"cron": "@yearly"}`, nil)
	c.id = *s.LastCrawl
	l.add(c, "scheduled, "+settings)
	l.finish()
}

func (l *archivist) retry() {
	l.finish()
	for _, c := range l.live() {
		if len(c.failed) > 0 && l.chance(0.5) {
			var made api.Crawl
			if answer := l.ask(&l.api, "POST /v1/crawls/"+c.id+"/retry", "{}"); answer.Code == http.StatusCreated {
				check(json.Unmarshal(answer.Body.Bytes(), &made))
				l.add(&modelled{id: made.ID, collection: c.collection, retries: l.first(c).id, kind: "plain"}, "a retry of "+c.id)
			}
			return
		}
	}
}

// first returns the crawl that one retries, or else that one.
func (l *archivist) first(c *modelled) *modelled {
	return l.crawls[slices.IndexFunc(l.crawls, func(other *modelled) bool { return other.id == c.retries || other == c })]
}

func (l *archivist) upload() {
	l.finish()
	var made api.Crawl
	c := &modelled{collection: l.someCollection(), kind: pick(l.dice, "response", "revisit")}
	l.call("POST /v1/imports?name=old.warc&collection="+c.collection, oldWARC("model", c.kind, 1, false), &made)
	c.id = made.ID
	l.add(c, "an import of a "+c.kind)
	l.finish()
}

// finish waits for the crawl that is running, if any, and learns what it has saved.
func (l *archivist) finish() {
	if len(l.crawls) == 0 || l.crawls[len(l.crawls)-1].ended {
		return
	}
	c := l.crawls[len(l.crawls)-1]
	l.await("the crawl ends", func() bool { return l.hasEnded(c) })
	c.ended, c.real, c.failed, c.embeds, c.owed = true, map[string]string{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	c.lines = linesOf(l.ask(&l.api, "GET /v1/crawls/"+c.id+"/cdxj", "").Body.String())
	l.edit(func() {
		for _, saved := range c.lines {
			path, isOwn := strings.CutPrefix(saved.URL, l.site.url(""))
			if saved.Status >= "400" {
				c.failed[path] = true
			} else if isOwn && saved.Status == "200" && l.site.special[path][0] == "" {
				c.real[path] = saved.Timestamp
				l.addEmbeds(c.embeds, path)
			}
		}
	})
	for path := range c.embeds {
		c.owed[path] = !c.failed[path] && c.retries == "" || c.real[path] != ""
	}
	l.tell("%s has %v, and lacks %v", c.id, slices.Sorted(maps.Keys(c.real)), c.failed)
	earlier := slices.DeleteFunc(l.live(), func(other *modelled) bool {
		return other == c || other.collection != c.collection || other.real["/"] == ""
	})
	for _, other := range earlier[max(0, len(earlier)-6):] {
		for path := range other.failed {
			other.owed[path] = other.owed[path] || c.kind == "new" && other.embeds[path] && c.real[path] != ""
		}
	}
	l.noteOriginals()
}

// catchUp follows the reading of a list, which may have the captures of a crawl that has just ended.
func (l *archivist) catchUp() {
	if last := l.crawls[max(0, len(l.crawls)-1):]; len(last) > 0 && !last[0].ended && l.hasEnded(last[0]) {
		l.finish()
	}
}

func (l *archivist) hasEnded(c *modelled) bool {
	var shown api.Crawl
	l.call("GET /v1/crawls/"+c.id, "", &shown)
	return shown.State.Ended()
}

func (l *archivist) addEmbeds(to map[string]bool, path string) {
	contentType, body := l.site.page(path)
	for i, quoted := range strings.Split(body, `"`) {
		if i%2 == 1 && (contentType == "text/html" || contentType == "text/css") && strings.HasPrefix(quoted, "/") {
			to[quoted] = true
			l.addEmbeds(to, quoted)
		}
	}
}

// noteOriginals finds the revisits that have met their originals.
func (l *archivist) noteOriginals() {
	for _, c := range l.live() {
		if c.kind == "revisit" && slices.ContainsFunc(l.live(), func(o *modelled) bool { return o.kind == "response" && o.collection == c.collection }) {
			c.owed["original"] = true
		}
	}
}

// noteLeaving is for a crawl that the archivist takes away. Pruning may have counted on it.
func (l *archivist) noteLeaving(c *modelled) {
	if c.collection == "news" {
		maps.DeleteFunc(l.spared, func(path string, _ bool) bool { return c.real[path] != "" })
	}
}

func (l *archivist) moveOne() {
	movable := slices.DeleteFunc(l.live(), func(c *modelled) bool { return c.retries != "" })
	if len(movable) == 0 {
		return
	}
	moved, to := pick(l.dice, movable...), l.someCollection()
	if last := l.crawls[len(l.crawls)-1]; last.retries == moved.id {
		l.finish()
	}
	l.tell("%s moves to %s", moved.id, to)
	l.move(api.Crawl{ID: moved.id}, to)
	for _, c := range l.live() {
		if c == moved || c.retries == moved.id {
			l.noteLeaving(c)
			c.collection = to
		}
	}
	l.noteOriginals()
}

func (l *archivist) deleteOne() {
	if live := l.live(); len(live) > 0 {
		c := pick(l.dice, live...)
		l.tell("%s is deleted", c.id)
		l.call("DELETE /v1/crawls/"+c.id, "", nil)
		l.noteLeaving(c)
		c.deleted = true
	}
}

func (l *archivist) block() {
	url := l.site.url(fmt.Sprintf(pick(l.dice, "/story/%d", "/img/%d-1.jpg"), 1+l.below(l.site.articles)))
	if id := l.blocks[url]; id != "" {
		l.call("DELETE /v1/blocks/"+id, "", nil)
		delete(l.blocks, url)
		return
	}
	var block api.Block
	l.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q}`, url), &block)
	l.blocks[url] = block.ID
}

// prune has keep_days delete all runs of the schedule.
func (l *archivist) prune() {
	l.finish()
	l.call("PATCH /v1/schedules/"+l.schedule, `{"keep_days": 0.00001}`, nil)
	l.await("the runs are gone", func() bool {
		var page api.CrawlPage
		l.call("GET /v1/crawls?schedule="+l.schedule, "", &page)
		return len(page.Crawls) == 0
	})
	l.call("PATCH /v1/schedules/"+l.schedule, `{"keep_days": 1000}`, nil)
	for _, c := range l.live() {
		if c.pruned = l.ask(&l.api, "GET /v1/crawls/"+c.id, "").Code == http.StatusNotFound; !c.pruned {
			continue
		}
		l.tell("%s is pruned", c.id)
		for path := range c.real {
			l.spared[path] = l.spared[path] || c.collection == "news" && path != "/robots.txt"
		}
	}
}

func (l *archivist) crash() {
	node := pick(l.dice, "c0", "w0")
	l.tell("%s is killed", node)
	l.restart(node)
}

// wantNothingHiddenShown comes right after each answer. Only an embed that has just ceased to be needed may take a few seconds.
func (l *archivist) wantNothingHiddenShown() {
	for _, name := range []string{"news", "votes"} {
		for began := time.Now(); ; time.Sleep(second) {
			shown := linesOf(l.ask(&l.public, "GET /library/"+name+"/cdx?url=*.test", "").Body.String())
			l.catchUp()
			i := slices.IndexFunc(shown, func(c line) bool { return !l.mayShow(name, c) })
			if i < 0 {
				break
			} else if !strings.Contains(shown[i].URL, ".jpg") && !strings.Contains(shown[i].URL, "/site.css") && !strings.Contains(shown[i].URL, ".woff") ||
				l.blocks[shown[i].URL] != "" || time.Since(began) > 5*second {
				l.Fatalf("%s shows %.200v", name, shown[i])
			}
		}
	}
	if answer := l.ask(&l.public, "GET /library/vault/cdx?url=*.test", ""); answer.Code != http.StatusNotFound {
		l.Fatalf("the private collection answers %d", answer.Code)
	}
}

func (l *archivist) mayShow(collection string, shown line) bool {
	path := strings.TrimPrefix(shown.URL, l.site.url(""))
	return l.blocks[shown.URL] == "" && slices.ContainsFunc(l.crawls, func(c *modelled) bool {
		has := slices.ContainsFunc(c.lines, func(own line) bool { return own.URL == shown.URL && own.Timestamp == shown.Timestamp })
		mayNeed := c.embeds[path] || !c.ended && c.kind == "new" && !strings.HasPrefix(path, "/story/") && path != "/"
		return c.collection == collection && !c.deleted && (has || mayNeed)
	})
}

// listed returns a collection's captures with the status 200, by path.
func (l *archivist) listed(collection string) map[string][]line {
	byPath := map[string][]line{}
	for _, c := range linesOf(l.ask(&l.api, "GET /v1/collections/"+collection+"/cdx?filter==status:200&url="+l.site.host+"/*", "").Body.String()) {
		path := strings.TrimPrefix(c.URL, l.site.url(""))
		byPath[path] = append(byPath[path], c)
	}
	return byPath
}

func (l *archivist) isReal(path string, listed line) bool {
	return slices.ContainsFunc(l.crawls, func(c *modelled) bool { return c.real[path] == listed.Timestamp })
}

// wantWhatIsOwed gives embeds and originals ten seconds to follow a move or a deletion.
func (l *archivist) wantWhatIsOwed() {
	for began := time.Now(); ; time.Sleep(second) {
		if lacking := l.firstLacking(); lacking == "" {
			return
		} else if time.Since(began) > 10*second {
			l.Fatal(lacking)
		}
	}
}

func (l *archivist) firstLacking() string {
	listed := map[string]map[string][]line{"news": l.listed("news"), "votes": l.listed("votes"), "vault": l.listed("vault")}
	live := l.live()
	defer l.catchUp()
	for _, c := range live {
		for path, timestamp := range c.real {
			if !slices.ContainsFunc(listed[c.collection][path], func(found line) bool { return found.Timestamp == timestamp }) {
				return fmt.Sprintf("%s lacks %s of %s", c.collection, path, c.id)
			}
		}
		for path, owed := range c.owed {
			if c.kind == "revisit" && c.collection != "vault" {
				if answer := l.ask(&l.public, "GET /library/"+c.collection+"/1999id_/"+oldURL("model", 0), ""); answer.Body.String() != "<title>model 0</title>" {
					return fmt.Sprintf("the revisit of %s replays as %d", c.id, answer.Code)
				}
			} else if c.kind != "revisit" && owed && len(listed[c.collection][path]) == 0 {
				return fmt.Sprintf("%s lacks %s, which %s embeds", c.collection, path, c.id)
			}
		}
	}
	for path, spared := range l.spared {
		if spared && !slices.ContainsFunc(listed["news"][path], func(found line) bool { return l.isReal(path, found) }) {
			return "pruning has taken the last real capture of " + path
		}
	}
	return ""
}

// wantBodies reads every real capture of an article or a picture that is public.
func (l *archivist) wantBodies() {
	l.edit(func() { clear(l.site.special) })
	for _, name := range []string{"news", "votes"} {
		for path, captures := range l.listed(name) {
			for _, c := range captures {
				if _, want := l.site.page(path); l.isReal(path, c) && l.blocks[c.URL] == "" && (strings.HasPrefix(path, "/story/") || strings.HasSuffix(path, ".jpg")) {
					if answer := l.ask(&l.public, "GET /library/"+name+"/"+c.Timestamp+"id_/"+c.URL, ""); answer.Body.String() != want {
						l.Fatalf("%+v replays in %s as %d", c, name, answer.Code)
					}
				}
			}
		}
	}
}
