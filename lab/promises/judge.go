//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

var never = math.Inf(1)

// promises names the rows of promises.md that this checker judges.
var promises = map[int]string{
	1: "every saved page exactly once", 2: "no committed URL is lost", 3: "only uncommitted work is refetched", 4: "one holder",
	5: "an old holder's writes are rejected", 6: "90% of the weighted share", 8: "a start within 2 s", 9: "queued with a position",
	10: "counts never decrease", 11: "counts hold nothing uncommitted", 12: "crawls survive", 13: "no crawl slows another",
	16: "the archive is complete", 17: "records hold the site's bytes", 18: "paused only for its own limit", 19: "the cluster carries on",
	20: "any coordinator answers", 21: "a crawl is durable", 22: "one crawl for an Idempotency-Key", 23: "answers keep real-time order",
	24: "tenants are apart", 25: "lists are whole", 26: "a PATCH is kept and takes effect", 27: "a late copy changes nothing",
	28: "suspend, resume and cancel", 29: "DELETE", 30: "downloads hold what was saved", 31: "broken downloads and ranges",
	32: "records and counts agree", 33: "max_pages is exact", 34: "max_frontier", 35: "max_slots and a worker's slots",
	36: "max_running and refusals", 37: "a crawl's politeness", 38: "all crawls' politeness", 40: "robots.txt, Crawl-delay, Retry-After",
	41: "User-Agent", 42: "scope", 46: "other outputs agree", 47: "WASAPI", 48: "tokens stop at once", 49: "a tenant's changes are kept",
	50: "the operator's bound on a host", 52: "a worker's memory", 53: "slots are kept busy",
	39: "turns by weight", 78: "answers while the store is away", 85: "a host that is down is left in peace", 102: "a worker's mean of slots",
	45: "truncation", 51: "private addresses", 54: "download links", 55: "damage gives no wrong output", 61: "seed lists", 62: "added seeds",
	63: "lookups in the index", 64: "revisits", 65: "originals stay", 66: "retries", 67: "warnings", 68: "headers", 69: "cookies",
	70: "limits that stop links", 71: "each run exactly once", 72: "a schedule's base and list", 74: "events are delivered", 75: "events are true",
	76: "no webhook to a private address", 77: "the store witnesses the ledger", 79: "no store but the cluster's own", 80: "one damaged disk",
	81: "WASAPI's pages", 82: "quota", 84: "a host in trouble is waited for", 93: "the workers' token", 94: "large and empty patterns",
	98: "no response is another tenant's", 99: "rough sites lose no page",
	60: "exclusion-preview and activity", 89: "every kind of link", 92: "replay links", 104: "skips, outside_hosts and warcinfo",
	106: "max_depth goes by the best way", 140: "a bad page ends its crawl", 141: "checks of cookies", 142: "a trap ends",
	143: "a retry outlasts its crawl", 144: "no header is stored in the clear", 161: "the rests of the default politeness", 162: "embeds get short rests",
	172: "a collection has each capture once", 173: "only what is new", 174: "what is kept replays", 175: "only what is published is served", 176: "blocks", 177: "roles",
	114: "exclude_was", 117: "only GET and HEAD", 118: "a Content-Location stays", 123: "wrong cursors", 145: "aliases", 146: "no action is followed", 147: "www",
	151: "tables of seeds", 152: "unknown parameters, and filters", 153: "read tokens", 154: "a seed list's key", 157: "robots: links", 168: "limits for a domain",
	178: "a session stays at its site", 180: "a session is shown nowhere", 181: "changes of a schedule", 182: "a connection serves one crawl",
	183: "verify finds damage", 184: "the replica restores", 185: "imports", 186: "a broken file costs no other",
	200: "usage is exact and never falls", 201: "one row for each change", 202: "usage and trail are a tenant's own",
	203: "a search finds each version once", 204: "a search finds only what replay shows",
}

// A read is one crawl in one answer.
type read struct {
	*Call
	View
}

// A write is an order's change to one field. It took effect between T0 and Ack.
type write struct {
	value   string
	group   int64
	T0, Ack float64
}

// A life is all that the history has about one crawl.
type life struct {
	*Plan
	id     string
	twin   bool   // the same submission had made another crawl before
	reads  []read // by T0
	calls  []*Call
	hits   []*Hit // by T0
	writes map[string][]write

	born, known, endedAt float64 // the first POST; the first answer that had it; the first that had it ended
	end                  View    // the last answer that had it ended
	doomed, gone         float64 // the first DELETE that may have worked; the first answer that it was gone
}

func (c *life) String() string { return fmt.Sprintf("crawl %s (s%d, %s)", c.id, c.Site, c.Kind) }

