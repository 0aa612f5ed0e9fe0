//go:build linux

package main

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const startWithin = 2.0 // seconds, from the first POST to the first request at the site

// One seed has too few starts for a p99: it would fail a system with exactly 1% of late starts in nearly half of all runs.
// So those among faults are judged over pooledSeeds together, and a single run only holds each start to slowestStart seconds.
const pooledSeeds, slowestStart = 10, 10.0

// A start is one submission's wait. If the crawl was suspended or cancelled first, it is the wait until then.
type start struct {
	*life
	wait    float64
	posts   []*Call // by T0
	excused float64 // what is left out of wait: see restoreEnd
}

func waits(starts []start) (list []float64) {
	for _, s := range starts {
		list = append(list, s.wait)
	}
	return list
}

// advised reports whether, in the time that is judged, the client did as docs/api.md advises: until it has an
// answer, it sends the same POST and key to the next coordinator at least every half second.
func (s start) advised() bool {
	const slack = 0.1
	copies := slices.DeleteFunc(slices.Clone(s.posts), func(c *Call) bool { return c.Group == 0 }) // not an impatient client's extra one
	until, last := s.born+min(s.wait, startWithin), s.posts[0]
	for _, c := range copies {
		if c.definite() {
			until = min(until, c.T1)
		}
	}
	for i, c := range copies {
		if c.T0 > until {
			break
		} else if c.Key != last.Key || !bytes.Equal(c.Body, last.Body) || c.T0 > last.T0+hedgeAfter+slack || i > 0 && c.At != (last.At+1)%3 {
			return false
		}
		last = c
	}
	return last.Key != "" && until <= last.T0+hedgeAfter+slack
}

// story tells a developer where the time went.
func (j *judge) story(s start) string {
	answer := "no POST was answered"
	if answered := slices.DeleteFunc(sortedBy(s.posts, func(c *Call) float64 { return c.T1 }), func(c *Call) bool { return !c.definite() }); len(answered) > 0 {
		answer = fmt.Sprintf("%d from c%d after %.2f s", answered[0].Status, answered[0].At, answered[0].T1-s.born)
	}
	if len(s.hits) > 0 {
		answer += fmt.Sprintf(", first request from w%d", slices.Index(j.Setup.WorkerIPs, s.hits[0].From)+1)
	}
	if s.excused > 0 {
		answer += fmt.Sprintf(", and %.2f s more in a restore", s.excused)
	}
	lines := []string{fmt.Sprintf("  %.2f s: %v, sent at %.2f; %s", s.wait, s.life, s.born, answer)}
	for _, f := range sortedBy(j.Faults, func(f *Fault) float64 { return f.T0 }) {
		if f.T0 < s.born+s.excused+s.wait && f.T1 > s.born-10 {
			lines = append(lines, strings.TrimSuffix(fmt.Sprintf("        %s %s [%.2f, %.2f]: %s", map[bool]string{true: "during", false: "after "}[f.T1 > s.born], f.Name, f.T0, f.T1, f.What), ": "))
		}
	}
	return strings.Join(lines, "\n")
}

