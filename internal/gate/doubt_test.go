package gate

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// rebootstrap replaces the gate with one that has the notes, and the worker with a new one. The old one's lease leaves no trace.
// It returns the table of a crawl that wants host a, and has read its Crawl-delay.
func (r *rig) rebootstrap(notes map[string]*wire.HostNote, delay time.Duration) *Table {
	r.gate, r.agent = New(r.now, r.gate.epoch+1, nil, time.Time{}), NewAgent("lease", func() {})
	r.gate.Doubt(r.now)
	r.gate.Restore(r.now, notes)
	r.gate.Join(r.now, "lease")
	table := r.agent.Open("d", r.gate.epoch, Policy{1, 1, 0}, func() {})
	table.Want(r.now, "a", 9, 0)
	table.SetCrawlDelay(r.now, "a", delay)
	r.sync()
	return table
}

// untilTurn is how long the table waits for a turn, up to an hour.
func (r *rig) untilTurn(table *Table) (waited time.Duration) {
	for ; waited < time.Hour && r.next(table) == nil; waited += 100 * ms {
		r.pass(100 * ms)
	}
	return waited
}

// That old disks have the note of a Crawl-delay does not show that a lease which they lack was kept from the host.
func TestACrawlDelayHoldsAfterARequestThatOldDisksLack(t *testing.T) {
	r := newRig()
	r.read(time.Minute, "c")
	onDisk := r.gate.Notes(r.now)
	r.gate.SetNotBackedUp(r.now, map[string]bool{"lease": true})
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 9, 0)
	table.SetIgnoresRobots(true)
	r.sync()
	turn := r.next(table)
	if turn == nil {
		t.Fatal("the crawl that ignores robots.txt got no turn")
	}
	r.finish(table, turn, ms)
	if rest := r.untilTurn(r.rebootstrap(onDisk, time.Minute)); rest != time.Minute {
		t.Errorf("a crawl that obeys the Crawl-delay of a minute gave the host a rest of %v", rest)
	}
}

func TestACrawlThatIgnoresRobotsWaitsForNoCrawlDelayOfAnEarlierGate(t *testing.T) {
	r := newRig()
	r.rebootstrap(nil, time.Minute)
	notes := maps.Clone(r.gate.Notes(r.now))
	table := r.rebootstrap(notes, time.Minute)
	table.SetIgnoresRobots(true)
	r.sync()
	if waited := r.untilTurn(table); waited > maxDoubtedRest {
		t.Errorf("its turn came after %v", waited)
	}
}

func TestACrawlDelayHoldsAtAHostInUseAfterARequestThatOldDisksLack(t *testing.T) {
	r := newRig()
	r.gate.SetNotBackedUp(r.now, map[string]bool{"new": true})
	r.gate.Join(r.now, "new")
	notBackedUp := NewAgent("new", func() {})
	askOnce := func(table *Table) {
		table.Want(r.now, "a", 9, 0)
		table.SetCrawlDelay(r.now, "a", time.Minute)
		for range 3000 {
			r.pass(100 * ms)
			notBackedUp.Tick(r.now)
			(&rig{r.now, notBackedUp, r.gate}).call()
			if turn := r.next(table); turn != nil {
				r.finish(table, turn, ms)
				return
			}
		}
		t.Fatal("a crawl got no turn")
	}
	survivor := r.open("c", Policy{1, 1, 0})
	askOnce(survivor)
	askOnce(notBackedUp.Open("d", 1, Policy{1, 1, 0}, func() {}))

	r.gate = New(r.now, r.gate.epoch+1, []string{"lease"}, time.Time{})
	r.gate.Doubt(r.now)
	r.call()
	var breach error
	if rest := r.untilTurn(survivor); rest < time.Minute {
		breach = fmt.Errorf("a Crawl-delay of a minute was cut to %v", rest)
	}
	knownbug.Shows(t, "165", breach)
}