func (c *Call) String() string {
	return fmt.Sprintf("%s at c%d [%.3f, %.3f]", c.Op, c.At, c.T0, c.T1)
}

func (h *Hit) String() string { return fmt.Sprintf("%s from %s at %.3f", h.URL, h.From, h.T0) }

type judge struct {
	*History
	strict   bool
	lives    map[string]*life
	nonces   map[int64]*Hit
	phases   map[string]float64
	breaches map[int][]string
	checked  map[int]int
	figures  []string
	doubts   []string

	spells       []spell // what the faults left, by time
	stormyStarts []start // those that are judged among faults, slowest first
}

// check counts one test of a promise, and notes a breach unless it held.
func (j *judge) check(promise int, held bool, format string, args ...any) bool {
	if j.checked[promise]++; !held {
		j.breaches[promise] = append(j.breaches[promise], fmt.Sprintf(format, args...))
	}
	return held
}

func (j *judge) figure(format string, args ...any) {
	j.figures = append(j.figures, fmt.Sprintf(format, args...))
}

func sortedBy[T any](items []T, key func(T) float64) []T {
	items = slices.Clone(items)
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
	return items
}

// inOrder visits the items by their start, and before each, finishes all that had ended by then.
func inOrder[T any](items []T, span func(T) *Call, finish, visit func(T)) {
	ended := sortedBy(items, func(t T) float64 { return span(t).T1 })
	for _, item := range sortedBy(items, func(t T) float64 { return span(t).T0 }) {
		for ; len(ended) > 0 && span(ended[0]).T1 < span(item).T0; ended = ended[1:] {
			finish(ended[0])
		}
		visit(item)
	}
}

func callOf(r read) *Call  { return r.Call }
func itself(c *Call) *Call { return c }

// undisturbed reports whether no fault touched [from, to].
func (j *judge) undisturbed(from, to float64) bool {
	return !slices.ContainsFunc(j.Faults, func(f *Fault) bool { return f.T0 < to && f.T1 > from })
}

// quiet reports whether the cluster had also had a minute to get over the last one.
func (j *judge) quiet(from, to float64) bool {
	return from > j.phases["calm"] && to < j.phases["end"] && j.undisturbed(from-60, to)
}

// current reports whether an answer's counts must be the very latest. By docs/api.md they are
// those last witnessed if the store is away, or has kept the answer waiting for a second.
func (j *judge) current(call *Call) bool {
	return call.T1-call.T0 < 0.9 && !j.storeTroubled(call)
}

// storeTroubled reports whether the coordinators could not rely on the store during a call, or in the 15 s before.
func (j *judge) storeTroubled(call *Call) bool {
	return slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		return f.T0 < call.T1 && f.T1 > call.T0-15 && (strings.Contains(f.Name, "store") && f.Name != "cut-worker-from-store" || f.Name == "folder-away" || f.Name == "cut-gateway")
	})
}

// late reports whether a request may have been begun long before the site saw it.
func (j *judge) late(h *Hit) bool {
	return slices.ContainsFunc(j.Faults, func(f *Fault) bool { return h.T0 > f.T0 && h.T0 < f.T1+f.LateFor && slices.Contains(f.Late, h.From) })
}

func evaluate(h *History, strict bool) *judge {
	j := &judge{History: h, strict: strict, lives: map[string]*life{}, nonces: map[int64]*Hit{}, phases: map[string]float64{},
		breaches: map[int][]string{}, checked: map[int]int{}}
	j.judgeProcesses()
	j.gatherSpells()
	j.gather()
	j.judgeAnswers()
	j.judgeSubmissions()
	for _, id := range slices.Sorted(maps.Keys(j.lives)) {
		c := j.lives[id]
		j.judgeCounts(c)
		j.judgeSettings(c)
		j.judgeExistence(c)
		j.judgeArchive(c)
		j.judgeRequests(c)
		j.judgeHeads(c)
	}
	j.judgeLists()
	j.judgeTokens()
	j.judgeHosts()
	j.judgeAdmission()
	j.judgeShares()
	j.judgeWebhooks()
	j.judgeDisks()
	j.judgeStoreAway()
	j.judgePeace()
	j.judgeRests()
	j.judgeMeans()
	for _, test := range j.Tests {
		j.check(test.Promise, test.Held, "at %.1f, %s", test.T, test.Text)
	}
	return j
}

// mayBeUnconfirmed reports whether a request can be that of a crawl which was never confirmed: its site had
// been submitted by then, in a call that got no definite answer.
func (j *judge) mayBeUnconfirmed(site int, hit *Hit) bool {
	return slices.ContainsFunc(j.Calls, func(c *Call) bool { return c.Op == "submit" && c.Site == site && c.T0 < hit.T0 && !c.definite() })
}

