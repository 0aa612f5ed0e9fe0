//go:build linux

package main

import (
	"bytes"
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// judgeAnswers looks at each answer by itself.
func (j *judge) judgeAnswers() {
	deleted := map[int]bool{}
	for _, c := range j.lives {
		deleted[c.Site] = deleted[c.Site] || c.doomed != never
	}
	for _, call := range j.Calls {
		c := j.lives[call.Crawl]
		if call.Op == "trespass" {
			want := map[bool]int{true: 403, false: 404}[call.Crawl == ""]
			j.check(24, call.Status == want || call.Status == 0 || call.Status == 503, "%v: %s got %d for %s %s", call, call.As, call.Status, call.Method, call.Path)
		}
		if call.Partial {
			j.judgePartial(call)
		}
		for _, v := range call.Crawls {
			j.check(24, v.Tenant == call.As, "%v showed %s a crawl of %s", call, call.As, v.Tenant)
			j.check(9, v.State == "queued" == (v.Position >= 1), "%v: crawl %s is %s, at position %d", call, v.ID, v.State, v.Position)
		}
		if call.Op == "health" || call.Op == "tenant" || call.Op == "scene-damaged" {
			continue
		}
		if j.quiet(call.T0, call.T1) && (c == nil || c.doomed > call.T1) {
			j.check(20, call.Err == "" && call.Status < 500, "%v of %s, with no fault near: %d %s %s", call, call.Path, call.Status, call.Err, call.Text)
		}
		if call.Status >= 400 && call.Whole {
			expected := map[int]bool{
				401: call.Token > 0, 403: call.Op == "trespass" || call.Op == "use-link", 404: call.Crawl != "" || call.Op == "use-link",
				409: call.Sets != nil || strings.HasPrefix(call.Op, "delete"), 422: call.Sets["pages"] != "", 429: call.Op == "submit" || call.Op == "resume", 503: true,
			}[call.Status]
			if call.Op == "scene" { // which knows what it expects
				expected = call.Status < 500 || call.Status == 503
			}
			if call.Op == "submit" && deleted[call.Site] { // its key's crawl is gone
				expected = expected || call.Status == 404 || call.Status == 409 || call.Status == 410
			}
			j.check(map[bool]int{true: 48, false: 20}[call.Status == 401], expected, "%v of %s got %d: %s", call, call.Path, call.Status, call.Text)
			j.check(20, call.Public || strings.HasPrefix(call.Type, "application/problem+json"), "%v of %s: %d is no problem document: %s", call, call.Path, call.Status, call.Text)
			j.check(20, call.Status != 503 && call.Status != 429 || call.RetryAfter != "", "%v of %s: %d without Retry-After: %s", call, call.Path, call.Status, call.Text)
			j.check(20, !strings.Contains(call.Text, "damaged") || call.As == "damage" || call.As == "replica", "%v of %s, though nothing was damaged: %s", call, call.Path, call.Text)
		}
		promise := cmp.Or(map[string]int{"warc": 31, "resumed": 31, "wacz": 46, "cdxj": 46, "log": 46, "sealed": 47, "list": 25}[call.Op], 20)
		j.check(promise, call.Flaw == "", "%v of %s ended without an error, but %s", call, call.Path, call.Flaw)
		if (call.Op == "range" || call.Op == "resumed") && call.ok() {
			j.check(31, call.Status == 206 && call.Got == call.Want, "%v of %s, %s: %d, and other bytes than before", call, call.Path, call.Text, call.Status)
		}
	}
}

func (j *judge) judgeSubmissions() {
	made, mayExist := map[int][]*life{}, map[int]bool{}
	for _, call := range j.Calls {
		if call.Op == "submit" && call.Status/100 != 4 {
			mayExist[call.Site] = true
		}
	}
	for _, c := range j.lives {
		made[c.Site] = append(made[c.Site], c)
		j.check(21, mayExist[c.Site], "%v exists, although its POST was refused", c)
	}
	for _, site := range slices.Sorted(maps.Keys(made)) {
		lives := sortedBy(made[site], func(c *life) float64 { return c.known })
		first, last := lives[0], lives[len(lives)-1]
		j.check(22, first == last, "one submission made %v, seen from %.3f and deleted at %.3f, and %v, seen from %.3f", first, first.known, first.doomed, last, last.known)
	}
	for _, call := range j.Calls {
		if lives := made[call.Site]; call.Op == "submit" && call.Status == 429 && len(lives) > 0 {
			j.check(22, lives[0].known > call.T0, "%v was refused, although its key had made %v", call, lives[0])
		}
	}
}

func (j *judge) judgeCounts(c *life) {
	var highest [4]read
	var ended, started *read
	counts := func(v View) [4]int64 { return [4]int64{v.Saved, v.Failed, v.Discovered, v.Bytes} }
	inOrder(c.reads, callOf, func(r read) {
		for i, n := range counts(r.View) {
			if n > counts(highest[i].View)[i] {
				highest[i] = r
			}
		}
		if r.ended() && ended == nil {
			ended = &r
		} else if r.State == "running" {
			started = &r
		}
	}, func(r read) {
		for i, name := range []string{"saved", "failed", "discovered", "bytes"} {
			if was := counts(highest[i].View)[i]; !j.check(10, counts(r.View)[i] >= was, "%v: %s was %d in %v, and %d in %v", c, name, was, highest[i].Call, counts(r.View)[i], r.Call) {
				break
			}
		}
		if ended != nil {
			j.check(23, r.State == ended.State, "%v was %s in %v, and %s in %v", c, ended.State, ended.Call, r.State, r.Call)
			j.check(28, r.State != "finished" || ended.State != "finished" || counts(r.View) == counts(ended.View) || !j.current(ended.Call),
				"%v: its counts changed after it had finished, in %v", c, r.Call)
		}
		if started != nil && r.State == "queued" {
			j.check(23, c.ordered(started.T0, r.T1), "%v was running in %v, and queued in %v", c, started.Call, r.Call)
		}
		if r.State == "paused" {
			limited := slices.ContainsFunc(c.possible("frontier", -never, r.T1), func(v string) bool { return v != "0" })
			j.check(18, r.Reason == "max_frontier" && limited, "%v is paused for %q in %v", c, r.Reason, r.Call)
		}
		j.check(32, r.Discovered >= r.Saved+r.Failed, "%v: %d discovered, %d saved and %d failed in %v", c, r.Discovered, r.Saved, r.Failed, r.Call)
	})
	if c.MaxFrontier > 0 && c.end.State == "finished" {
		over := slices.ContainsFunc(c.reads, func(r read) bool { return r.Discovered-r.Saved-r.Failed > int64(c.MaxFrontier) })
		j.check(34, !over || len(c.writes["frontier"]) > 1, "%v had more than %d pending, and was never paused", c, c.MaxFrontier)
	}
	if last := c.reads[len(c.reads)-1]; j.phases["end"] > 0 && c.gone == never && last.State != "suspended" {
		j.check(map[bool]int{true: 13, false: 12}[c.ThirdParty], c.endedAt != never, "%v never ended: in %v it is %s %s, limited by %q, with %d saved and %d failed of %d",
			c, last.Call, last.State, last.Reason, last.Limit, last.Saved, last.Failed, last.Discovered)
	}
}

// judgeSettings takes each field for a register with one writer, and requires its reads to be linearizable.
func (j *judge) judgeSettings(c *life) {
	for _, field := range slices.Sorted(maps.Keys(c.writes)) {
		writes, floor, witness := c.writes[field], 0, (*Call)(nil)
		shown := map[*Call]int{}
		inOrder(c.reads, callOf, func(r read) {
			if shown[r.Call] > floor {
				floor, witness = shown[r.Call], r.Call
			}
		}, func(r read) {
			value := r.Fields[field]
			if field == "state" {
				if value = cmp.Or(map[string]string{"queued": "active", "running": "active", "paused": "active"}[r.State], r.State); value == "finished" {
					return
				}
			}
			acked, sent := 0, 0
			for i, w := range writes {
				if w.Ack < r.T0 || i > 0 && w.group == r.Group && !r.ended() {
					acked = i
				}
				if w.T0 < r.T1 {
					sent = i
				}
			}
			find := func(from int) int {
				for i := from; i <= sent; i++ {
					if writes[i].value == value {
						return i
					}
				}
				return -1
			}
			promise := map[bool]int{true: 28, false: 26}[field == "state"]
			if find(acked) < 0 && slices.ContainsFunc(c.calls, func(o *Call) bool {
				return o.Sets[field] == value && o.Group < writes[acked].group && o.T0 < r.T1 && (o.T1 > writes[acked].T0 || !o.definite())
			}) {
				promise = 27
			}
			if j.check(promise, find(acked) >= 0, "%v: %s was set to %q by %.3f, and is %q in %v", c, field, writes[acked].value, writes[acked].Ack, value, r.Call) {
				shown[r.Call] = find(max(acked, floor))
				j.check(23, shown[r.Call] >= 0, "%v: %s was %q in %v, and then the older %q in %v", c, field, writes[floor].value, witness, value, r.Call)
			}
		})
	}
	for _, call := range c.calls {
		if call.Replay && call.Sets != nil && call.ok() {
			j.checked[27]++
		}
		if call.Sets != nil && call.Status == 409 {
			alive := slices.ContainsFunc(c.reads, func(r read) bool { return r.T0 > call.T1 && !r.ended() })
			j.check(map[bool]int{true: 26, false: 28}[call.Op == "patch"], !alive, "%v had not ended, but %v got 409: %s", c, call, call.Text)
		}
	}
}

func (j *judge) judgeExistence(c *life) {
	var found []*Call
	for _, r := range c.reads {
		found = append(found, r.Call)
	}
	for _, call := range c.calls {
		if call.T0 > c.known {
			j.check(21, call.Status != 404 || c.doomed < call.T1, "%v was there at %.3f and was not deleted, but %v got 404", c, c.known, call)
		}
		if call.Status/100 == 2 && call.Crawls == nil && call.Status != 204 && (call.Op != "wasapi" || call.Files != nil) {
			found = append(found, call)
		}
		if call.Op == "delete" {
			j.check(29, call.Status != 409, "%v had ended by %.3f, but %v got 409: %s", c, c.endedAt, call, call.Text)
		} else if last := c.reads[len(c.reads)-1]; call.Op == "delete-early" && last.Discovered-last.Saved-last.Failed > 50 && last.State == "suspended" {
			j.check(29, call.Status != 204 || c.ordered(last.T0, call.T1), "%v had not ended, but %v deleted it", c, call)
		}
	}
	if c.gone != never && c.doomed < c.gone {
		i := slices.IndexFunc(found, func(call *Call) bool { return call.T0 > c.gone })
		j.check(29, i < 0, "%v was gone at %.3f, but %v has it", c, c.gone, found[max(i, 0)])
	}
}

func (j *judge) judgeLists() {
	walks, byTenant := map[int64][]*Call{}, map[string][]*life{}
	for _, call := range j.Calls {
		if call.Op == "list" {
			walks[call.Group] = append(walks[call.Group], call)
		}
	}
	for _, c := range j.lives {
		byTenant[c.Tenant] = append(byTenant[c.Tenant], c)
	}
	for _, group := range slices.Sorted(maps.Keys(walks)) {
		pages := walks[group]
		first, last := pages[0], pages[len(pages)-1]
		address, _ := url.Parse(first.Path)
		state := address.Query().Get("state")
		limit, _ := strconv.Atoi(address.Query().Get("limit"))
		listed, previous := map[string]bool{}, (*life)(nil)
		for _, page := range pages {
			j.check(25, len(page.Crawls) <= limit, "%v of %s has %d crawls", page, page.Path, len(page.Crawls))
			for _, v := range page.Crawls {
				j.check(25, !listed[v.ID] && (state == "" || v.State == state), "%v of %s has %s, which is %s, twice or wrongly", page, page.Path, v.ID, v.State)
				if c := j.lives[v.ID]; c != nil {
					j.check(25, previous == nil || previous.known > c.born, "%v of %s has %v before the newer %v", page, page.Path, previous, c)
					listed[v.ID], previous = true, c
				}
			}
		}
		for _, c := range byTenant[first.As] {
			if !last.Last || listed[c.id] || c.known > first.T0 || c.doomed < last.T1 {
				continue
			}
			due := state == "" || state == c.end.State && c.endedAt < first.T0 || c.endedAt > first.T0 &&
				slices.ContainsFunc(c.stretches(state), func(s [2]float64) bool { return s[0] < first.T0 && s[1] > last.T1 })
			j.check(25, !due, "the %d pages of %s, from %v to %v, lack %v, which had ended at %.3f", len(pages), first.Path, first, last, c, c.endedAt)
		}
	}
}

// judgeTokens follows the tenant whose token and max_queued change. Those changes have no keys, so one
// that got no definite answer may take effect at any later time.
func (j *judge) judgeTokens() {
	var changes, uses []*Call
	type zone struct{ sent, firstEnd, lastStart float64 } // of one value's write and reads
	zones := map[int]*zone{1000: {-never, -never, -never}}
	for _, call := range j.Calls {
		switch {
		case call.Op == "rotate", call.Op == "revoke":
			changes = append(changes, call)
		case call.Op == "limit":
			if zones[call.Value] = (&zone{call.T0, never, call.T0}); call.ok() {
				zones[call.Value].firstEnd = call.T1
			}
		case call.Token > 0:
			uses = append(uses, call)
		}
	}
	refused := map[int]*Call{}
	inOrder(uses, itself, func(use *Call) {
		if use.Status == 401 && use.Op == "me" {
			refused[use.Token] = use
		}
	}, func(use *Call) {
		made, stopped, doubtful := &Call{}, refused[use.Token], false
		for _, change := range changes {
			if change.Op == "rotate" && change.Value == use.Token {
				made = change
			}
		}
		for _, change := range changes {
			if change.T0 > made.T1 && change.ok() && change.T1 < use.T0 {
				stopped = cmp.Or(stopped, change)
			}
			doubtful = doubtful || change != made && change.T0 < use.T1 && (change.T0 > made.T1 || !change.definite() && change.T0 > made.T0-90)
		}
		if use.Status/100 == 2 {
			j.check(48, stopped == nil, "token %d had stopped by %v, but %v got %d", use.Token, stopped, use, use.Status)
		} else if use.Status == 401 || use.Status == 403 {
			j.check(48, doubtful, "token %d was valid since %v, but %v got %d", use.Token, made, use, use.Status)
		}
		if z := zones[use.Value]; use.Op == "me" && use.ok() && j.check(49, z != nil && z.sent < use.T1, "%v has a max_queued of %d, which nobody had set", use, use.Value) {
			z.firstEnd, z.lastStart = min(z.firstEnd, use.T1), max(z.lastStart, use.T0)
		}
	})
	for a, x := range zones {
		for b, y := range zones {
			if a < b {
				j.check(49, x.firstEnd > y.lastStart || y.firstEnd > x.lastStart, "max_queued was %d from %.3f to %.3f, and also %d from %.3f to %.3f",
					a, x.firstEnd, x.lastStart, b, y.firstEnd, y.lastStart)
			}
		}
	}
}

// judgeStoreAway looks at the calls about live crawls while the store failed, and the coordinators had been well for 15 s.
// A suspend or a cancel may wait 2 s for its worker, and a second for the store. Half a second is for the rest.
// Only in an outage's first seconds may the 503 of a change that is in force take longer.
func (j *judge) judgeStoreAway() {
	harmless := func(f *Fault) bool {
		return strings.Contains(f.Name, "worker") && !strings.Contains(f.Name, "coordinator") || strings.Contains(f.Name, "store") || f.Name == "cut-gateway" || f.Name == "site-outage"
	}
	for _, away := range j.Faults {
		if !strings.HasPrefix(away.Name, "store-") && away.Name != "cut-store" && away.Name != "wrong-store" && away.Name != "folder-away" {
			continue
		}
		for _, call := range j.Calls {
			within := map[string]float64{"submit": 1.5, "get": 1.5, "suspend": 3.5, "cancel": 3.5}[call.Op]
			if c := j.lives[call.Crawl]; within == 0 || call.Replay || call.T0 < away.T0 || call.T0 > away.T1 || c != nil && c.endedAt < call.T1 ||
				slices.ContainsFunc(j.Faults, func(f *Fault) bool { return f.T0 < call.T1 && f.T1 > call.T0-15 && !harmless(f) }) {
				continue
			}
			inForce := call.unconfirmed() && call.Op != "get"
			if call.Op == "get" && (call.unconfirmed() || call.T1-call.T0 >= within) && j.showsOpenChange(call, away.T0) {
				inForce, within = len(call.Unsafe) == 1, 4.5
			} else if inForce {
				j.judgeInForce(call, min(call.T1, call.T0+within), away.T1)
				if call.T0 < away.T0+5 { // Its effect does not wait, but its answer gives a silent store 4 s.
					within += 3
				}
			}
			j.check(78, (call.definite() || inForce) && call.T1-call.T0 < within, "during %s, %v of %s got %d %s %s", away.Name, call, call.Path, call.Status, call.Err, call.Text)
		}
	}
}

// showsOpenChange reports whether a change of a status's crawl may have been unconfirmed while that was asked for.
func (j *judge) showsOpenChange(get *Call, outage float64) bool {
	views := slices.Concat(get.Crawls, get.Unsafe)
	return len(views) == 1 && slices.ContainsFunc(j.Calls, func(change *Call) bool {
		concerns := change.Crawl == get.Crawl || change.Op == "submit" && change.Site == views[0].Site || change.Path == "/v1/tenants/"+get.As
		concerns = concerns || change.As == get.As && altersAccess(change)
		return concerns && change.Method != "GET" && change.T0 < get.T1 && change.T1 > outage-15 && (!change.definite() || change.T1 > get.T0)
	})
}

// altersAccess reports whether a change is of tokens, blocks, releases or a collection's access, for which every status waits.
func altersAccess(change *Call) bool {
	return strings.HasPrefix(change.Path, "/v1/tokens") || strings.HasPrefix(change.Path, "/v1/blocks") || strings.HasSuffix(change.Path, "/release") ||
		change.Method == "PATCH" && bytes.Contains(change.Body, []byte(`"access"`))
}

// judgeInForce requires the reads in [from, to] to show an unconfirmed suspend or cancel. judgeStarts sees to a submission.
func (j *judge) judgeInForce(call *Call, from, to float64) {
	c := j.lives[call.Crawl]
	if c == nil || call.Op == "submit" {
		return
	}
	for _, w := range c.writes["state"] {
		if w.group > call.Group {
			to = min(to, w.T0)
		}
	}
	reads := slices.Clone(c.reads)
	for _, get := range c.calls {
		for _, v := range get.Unsafe {
			reads = append(reads, read{get, v})
		}
	}
	for _, r := range reads {
		if r.T0 > from && r.T1 < to {
			j.check(78, r.State == call.Sets["state"] || r.State == "finished", "%v was in force by %.3f, but %v is %s in %v", call, from, c, r.State, r.Call)
		}
	}
}
