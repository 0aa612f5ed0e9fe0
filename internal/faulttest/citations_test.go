package faulttest

// Readers cite every capture that the public can see, while an admin prunes, deletes, moves, blocks and releases at random.
// The site's frames, pictures and statuses change, often under pages whose own bytes stay the same.
// The model knows only what each link showed when its run had ended, and what the admin has asked for since.

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// citedPages returns the site's pages, with all that each embeds.
func citedPages() map[string][]string {
	return map[string][]string{"/": nil, "/report": {"/frame", "/chart.jpg"}, "/gallery": {"/photo.jpg", "/chart.jpg"}, "/notice": nil}
}

// A citedRun is what the model knows of one run.
type citedRun struct {
	id, collection              string
	began, ended                time.Time
	signedIn, released, deleted bool
	stamps                      map[string]string // of its captures, by path
	shows                       map[string]string // the status and body that the site gave it, by path
}

// A citedBlock hides one path of one run.
type citedBlock struct {
	id, path string
	run      *citedRun
}

type citer struct {
	*newsroom
	*dice
	site      *outlet
	schedules map[bool]string // by whether they are signed in
	runs      []*citedRun
	blocks    []citedBlock
	story     []string
	checked   int
}

func TestEveryCitedLinkKeepsItsPageAndEmbeds(t *testing.T) {
	t.Parallel()
	seeds := 2
	if long.Wanted() {
		seeds = 6
	}
	if n, err := strconv.Atoi(os.Getenv("FAIRSHARE_SEEDS")); err == nil {
		seeds = n
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d, policy := newDice(uint64(seed)), upkeep.DefaultPolicy()
			policy.KeepEnded, policy.Grace = []time.Duration{second, time.Hour}[seed%2], 5*second
			inNewsroom(t, policy, func(n *newsroom) {
				c := &citer{newsroom: n, dice: d}
				defer func() {
					if t.Failed() {
						t.Log(strings.Join(c.story, "\n"))
					}
				}()
				c.work(40)
			})
		})
	}
}

func (c *citer) work(steps int) {
	c.call("POST /v1/collections", `{"name": "votes", "access": "public"}`, nil)
	c.site = c.open(outlet{wholeErrors: true, special: map[string][2]string{
		"/":           {"text/html", "<a href=/report>Report</a><a href=/gallery>Gallery</a><a href=/notice>Notice</a>"},
		"/robots.txt": {"text/plain", ""},
		"/report":     {"text/html", "<h1>Report</h1><iframe src=/frame></iframe>"},
		"/gallery":    {"text/html", "<img src=/photo.jpg><img src=/chart.jpg>"},
	}})
	for _, path := range []string{"/frame", "/chart.jpg", "/photo.jpg", "/notice"} {
		c.setVersion(path, 0)
	}
	const settings = `"collection": "news", "politeness": {"delay_ms": 0}`
	c.schedules = map[bool]string{false: c.schedule(c.site, settings), true: c.schedule(c.site, settings+", "+signedIn)}
	c.run()
	for range steps {
		pick(c.dice, c.run, c.run, c.run, c.run, c.prune, c.prune, c.deleteOne, c.moveOne, c.moveOne, c.block, c.release, c.crash)()
		time.Sleep(c.between(0, pick(c.dice, second, 2*time.Minute)))
		c.wantAllLinks()
	}
	c.prune()
	time.Sleep(15 * time.Minute)
	for len(c.blocks) > 0 { // Whatever was hidden must still be there.
		c.unblock()
	}
	for _, run := range c.stored() {
		if run.signedIn && !run.released {
			c.setReleased(run, true)
		}
	}
	if c.wantAllLinks(); c.checked < steps {
		c.Errorf("only %d links were followed", c.checked)
	}
}

func (c *citer) tell(format string, args ...any) {
	c.story = append(c.story, time.Now().UTC().Format("150405 ")+fmt.Sprintf(format, args...))
}

func (c *citer) stored() []*citedRun {
	return slices.DeleteFunc(slices.Clone(c.runs), func(run *citedRun) bool { return run.deleted })
}

// setVersion gives a path one of a few versions, so that old ones come back.
func (c *citer) setVersion(path string, version int) {
	body := [2]string{"image/jpeg", noise(fmt.Sprint(path, version))}
	if !strings.HasSuffix(path, ".jpg") {
		body = [2]string{"text/html", fmt.Sprintf("<p>Edition %d of %s", version, path)}
	}
	if path == "/frame" {
		body[1] += "<img src=/chart.jpg>"
	}
	c.edit(func() { c.site.special[path] = body })
}

func (c *citer) run() {
	if c.chance(0.6) {
		c.setVersion(pick(c.dice, "/frame", "/chart.jpg", "/photo.jpg", "/notice"), c.below(3))
	}
	if c.chance(0.4) {
		path, status := pick(c.dice, "/notice", "/photo.jpg"), pick(c.dice, 0, 0, http.StatusNotFound, http.StatusGone)
		c.edit(func() { c.site.broken[path] = status })
	}
	time.Sleep(time.Minute) // An embed is replayed from the nearest capture, which must be its own run's.
	run := &citedRun{collection: "news", signedIn: c.chance(0.25), began: time.Now(), stamps: map[string]string{}, shows: map[string]string{}}
	schedule := c.schedules[run.signedIn]
	c.call("PATCH /v1/schedules/"+schedule, fmt.Sprintf(`{"dedup": %v}`, c.chance(0.6)), nil)
	run.id = c.runNow(schedule).ID
	run.ended = time.Now()
	for _, saved := range linesOf(c.ask(&c.api, "GET /v1/crawls/"+run.id+"/cdxj", "").Body.String()) {
		path := strings.TrimPrefix(saved.URL, c.site.url(""))
		run.stamps[path] = saved.Timestamp
		c.edit(func() { run.shows[path] = saved.Status + " " + c.site.special[path][1] })
	}
	c.runs = append(c.runs, run)
	c.tell("%s has run, signed in: %v", run.id, run.signedIn)
}