// judgeDisks looks at the giants on both sides of each fault that harmed the disks of a stopped ledger.
func (j *judge) judgeDisks() {
	for _, f := range j.Faults {
		promise := map[string]int{"old-majority": 77, "empty-disks": 77, "bad-bit": 80}[f.Name]
		for _, c := range j.lives {
			if promise == 0 || c.Pages != endless {
				continue
			}
			var saved int64
			names := map[string]bool{c.Kind: true}
			for _, r := range c.reads {
				if r.T1 < f.T0 {
					saved = max(saved, r.Saved)
					if promise == 77 { // the witness is not to blame for a name that was wrong before
						names[r.Fields["name"]] = true
					}
				}
			}
			after := slices.DeleteFunc(slices.Clone(c.reads), func(r read) bool { return r.T0 <= f.T1 })
			if j.check(promise, len(after) > 0, "%v was never shown after %s at %.1f", c, f.Name, f.T0) {
				wrong := slices.IndexFunc(after, func(r read) bool { return r.Saved < saved || !names[r.Fields["name"]] })
				r := after[max(wrong, 0)]
				j.check(promise, wrong < 0, "%v had %d saved before %s at %.1f, and %v has %d and the name %q", c, saved, f.Name, f.T0, r.Call, r.Saved, r.Fields["name"])
			}
		}
	}
}

func (j *judge) judgeProcesses() {
	peak := 0
	for _, n := range j.Notes {
		switch n.Kind {
		case "phase":
			j.phases[n.Text] = n.T
		case "figure":
			j.figure("%s", n.Text)
		case "no-verdict":
			j.doubts = append(j.doubts, n.Text)
		case "died", "stuck":
			j.check(19, false, "at %.1f, %s: %s", n.T, n.Kind, n.Text)
		case "memory":
			peak = max(peak, n.Value)
			j.check(52, n.Value <= j.Setup.MemoryM, "%s had %d MiB of %d by %.1f", n.Text, n.Value, j.Setup.MemoryM, n.T)
		}
	}
	j.checked[19] += len(j.Faults)
	if j.phases["end"] == 0 {
		j.doubts = append(j.doubts, "the run did not reach its end")
	}
	kinds := map[string]bool{}
	for _, f := range j.Faults {
		kinds[f.Name] = true
	}
	j.figure("%d faults of %d kinds; %d calls; %d requests at the sites; a worker's peak memory %d MiB", len(j.Faults), len(kinds), len(j.Calls), len(j.Hits), peak)
}

