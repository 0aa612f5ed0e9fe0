//go:build linux

package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// A forgery makes a history show a breach of one promise. It reports whether the history had anything to forge.
type forgery struct {
	promise int
	name    string
	forge   func(j *judge) bool
}

// onCrawl forges the first crawl that suits: one of the kind that finished, had no orders and was not deleted.
func onCrawl(kind string, forge func(j *judge, c *life) bool) func(*judge) bool {
	return func(j *judge) bool {
		for _, id := range slices.Sorted(maps.Keys(j.lives)) {
			c := j.lives[id]
			if c.Kind == kind && c.end.State == "finished" && c.doomed == never && c.end.Saved > 8 && (kind == "ordered" || kind == "bounded" || kind == "endless" || len(c.writes["state"]) == 1) && forge(j, c) {
				return true
			}
		}
		return false
	}
}

// onCall forges the last call that suits.
func onCall(suits func(*Call) bool, forge func(*Call)) func(*judge) bool {
	return func(j *judge) bool {
		for _, call := range slices.Backward(j.Calls) {
			if suits(call) {
				forge(call)
				return true
			}
		}
		return false
	}
}

func (c *life) lastCall(op string) *Call {
	for _, call := range slices.Backward(c.calls) {
		if call.Op == op && call.ok() {
			return call
		}
	}
	return &Call{}
}

func (j *judge) lastPage(c *life) *Rec {
	pages := pagesOf(j.records(c.lastCall("warc")))
	return pages[len(pages)-1]
}

// again adds copies of a request, at another time.
func (j *judge) again(hit *Hit, at float64, copies int) *Hit {
	forged := *hit
	forged.Nonce, forged.From, forged.T0, forged.T1 = -1, "10.90.99.2", at, at+0.01
	j.Hits = append(j.Hits, slices.Repeat([]*Hit{&forged}, copies)...)
	return &forged
}

// editViews changes the crawl in every answer.
func (c *life) editViews(edit func(*Call, *View)) bool {
	for _, r := range c.reads {
		edit(r.Call, &r.Crawls[slices.IndexFunc(r.Crawls, func(v View) bool { return v.ID == c.id })])
	}
	return true
}

func (c *life) editLast(edit func(*View)) bool { edit(&c.lastCall("get").Crawls[0]); return true }