func (c *citer) prune() {
	for _, schedule := range []string{c.schedules[false], c.schedules[true]} {
		c.call("PATCH /v1/schedules/"+schedule, `{"keep_days": 0.00001}`, nil)
		c.await("the runs are off the list", func() bool {
			var page api.CrawlPage
			c.call("GET /v1/crawls?schedule="+schedule, "", &page)
			return len(page.Crawls) == 0
		})
		c.call("PATCH /v1/schedules/"+schedule, `{"keep_days": null}`, nil)
	}
	c.tell("all runs are pruned")
	for _, name := range []string{"news", "votes"} {
		var ids []string
		for _, run := range c.stored() {
			if run.collection == name {
				ids = append(ids, run.id)
			}
		}
		c.wantPruned(name, ids...)
	}
}

func (c *citer) deleteOne() {
	if runs := c.stored(); len(runs) > 1 {
		run := pick(c.dice, runs...)
		c.tell("%s is deleted", run.id)
		c.call("DELETE /v1/crawls/"+run.id, "", nil)
		run.deleted = true
	}
}

func (c *citer) moveOne() {
	run := pick(c.dice, c.stored()...)
	run.collection = pick(c.dice, "news", "votes")
	c.tell("%s moves to %s", run.id, run.collection)
	c.move(api.Crawl{ID: run.id}, run.collection)
}

func (c *citer) block() {
	if len(c.blocks) > 0 && c.chance(0.4) {
		c.unblock()
		return
	}
	const layout = "20060102150405"
	b := citedBlock{path: pick(c.dice, "/report", "/frame", "/photo.jpg", "/notice"), run: pick(c.dice, c.runs...)}
	var made api.Block
	c.call("POST /v1/blocks", fmt.Sprintf(`{"url": %q, "match": "exact", "from": %q, "to": %q}`,
		c.site.url(b.path), b.run.began.UTC().Format(layout), b.run.ended.UTC().Format(layout)), &made)
	b.id = made.ID
	c.blocks = append(c.blocks, b)
	c.tell("%s of %s is blocked", b.path, b.run.id)
}

func (c *citer) unblock() {
	c.call("DELETE /v1/blocks/"+c.blocks[0].id, "", nil)
	c.tell("%s of %s is no longer blocked", c.blocks[0].path, c.blocks[0].run.id)
	c.blocks = c.blocks[1:]
}

func (c *citer) release() {
	if runs := slices.DeleteFunc(c.stored(), func(run *citedRun) bool { return !run.signedIn }); len(runs) > 0 {
		run := pick(c.dice, runs...)
		c.setReleased(run, !run.released)
	}
}

func (c *citer) setReleased(run *citedRun, released bool) {
	c.tell("%s is released: %v", run.id, released)
	c.call(map[bool]string{true: "POST", false: "DELETE"}[released]+" /v1/crawls/"+run.id+"/release", "", nil)
	run.released = released
}

func (c *citer) crash() {
	c.tell("the coordinator is killed")
	c.restart("c0")
}

// mayBeBlocked is also true of a capture that may be a revisit of a blocked one.
func (c *citer) mayBeBlocked(run *citedRun, path string) bool {
	return slices.ContainsFunc(c.blocks, func(b citedBlock) bool { return b.path == path && b.run.shows[path] == run.shows[path] })
}

func (c *citer) wantAllLinks() {
	for _, run := range c.stored() {
		for page, embeds := range citedPages() {
			if (run.signedIn && !run.released) || c.mayBeBlocked(run, page) {
				continue
			}
			c.wantLink(run, run.stamps[page], page)
			for _, embed := range embeds {
				if !c.mayBeBlocked(run, embed) {
					c.wantEmbed(run, run.stamps[page], embed)
				}
			}
		}
	}
}

// wantEmbed asks as a page does. Replay makes up for an embed that was missing, so such an embed is asked for by its exact link.
func (c *citer) wantEmbed(run *citedRun, pageStamp, path string) {
	if strings.HasPrefix(run.shows[path], "200 ") {
		c.wantLink(run, pageStamp, path)
		return
	}
	stamp := run.stamps[path]
	query := fmt.Sprintf("/cdx?fl=exact_timestamp&from=%s&to=%[1]s&url=%s", stamp, c.site.url(path))
	exact := regexp.MustCompile(`\d{23}`).FindString(c.ask(&c.public, "GET /library/"+run.collection+query, "").Body.String())
	if exact == "" {
		c.Fatalf("%s lacks %s of %s", run.collection, path, run.id)
	}
	c.wantLink(run, exact, path)
}

func (c *citer) wantLink(run *citedRun, stamp, path string) {
	answer := c.ask(&c.public, "GET /library/"+run.collection+"/"+stamp+"id_/"+c.site.url(path), "")
	if answer.Code == http.StatusFound {
		answer = c.followRedirect(answer)
	}
	if got := fmt.Sprint(answer.Code, " ", answer.Body); got != run.shows[path] {
		c.Fatalf("%s at %s in %s shows %.60q, but %s has saved %.60q", path, stamp, run.collection, got, run.id, run.shows[path])
	}
	c.checked++
}