func (j *judge) gather() {
	born := map[int]float64{}
	for _, call := range sortedBy(j.Calls, func(c *Call) float64 { return c.T0 }) {
		if call.Op == "submit" && born[call.Site] == 0 {
			born[call.Site] = call.T0
		}
		for _, v := range call.Crawls {
			c := j.lives[v.ID]
			if c == nil {
				if !j.check(21, j.Plans[v.Site] != nil, "%v has the crawl %s, which nobody submitted", call, v.ID) {
					continue
				}
				c = &life{Plan: j.Plans[v.Site], id: v.ID, known: never, endedAt: never, doomed: never, gone: never, writes: map[string][]write{}}
				for field, value := range c.fields() {
					c.writes[field] = []write{{value: value, T0: -never, Ack: -never}}
				}
				j.lives[v.ID] = c
			}
			c.reads, c.known = append(c.reads, read{call, v}), min(c.known, call.T1)
			if v.ended() {
				c.endedAt, c.end = min(c.endedAt, call.T1), v
			}
		}
	}
	orders := map[int64][]*Call{}
	for _, call := range j.Calls {
		if c := j.lives[call.Crawl]; c != nil && call.Op != "trespass" {
			if c.calls = append(c.calls, call); call.Sets != nil && !call.Replay {
				orders[call.Group] = append(orders[call.Group], call)
			}
			if strings.HasPrefix(call.Op, "delete") && call.Status != 409 {
				c.doomed = min(c.doomed, call.T0)
			}
			if call.Status == 404 || call.Status == 204 {
				c.gone = min(c.gone, call.T1)
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(orders)) { // a field's orders come from one client, so these are in order
		w, refused := write{group: group, T0: never, Ack: never}, true
		for _, call := range orders[group] {
			if w.T0, refused = min(w.T0, call.T0), refused && call.Status/100 == 4; call.ok() {
				w.Ack = min(w.Ack, call.T1)
			}
		}
		for field, value := range orders[group][0].Sets {
			if c := j.lives[orders[group][0].Crawl]; !refused {
				w.value = value
				c.writes[field] = append(c.writes[field], w)
			}
		}
	}
	unseen := map[string]bool{}
	for _, hit := range sortedBy(j.Hits, func(h *Hit) float64 { return h.T0 }) {
		j.nonces[hit.Nonce] = hit
		j.check(41, hit.Crawl != "", "%v names no crawl", hit)
		j.check(117, hit.Method == "", "%v is a %s", hit, hit.Method)
		if before := j.nonces[hit.Follows]; before != nil {
			j.check(182, before.Crawl == hit.Crawl, "%v of crawl %s came on a connection of crawl %s", hit, hit.Crawl, before.Crawl)
		}
		if slices.Contains(j.Setup.With, "bounds") {
			j.check(51, !strings.HasPrefix(hit.URL, "http://"+siteIP) && !strings.HasPrefix(hit.URL, "http://"+linkLocalIP), "%v is at a private address", hit)
		}
		site, _, _ := split(hit.URL)
		if c := j.lives[hit.Crawl]; c != nil {
			c.hits = append(c.hits, hit)
		} else if p := j.Plans[site]; p != nil && p.Tenant != "changing" && hit.Crawl != "" && !unseen[hit.Crawl] {
			unseen[hit.Crawl] = true
			j.check(25, j.mayBeUnconfirmed(site, hit), "crawl %s fetched %v, but no answer and no list ever had it, and no submission was left unconfirmed", hit.Crawl, hit)
		}
	}
	if len(unseen) > 0 {
		j.figure("crawls that made requests, and that no answer had (the old figure of row 25, which allowed none): %d", len(unseen))
	}
	first := map[int]*life{}
	for _, c := range j.lives {
		c.born = born[c.Site]
		if twin := first[c.Site]; twin == nil || twin.known > c.known {
			first[c.Site] = c
		}
	}
	for _, c := range j.lives {
		c.twin = first[c.Site] != c
	}
}

// possible returns the values that a field may have had at some time in [from, to].
func (c *life) possible(field string, from, to float64) (values []string) {
	writes := c.writes[field]
	for i, w := range writes {
		if w.T0 < to && (i+1 == len(writes) || writes[i+1].Ack > from) {
			values = append(values, w.value)
		}
	}
	return values
}

// ordered reports whether a suspend, resume or cancel may have taken effect in [from, to].
func (c *life) ordered(from, to float64) bool {
	return slices.ContainsFunc(c.writes["state"], func(w write) bool { return w.T0 < to && w.Ack > from })
}

// stretches are the times in which the crawl was surely in the state, as two answers had it so with no order between them.
func (c *life) stretches(state string) (spans [][2]float64) {
	var first *Call
	for _, r := range c.reads {
		switch {
		case r.State != state:
			first = nil
		case first == nil || c.ordered(first.T0, r.T1):
			first = r.Call
		case r.T0 <= first.T1:
		case len(spans) > 0 && spans[len(spans)-1][0] == first.T1:
			spans[len(spans)-1][1] = r.T0
		default:
			spans = append(spans, [2]float64{first.T1, r.T0})
		}
	}
	return spans
}

func judgeFile(path string, strict bool) (int, error) {
	h, err := readHistory(path)
	if err != nil {
		return noVerdict, err
	}
	j := evaluate(h, strict)
	fmt.Printf("seed %d, with %v\n", h.Setup.Seed, h.Setup.With)
	for _, line := range j.figures {
		fmt.Println(" ", line)
	}
	var failed, untried []string
	for _, n := range slices.Sorted(maps.Keys(promises)) {
		switch found := j.breaches[n]; {
		case len(found) > 0:
			failed = append(failed, fmt.Sprint(n))
			fmt.Printf("%2d BROKEN       %s: %d of %d checks\n", n, promises[n], len(found), j.checked[n])
			for _, line := range found[:min(len(found), 5)] {
				fmt.Println("     ", line)
			}
		case j.checked[n] == 0:
			untried = append(untried, fmt.Sprint(n))
			fmt.Printf("%2d not checked  %s\n", n, promises[n])
		default:
			fmt.Printf("%2d held         %s: %d checks\n", n, promises[n], j.checked[n])
		}
	}
	if j.checked[1] < 100 {
		j.doubts = append(j.doubts, "hardly any page was saved")
	}
	switch {
	case len(j.doubts) > 0 && (len(failed) == 0 || j.phases["end"] == 0 || slices.ContainsFunc(h.Notes, func(n *Note) bool { return n.Kind == "no-verdict" })):
		return noVerdict, fmt.Errorf("%s", strings.Join(j.doubts, "; "))
	case len(failed) > 0:
		fmt.Println("BROKEN: promises", strings.Join(failed, ", "))
		return broken, nil
	}
	fmt.Printf("PASSED: no breach was seen; not checked in this run: %v\n", untried)
	return passed, nil
}