// judgeStarts takes every submission, whether or not it made a crawl. room says whether fewer crawls ran than
// max_running, and clear whether that is so even if all that were queued or suspended had run.
func (j *judge) judgeStarts(room, clear func(c *life, from, to float64, self int) bool) {
	posts, made := map[int][]*Call{}, map[int]*life{}
	for _, call := range sortedBy(j.Calls, func(c *Call) float64 { return c.T0 }) {
		if call.Op == "submit" && !call.Replay {
			posts[call.Site] = append(posts[call.Site], call)
		}
	}
	for _, c := range j.lives {
		if !c.twin {
			made[c.Site] = c
		}
	}
	var calm, stormy, excused, inFull []start
	var stretch []float64
	var shared, full, ordered, lapses int
	for _, site := range slices.Sorted(maps.Keys(posts)) {
		c, self := made[site], 1
		if c == nil {
			c, self = &life{Plan: j.Plans[site], id: "that was never made", born: posts[site][0].T0}, 0
		}
		first, stopped := never, never
		if len(c.hits) > 0 {
			first = c.hits[0].T0
		}
		if i := slices.IndexFunc(c.writes["state"], func(w write) bool { return w.value != "active" }); i >= 0 {
			stopped = c.writes["state"][i].T0
		}
		s, by, spans := start{life: c, wait: min(first, stopped) - c.born, posts: posts[site]}, min(first, c.born+startWithin), c.stretches("queued")
		behindOthers := self == 0 || len(spans) > 0 && !room(c, spans[0][0], spans[0][1], 0)
		switch {
		case c.Shared != "":
			shared++
		case !room(c, c.born, by, self) || behindOthers && !clear(c, c.born, by, self):
			full++
		case stopped < by:
			ordered++
		case j.outage(c.born, c.born+startWithin):
			excused = append(excused, s)
		default:
			if !s.advised() {
				if lapses++; s.wait > startWithin && j.strict {
					j.doubts = append(j.doubts, fmt.Sprintf("%v started late, but its client did not send its copies as advised", c))
				}
			}
			if !j.quiet(c.born, by) {
				s.excused = min(max(j.restoreEnd(c.born)-c.born, 0), s.wait)
				inFull = append(inFull, s)
				s.wait -= s.excused
				stormy = append(stormy, s)
			} else if calm = append(calm, s); c.ThirdParty && self == 1 { // alone, its robots.txt and three pages, and the same at the third party, take about 4 s
				stretch = append(stretch, (c.endedAt-c.born)/(4+2))
			}
		}
	}
	slowestFirst := func(starts []start) []start { return sortedBy(starts, func(s start) float64 { return -s.wait }) }
	calm, stormy = slowestFirst(calm), slowestFirst(stormy)
	j.figure("of %d submissions, %d were at a shared host, %d met max_running and %d were at once suspended or cancelled; %d of the judged ones' clients did not send their copies as advised",
		len(posts), shared, full, ordered, lapses)
	if len(calm) > 0 {
		p99 := percentile(waits(calm), 0.99)
		j.figure("starts without faults: p50 %.3f s and p99 %.3f s of %d", percentile(waits(calm), 0.5), p99, len(calm))
		j.check(8, p99 <= startWithin, "p99 is %.2f s without faults; the slowest is %v", p99, calm[0].life)
	}
	if len(stormy) > 0 {
		j.figure("starts among faults, the old figure, with those that met no capacity (not judged): p99 %.2f s of %d", percentile(waits(slices.Concat(inFull, excused)), 0.99), len(stormy)+len(excused))
	}
	if len(stormy) > 0 && len(j.Changes) > 0 {
		p99, late := percentile(waits(stormy), 0.99), len(slices.DeleteFunc(waits(stormy), func(w float64) bool { return w <= startWithin }))
		j.figure("starts among faults, when capacity existed: p50 %.3f s and p99 %.2f s of %d, and %d took over 2 s; %d were left out for want of capacity. The slowest:",
			percentile(waits(stormy), 0.5), p99, len(stormy), late, len(excused))
		j.figure("  the old figure, whose clocks ran during restores (not judged): p99 %.2f s", percentile(waits(inFull), 0.99))
		for _, s := range stormy[:min(5, len(stormy))] {
			j.figure("%s", j.story(s))
		}
		if j.strict {
			j.figure("  the old verdict, by this seed's p99 alone: held is %v. Now --pool judges the p99 of %d seeds", p99 <= startWithin, pooledSeeds)
		}
	}
	if j.stormyStarts = stormy; j.strict && len(j.Changes) > 0 {
		for _, s := range slices.Concat(stormy, calm) {
			j.check(8, s.wait <= slowestStart, "%v started after %.2f s, when capacity existed", s.life, s.wait)
		}
	}
	if len(stretch) > 0 {
		j.check(13, slices.Max(stretch) <= 5, "a crawl that embeds a shared third party took %.1f times as long as it would alone", slices.Max(stretch))
	}
}

// checkPooled holds the starts among faults of several runs to the promise together.
func (j *judge) checkPooled(starts []start) {
	if len(starts) > 0 {
		p99, late := percentile(waits(starts), 0.99), len(slices.DeleteFunc(waits(starts), func(w float64) bool { return w <= startWithin }))
		j.figure("together: p50 %.3f s and p99 %.2f s of %d, and %d took over 2 s", percentile(waits(starts), 0.5), p99, len(starts), late)
		j.check(8, p99 <= startWithin, "p99 is %.2f s among faults, when capacity existed: %d of %d took over 2 s", p99, late, len(starts))
	}
}

// judgePool judges the starts among faults in the histories of at least pooledSeeds seeds.
func judgePool(paths []string) (int, error) {
	pool, seeds := &judge{breaches: map[int][]string{}, checked: map[int]int{}}, map[uint64]bool{}
	var starts []start
	for _, path := range paths {
		h, err := readHistory(path)
		if err != nil {
			return noVerdict, err
		}
		j := evaluate(h, true)
		if seeds[h.Setup.Seed] || len(j.stormyStarts) == 0 || len(j.Changes) == 0 || j.phases["end"] == 0 {
			return noVerdict, fmt.Errorf("%s repeats a seed, did not end, or has no starts among faults", path)
		}
		seeds[h.Setup.Seed] = true
		fmt.Printf("seed %d alone (the old figure): p99 %.2f s of %d\n", h.Setup.Seed, percentile(waits(j.stormyStarts), 0.99), len(j.stormyStarts))
		pool.breaches[8] = append(pool.breaches[8], j.breaches[8]...)
		for _, s := range j.stormyStarts {
			starts = append(starts, start{wait: s.wait}) // Ten whole histories would take gigabytes.
		}
	}
	pool.checkPooled(starts)
	fmt.Println(strings.Join(slices.Concat(pool.figures, pool.breaches[8]), "\n"))
	switch {
	case len(seeds) < pooledSeeds:
		return noVerdict, fmt.Errorf("--pool needs the histories of %d seeds, and has %d", pooledSeeds, len(seeds))
	case len(pool.breaches[8]) > 0:
		fmt.Println("BROKEN: promise 8")
		return broken, nil
	}
	fmt.Println("PASSED: promise 8 held")
	return passed, nil
}