var forgeries = []forgery{
	{1, "a page is in the archive twice", onCrawl("plain", func(j *judge, c *life) bool {
		id, call := j.lastPage(c).ID, c.lastCall("warc")
		call.Recs = append(call.Recs, [2]int{id, id})
		return true
	})},
	{2, "a URL is forgotten, and the counts agree", onCrawl("plain", func(j *judge, c *life) bool {
		delete(j.Recs, j.lastPage(c).ID)
		return c.editViews(func(_ *Call, v *View) {
			v.Saved, v.Discovered = min(v.Saved, c.end.Saved-1), min(v.Discovered, c.end.Discovered-1)
		})
	})},
	{3, "a well site gets many HEADs", onCrawl("plain", func(j *judge, c *life) bool {
		j.again(c.hits[1], c.endedAt+0.5, headsPerFailure*(len(c.hits)+len(j.Faults))).Head = true
		return true
	})},
	{3, "a saved page is fetched again", onCrawl("plain", func(j *judge, c *life) bool { return j.again(c.hits[1], c.endedAt+0.5, 1) != nil })},
	{4, "a token has two holders", onCall(func(c *Call) bool { return c.Parts != nil && c.Parts[0].Worker != "" && c.Site <= 5 }, func(c *Call) { c.Parts[0].Worker = "other" })},
	{5, "an old holder commits", onCrawl("ordered", func(j *judge, c *life) bool {
		first, last := pagesOf(j.records(c.lastCall("warc")))[0], j.lastPage(c)
		changed := first.Lease != last.Lease
		last.Lease = first.Lease
		return changed
	})},
	{6, "a giant's requests are 15% shorter", func(j *judge) bool {
		for _, hit := range j.Hits {
			if strings.Contains(hit.URL, "/s2/") {
				hit.T0 += 0.15 * (hit.T1 - hit.T0)
			}
		}
		return j.checked[6] > 0
	}},
	{8, "POSTs were sent 3 s earlier", func(j *judge) bool {
		for _, call := range j.Calls {
			if call.Op == "submit" && call.T0 > j.phases["calm"]+3 {
				call.T0 -= 3
			}
		}
		return true
	}},
	{9, "a queued crawl has no position", onCall(func(c *Call) bool { return c.Crawls != nil && c.Crawls[0].State == "queued" }, func(c *Call) { c.Crawls[0].Position = 0 })},
	{10, "a count falls by one", onCrawl("plain", func(_ *judge, c *life) bool { return c.editLast(func(v *View) { v.Saved-- }) })},
	{11, "the count is ahead of the commits", onCrawl("plain", func(_ *judge, c *life) bool {
		return c.editViews(func(_ *Call, v *View) { v.Saved, v.Discovered = min(v.Saved+3, c.end.Saved), c.end.Discovered })
	})},
	{12, "a crawl never ends", onCrawl("plain", func(_ *judge, c *life) bool {
		return c.editViews(func(_ *Call, v *View) { v.State = strings.Replace(v.State, "finished", "running", 1) })
	})},
	{16, "an error page is archived", onCrawl("plain", func(j *judge, c *life) bool { j.lastPage(c).Status = 503; return true })},
	{17, "a record has other bytes", onCrawl("plain", func(j *judge, c *life) bool { j.lastPage(c).Sum = "0"; return true })},
	{17, "a record is the answer to a HEAD", onCrawl("plain", func(j *judge, c *life) bool { j.nonces[j.lastPage(c).Nonce].Head = true; return true })},
	{18, "a crawl is paused for nothing", onCrawl("plain", func(_ *judge, c *life) bool { return c.editLast(func(v *View) { v.State = "paused" }) })},
	{19, "a node dies", func(j *judge) bool { j.Notes = append(j.Notes, &Note{Kind: "died"}); return true }},
	{20, "an answer is 500", onCall(func(c *Call) bool { return c.Status == 503 && c.Op == "get" }, func(c *Call) { c.Status = 500 })},
	{21, "a crawl vanishes", onCrawl("plain", func(_ *judge, c *life) bool { c.lastCall("get").Status = 404; return true })},
	{22, "a key makes a second crawl", onCall(func(c *Call) bool { return c.Op == "submit" && c.Replay && c.Crawls != nil }, func(c *Call) { c.Crawls[0].ID = "second" })},
	{23, "an ended crawl is shown running", onCrawl("plain", func(_ *judge, c *life) bool { return c.editLast(func(v *View) { v.State = "running" }) })},
	{24, "a stranger gets 200", onCall(func(c *Call) bool { return c.Op == "trespass" }, func(c *Call) { c.Status = 200 })},
	{25, "a list leaves out a crawl", onCall(func(c *Call) bool {
		return c.Op == "list" && strings.HasSuffix(c.Path, "limit=50") && len(c.Crawls) > 9
	}, func(c *Call) { c.Crawls = c.Crawls[9:] })},
	{26, "a PATCH is lost", onCrawl("ordered", func(_ *judge, c *life) bool {
		return len(c.writes["name"]) > 2 && c.editLast(func(v *View) { v.Fields["name"] = c.Kind })
	})},
	{27, "a late copy undoes a PATCH", onCall(func(c *Call) bool { return c.Replay && c.Sets["name"] != "" && c.Crawls != nil }, func(c *Call) { c.Crawls[0].Fields["name"] = c.Sets["name"] })},
	{28, "a suspended crawl fetches", onCrawl("ordered", func(j *judge, c *life) bool {
		writes := c.writes["state"]
		for i, w := range writes[:len(writes)-1] {
			if w.value == "suspended" && writes[i+1].T0 > w.Ack+2.5 {
				return j.again(c.hits[0], w.Ack+2.2, 1) != nil
			}
		}
		return false
	})},
	{29, "a deleted crawl is still there", onCall(func(c *Call) bool { return c.Op == "warc" && c.Status == 404 }, func(c *Call) { c.Status, c.Whole = 200, false })},
	{30, "a download is cut quietly between records", onCrawl("plain", func(_ *judge, c *life) bool {
		call := c.lastCall("warc")
		call.Recs[len(call.Recs)-1][1] -= 4
		return true
	})},
	{31, "a range has other bytes", onCall(func(c *Call) bool { return c.Op == "range" && c.ok() }, func(c *Call) { c.Got = "0" })},
	{32, "the counts do not add up", onCrawl("plain", func(_ *judge, c *life) bool { return c.editViews(func(_ *Call, v *View) { v.Discovered++ }) })},
	{33, "max_pages is passed by one", onCrawl("capped", func(_ *judge, c *life) bool {
		return c.editViews(func(_ *Call, v *View) { v.Fields["pages"] = fmt.Sprint(c.end.Saved - 1) })
	})},
	{34, "a paused crawl has dropped a URL", onCrawl("bounded", func(j *judge, c *life) bool {
		return slices.ContainsFunc(c.reads, func(r read) bool { return r.State == "paused" && j.current(r.Call) }) && c.editViews(func(_ *Call, v *View) { v.Discovered-- })
	})},
	{35, "max_slots is passed", onCrawl("endless", func(j *judge, c *life) bool { return c.MaxSlots > 0 && j.again(c.hits[200], c.hits[200].T0, 3) != nil })},
	{36, "one crawl too many runs", func(j *judge) bool { j.Setup.Tenants["narrow"] = Limits{Running: 1, Queued: 3}; return true }},
	{37, "rests are 10% short", onCrawl("narrow", func(_ *judge, c *life) bool { c.DelayMs += 22; return true })},
	{38, "two crawls are at a host at once", onCrawl("shared", func(j *judge, c *life) bool {
		other := slices.IndexFunc(j.Hits, func(h *Hit) bool { return hostOf(h.URL) == c.Shared && h.Crawl != c.id && !j.late(h) })
		return c.Shared == "common0.test" && other >= 0 && j.again(c.hits[0], j.Hits[other].T0+0.001, 1) != nil
	})},
	{40, "robots.txt is ignored", onCrawl("plain", func(j *judge, c *life) bool {
		j.again(c.hits[1], c.hits[1].T0, 1).URL = c.url("secret", 1)
		return true
	})},
	{41, "a request names no crawl", func(j *judge) bool { j.again(j.Hits[0], 1, 1).Crawl = ""; return true }},
	{117, "a site gets a POST", func(j *judge) bool { j.Hits[0].Method = "POST"; return true }},
	{182, "two crawls share a connection", func(j *judge) bool {
		first, last := j.Hits[0], j.Hits[len(j.Hits)-1]
		last.Follows, first.Crawl = first.Nonce, "another"
		return true
	}},
	{42, "an excluded URL is fetched", onCrawl("plain", func(j *judge, c *life) bool {
		ignored := !c.Exclude && slices.ContainsFunc(c.hits, func(h *Hit) bool { return strings.Contains(h.URL, "/skip") })
		c.Exclude = c.Exclude || ignored
		return ignored
	})},
	{46, "an index points beside a record", onCrawl("plain", func(_ *judge, c *life) bool {
		lines := c.lastCall("cdxj").Lines
		if len(lines) > 0 {
			lines[0].Offset++
		}
		return len(lines) > 0
	})},
	{47, "a sealed file is not listed", onCall(func(c *Call) bool { return c.Op == "wasapi" && len(c.Files) > 0 }, func(c *Call) { c.Files = c.Files[1:] })},
	{48, "a revoked token works", onCall(func(c *Call) bool { return c.Op == "use-link" && c.Status/100 == 4 }, func(c *Call) { c.Status = 200 })},
	{50, "the operator's rest is skipped", onCrawl("shared", func(j *judge, c *life) bool {
		return c.Shared == guardedHost && j.again(c.hits[1], c.hits[1].T1+0.05, 1) != nil
	})},
	{74, "an end is never delivered", func(j *judge) bool {
		return onCrawl("plain", func(j *judge, c *life) bool {
			n := len(j.Deliveries)
			j.Deliveries = slices.DeleteFunc(j.Deliveries, func(d *Delivery) bool { return d.Crawl == c.id && d.State == "finished" })
			return len(j.Deliveries) < n
		})(j)
	}},
	{75, "an end is delivered too early", onCrawl("plain", func(j *judge, c *life) bool {
		i := slices.IndexFunc(j.Deliveries, func(d *Delivery) bool { return d.Crawl == c.id && d.State == "finished" })
		if i >= 0 {
			j.Deliveries[i].T0 = c.born
		}
		return i >= 0
	})},
	{77, "a giant goes back after a restore", onCrawl("endless", func(j *judge, c *life) bool {
		return j.checked[77] > 0 && c.editLast(func(v *View) { v.Saved = 0 })
	})},
	{80, "a wrong bit is served", onCrawl("endless", func(j *judge, c *life) bool {
		return j.checked[80] > 0 && c.editLast(func(v *View) { v.Fields["name"] = "dndless" })
	})},
	{49, "an old limit is shown", onCall(func(c *Call) bool { return c.Op == "me" && c.Value > 1000 }, func(c *Call) { c.Value = 1000 })},
}

