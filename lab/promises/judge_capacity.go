//go:build linux

package main

import (
	"slices"
	"sort"
)

const bootWithin = 1.0 // seconds, from a process's start until it counts

// A world is what the checker's faults have left at one moment. Nothing that the system said or did is in it.
type world struct {
	*Setup
	down, frozen map[string]bool
	cuts         []*Change
	storeMode    string
}

func (w *world) runs(ip string) bool { return !w.down[ip] && !w.frozen[ip] }

// reaches reports whether a can call b. A lossy link is a link.
func (w *world) reaches(a, b string) bool {
	return !slices.ContainsFunc(w.cuts, func(c *Change) bool {
		bars := func(from, to string) bool { return slices.Contains(c.From, from) && slices.Contains(c.To, to) }
		return c.Kind == "drop" && (bars(a, b) || bars(b, a)) || c.Kind == "refuse" && bars(a, b)
	})
}

// majority returns the coordinators that are part of one: with three, those that run and are connected to another that does.
func (w *world) majority() []string {
	return slices.DeleteFunc(slices.Clone(w.CoordinatorIPs), func(a string) bool {
		return !w.runs(a) || !slices.ContainsFunc(w.CoordinatorIPs, func(b string) bool {
			return a != b && w.runs(b) && (w.reaches(a, b) || w.reaches(b, a))
		})
	})
}

// storeWorks is false if every read fails, or every write. A store that is slow, or fails only some calls, works.
func (w *world) storeWorks() bool {
	return !slices.Contains([]string{"errors", "hangs", "full", "no-writes", "no-reads", "away"}, w.storeMode)
}

// A spell is a time in which the same number of slots could work. It lasts until the next.
type spell struct {
	from, slots float64
	lacks       string // why there are none
}

const noMajority, noStore, noWorker = "majority", "store", "worker"

func (w *world) spell(from float64) spell {
	majority, able, stored := w.majority(), 0, false
	for _, ip := range w.WorkerIPs {
		reaches := func(other string) bool { return w.reaches(ip, other) }
		if w.storeWorks() && slices.ContainsFunc(gateways, reaches) {
			if stored = true; w.runs(ip) && reaches(siteIP) && slices.ContainsFunc(majority, reaches) {
				able++
			}
		}
	}
	switch {
	case len(majority) == 0:
		return spell{from, 0, noMajority}
	case !stored:
		return spell{from, 0, noStore}
	case able == 0:
		return spell{from, 0, noWorker}
	}
	return spell{from, float64(able * w.Slots), ""}
}

// gatherSpells replays the checker's changes. A node that died by itself was never stopped, and so excuses nothing.
func (j *judge) gatherSpells() {
	j.spells = []spell{{slots: float64(j.Setup.Workers * j.Setup.Slots)}}
	if len(j.Changes) == 0 {
		if j.strict && len(j.Faults) > 0 {
			j.doubts = append(j.doubts, "this history is too old to say what its faults left, so --strict cannot judge its shares and starts")
		}
		return
	}
	changes := slices.Clone(j.Changes)
	for _, c := range j.Changes {
		if c.Kind == "start" {
			changes = append(changes, &Change{T: c.T + bootWithin, Kind: "up", Node: c.Node})
		}
	}
	w := &world{Setup: j.Setup, down: map[string]bool{}, frozen: map[string]bool{}}
	booting := map[string]float64{}
	for _, c := range sortedBy(changes, func(c *Change) float64 { return c.T }) {
		switch c.Kind {
		case "stop":
			w.down[c.Node], booting[c.Node] = true, never
		case "start":
			w.frozen[c.Node], booting[c.Node] = false, c.T+bootWithin
		case "up":
			w.down[c.Node] = w.down[c.Node] && c.T < booting[c.Node] // it may have been stopped again
		case "freeze", "thaw":
			w.frozen[c.Node] = c.Kind == "freeze"
		case "drop", "refuse":
			w.cuts = append(w.cuts, c)
		case "heal":
			w.cuts = slices.DeleteFunc(w.cuts, func(cut *Change) bool { return cut.Cut == c.Cut })
		case "store":
			w.storeMode = c.Mode
		}
		if next, last := w.spell(c.T), j.spells[len(j.spells)-1]; next.slots != last.slots || next.lacks != last.lacks {
			j.spells = append(j.spells, next)
		}
	}
	if storm := j.phases["storm"]; storm > 0 && j.phases["drain"] > storm {
		length, live, without := j.phases["drain"]-storm, 0.0, map[string]float64{}
		j.during(storm, storm+length, func(s spell, seconds float64) {
			live += s.slots * seconds / length
			without[s.lacks] += seconds
		})
		j.figure("capacity was zero for %.1f s of the storm's %.0f (%.1f without a majority, %.1f more without a store, %.1f more without a worker); on average %.1f of %d slots were live",
			length-without[""], length, without[noMajority], without[noStore], without[noWorker], live, j.Setup.Workers*j.Setup.Slots)
	}
}

// during visits the spells in [from, to], each with the seconds that it has there.
func (j *judge) during(from, to float64, visit func(s spell, seconds float64)) {
	first := max(0, sort.Search(len(j.spells), func(i int) bool { return j.spells[i].from > from })-1)
	for i := first; i < len(j.spells) && j.spells[i].from < to; i++ {
		end := to
		if i+1 < len(j.spells) {
			end = min(to, j.spells[i+1].from)
		}
		visit(j.spells[i], end-max(from, j.spells[i].from))
	}
}

// outage reports whether, at some time in [from, to], no slot could work.
func (j *judge) outage(from, to float64) (found bool) {
	j.during(from, to, func(s spell, _ float64) { found = found || s.slots == 0 })
	return found
}

// slowestRequest is the most seconds that the store takes for a request while it is slow.
const slowestRequest = 2.0

// restoreEnd returns when a start's clock begins, if the ledger is being restored at the time of its submission. Otherwise it returns zero.
// Tokens then lie only in the store, so the clock waits for a listing and a read, from when most coordinators have been started.
// Those take no time unless the checker has made the store slow.
func (j *judge) restoreEnd(submitted float64) float64 {
	changes := sortedBy(j.Changes, func(c *Change) float64 { return c.T })
	isSlow := func(t float64) (slow bool) {
		for _, c := range changes {
			if c.Kind == "store" && c.T <= t {
				slow = c.Mode == "slow"
			}
		}
		return slow
	}
	for _, f := range j.Faults {
		starts := slices.DeleteFunc(slices.Clone(changes), func(c *Change) bool {
			return c.Kind != "start" || c.T < f.T0 || c.T > f.T1 || !slices.Contains(j.Setup.CoordinatorIPs, c.Node)
		})
		most := len(j.Setup.CoordinatorIPs)/2 + 1
		if f.Name != "old-majority" && f.Name != "empty-disks" || len(starts) < most {
			continue
		}
		end := starts[most-1].T
		for range 2 {
			if isSlow(end) {
				end += slowestRequest
			}
		}
		if f.T0 <= submitted && submitted < end {
			return end
		}
	}
	return 0
}