// These touch only the storm, so that only --strict can catch them. A history that already breaks their promise has nothing to forge.
var strictForgeries = []forgery{
	{6, "in the storm, a giant's requests are 20% shorter", func(j *judge) bool {
		for _, hit := range j.Hits {
			if strings.Contains(hit.URL, "/s2/") && hit.T0 > j.phases["storm"] {
				hit.T0 += 0.2 * (hit.T1 - hit.T0)
			}
		}
		return j.heldInStorm(6)
	}},
	{6, "in the storm, nothing is fetched for 40 s beside a lossy link and a slow store", func(j *judge) bool {
		from := j.phases["storm"] + 20
		j.Changes = append(j.Changes, &Change{T: from, Kind: "store", Mode: "slow"}, &Change{T: from, Kind: "lose", Cut: -1, From: j.Setup.WorkerIPs, To: j.Setup.CoordinatorIPs})
		j.Hits = slices.DeleteFunc(j.Hits, func(h *Hit) bool {
			return h.T0 > from && h.T0 < from+40 && j.lives[h.Crawl] != nil && j.lives[h.Crawl].Pages == endless
		})
		return j.heldInStorm(6)
	}},
	{8, "in the storm, two starts in a hundred take 2.1 s", func(j *judge) bool {
		fastest := j.stormyStarts[len(j.stormyStarts)-min(len(j.stormyStarts), len(j.stormyStarts)/50+1):]
		for _, s := range fastest {
			for _, hit := range s.hits {
				hit.T0, hit.T1 = hit.T0+2.1, hit.T1+2.1
			}
		}
		return j.heldInStorm(8)
	}},
	{8, "in the storm, starts wait out a frozen coordinator and a bad gateway", func(j *judge) bool {
		from, node := j.phases["storm"]+20, j.Setup.CoordinatorIPs[:min(1, len(j.Setup.CoordinatorIPs))]
		for _, ip := range node { // in place of the coordinators' own faults, so that it is the only one
			j.Changes = slices.DeleteFunc(j.Changes, func(c *Change) bool { return slices.Contains(j.Setup.CoordinatorIPs, c.Node) })
			j.Changes = append(j.Changes, &Change{T: from, Kind: "freeze", Node: ip}, &Change{T: from + 10, Kind: "thaw", Node: ip},
				&Change{T: from, Kind: "drop", Cut: -1, From: gateways[:1], To: j.Setup.WorkerIPs}, &Change{T: from + 10, Kind: "heal", Cut: -1})
		}
		for _, s := range j.stormyStarts {
			if delay := from + 10 - s.born; delay > 0 && delay < 10 {
				for _, hit := range s.hits {
					hit.T0, hit.T1 = hit.T0+delay, hit.T1+delay
				}
			}
		}
		return j.heldInStorm(8)
	}},
}

func (j *judge) heldInStorm(promise int) bool {
	return len(j.breaches[promise]) == 0 && j.checked[promise] > 0 && len(j.Changes) > 0 && j.phases["drain"] > j.phases["storm"]+200 && j.phases["storm"] > 0
}

// doctorAll shows that the judge can fail: each forgery must add a breach of its own promise.
func doctorAll(path string, only *regexp.Regexp) (int, error) {
	status := passed
	for i, f := range slices.Concat(forgeries, strictForgeries) {
		if !only.MatchString(f.name) {
			continue
		}
		h, err := readHistory(path)
		if err != nil {
			return noVerdict, err
		}
		strict := i >= len(forgeries)
		judged := func() *judge {
			j := evaluate(h, strict)
			if strict { // as if all the seeds of a pool were alike
				j.checkPooled(j.stormyStarts)
			}
			return j
		}
		before := judged()
		if !f.forge(before) {
			fmt.Printf("%2d nothing to forge  %s\n", f.promise, f.name)
		} else if after := judged(); len(after.breaches[f.promise]) > len(before.breaches[f.promise]) {
			fmt.Printf("%2d caught            %s\n", f.promise, f.name)
		} else {
			fmt.Printf("%2d MISSED            %s\n", f.promise, f.name)
			status = broken
		}
	}
	fmt.Println(map[int]string{passed: "PASSED: every forgery was caught", broken: "BROKEN: the judge missed a forgery"}[status])
	return status, nil
}
