package jury

// A model of one rider, six workers that may be jurors, a ledger and its gate. It has the real quorums, memory and deadlines.
// Messages are late or lost, each way by itself. Jurors vouch whenever they like, and restart. The jury changes,
// the store lags, and the ledger returns to what the store has.

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	tick    = 50 * time.Millisecond
	workers = 6
	seeds   = 3000
)

type record struct{ members, former []int }

type world struct {
	*rand.Rand
	without string // the rule that is broken, if any
	now     time.Time
	due     map[time.Time][]func()
	lag     int // the most ticks that a message takes

	memories         [workers]*Memory
	vouches          [workers]bool
	unasked, unheard [workers]bool // the ledger's questions are lost, or the answers

	// The rider.
	begin, open, renewed time.Time
	jury                 []int
	ttl                  time.Duration
	obeys                bool
	epoch                int
	rode                 bool // since its last renewal
	holds                bool // a host that the coordinators' disks do not list
	mute, deaf           bool // its renewals are lost, or their answers

	// The ledger.
	down, storeAway  bool
	record, stored   *record
	changed, heard   time.Time
	stopped          time.Time // when a stop was written
	ended, confirmed bool
	epochs           int
	renewedInEpoch   bool
	reloaded         time.Time // when the last epoch had ended, for the coordinator that renews

	// The first gate after a swap of disks, which never hears the rider.
	grants bool // it has given the rider's host to another
}

func newWorld(seed uint64, without string) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), without: without, now: time.Unix(1e9, 0), due: map[time.Time][]func(){}, ttl: timing.ShortTTL, lag: 1}
	for i := range w.memories {
		w.memories[i] = NewMemory(w.now)
	}
	w.record = &record{members: w.drawJury()}
	w.stored, w.heard = w.record, w.now
	return w
}

func (w *world) drawJury() []int { return w.Perm(workers)[:Smallest+w.IntN(workers-Smallest+1)] }

func (w *world) keeps(rule string) bool { return w.without != rule }

func (w *world) oneIn(n int) bool { return w.IntN(n) == 0 }

func (w *world) send(arrive func()) {
	at := w.now.Add(tick * time.Duration(1+w.IntN(w.lag)))
	w.due[at] = append(w.due[at], arrive)
}

func (w *world) every(d time.Duration) bool { return w.now.Sub(time.Unix(1e9, 0))%d == 0 }

func (w *world) step() {
	w.now = w.now.Add(tick)
	for _, arrive := range w.due[w.now] {
		arrive()
	}
	delete(w.due, w.now)
	if !w.storeAway {
		w.stored = w.record
	}
	if w.every(timing.RenewEvery) && !w.mute {
		w.renew()
	}
	if w.every(timing.BeatEvery) {
		w.ride()
	}
	if w.every(2*tick) && !w.down {
		w.judge()
	}
}

func (w *world) renew() {
	sent := w.now
	w.send(func() {
		if w.down || w.ended {
			return
		}
		w.heard, w.renewedInEpoch = w.now, true
		epoch, reloaded := w.epochs, w.reloaded
		members, stopped := w.record.members, !w.stopped.IsZero()
		if w.record != w.stored && w.keeps("only a jury that the store has") {
			members = nil
		}
		if w.deaf {
			return
		}
		w.send(func() {
			if w.obeys = w.obeys || stopped; sent.After(w.renewed) {
				rideIsOver := w.rode && !w.now.Before(w.open) && w.keeps("a rider that has stopped gives up its hosts")
				if epoch != w.epoch && (reloaded.After(w.open) || rideIsOver) {
					w.holds = false
				}
				w.renewed, w.jury, w.epoch, w.rode = sent, members, epoch, false
				w.begin, w.open = sent.Add(timing.BeginFor), latest(w.open, sent.Add(w.ttl-timing.ClockMargin))
			}
		})
	})
}

func latest(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func (w *world) ride() {
	sent, renewed, missing := w.now, w.renewed, ToRide(len(w.jury))
	if !w.keeps("enough jurors to ride") {
		missing--
	}
	for _, juror := range w.jury {
		w.send(func() {
			if !w.vouches[juror] {
				return
			}
			w.memories[juror].Note(w.now, "rider")
			w.send(func() {
				if missing--; missing == 0 {
					w.prolong(sent, renewed)
				}
			})
		})
	}
}

func (w *world) prolong(sent, renewed time.Time) {
	if !w.keeps("a ride counts from its asking") {
		sent = w.now
	}
	until := sent.Add(timing.ShortTTL - timing.ClockMargin)
	if w.keeps("a ride has a limit") {
		until = wait.Earliest(until, renewed.Add(timing.RideFor-timing.ClockMargin))
	}
	if !w.now.Before(w.open) && w.keeps("a permit that has run out stays so") {
		return
	}
	w.open, w.rode = latest(w.open, until), true
	if w.now.Before(w.begin) || !w.keeps("requests that have ceased to begin stay so") {
		w.begin = latest(w.begin, until)
	}
}

// judge is the ledger's look at the lease, and at a stop that the rider has not confirmed.
func (w *world) judge() {
	if heard := w.heard; w.now.Sub(heard) >= w.ttl {
		w.afterRides("the jury is asked before a lease ends", "rider", heard, w.now, func() { w.ended = w.ended || w.heard == heard && !w.down })
	}
	if !w.stopped.IsZero() && w.now.Sub(w.stopped) >= timing.ObeyedWithin {
		w.afterRides("the jury is asked before a stop is confirmed", Anybody, w.stopped, w.now, func() { w.confirmed = true })
	}
}

func (w *world) afterRides(rule, lease string, since, moment time.Time, act func()) {
	if w.now.Sub(since) >= timing.RideFor || !w.keeps(rule) {
		act()
		return
	}
	juries := [][]int{w.record.members}
	if w.record.former != nil && w.keeps("the former jury is asked too") {
		juries = append(juries, w.record.former)
	}
	undecided := len(juries)
	for _, members := range juries {
		missing := ToEnd(len(members))
		if !w.keeps("enough jurors to end a ride") {
			missing = 1
		}
		for _, juror := range members {
			if w.unasked[juror] {
				continue
			}
			w.send(func() {
				quiet := w.memories[juror].Quiet(w.now, []string{lease})[0]
				if w.unheard[juror] {
					return
				}
				w.send(func() {
					if quiet-w.now.Sub(moment) < timing.ShortTTL {
						return
					}
					if missing--; missing == 0 {
						if undecided--; undecided == 0 {
							act()
						}
					}
				})
			})
		}
	}
}

func (w *world) changeJury() {
	if w.record.former == nil || w.now.Sub(w.changed) >= timing.RideFor || !w.keeps("a change waits for the last") {
		w.record, w.changed = &record{w.drawJury(), w.record.members}, w.now
	}
}

// restart brings the ledger back from its own disks, or from the store.
func (w *world) restart() {
	if w.oneIn(2) {
		w.record = w.stored
	}
	w.down, w.heard, w.changed = false, w.now, w.now
	w.epochs, w.reloaded, w.renewedInEpoch = w.epochs+1, w.now, false
}

// openGate is the first leader after a swap of disks. Its coordinator may have come back later than the one that renews.
func (w *world) openGate() {
	if !w.renewedInEpoch || !w.keeps("the gate waits for a lease that has been renewed") {
		w.afterRides("the gate asks the jury", "rider", w.now, w.now, func() { w.grants = true })
	}
}

func (w *world) disturb() {
	switch i := w.IntN(workers); w.IntN(150) {
	case 0, 1, 2, 3, 4, 5:
		w.vouches[i] = !w.oneIn(4)
	case 6, 7:
		w.unasked[i], w.unheard[i] = w.oneIn(3), w.oneIn(3)
	case 8, 9, 10:
		if w.memories[i] = NewMemory(w.now); !w.keeps("a restarted juror may have vouched") {
			w.memories[i] = NewMemory(time.Time{})
		}
	case 11, 12:
		w.mute, w.deaf = w.oneIn(2), w.oneIn(2)
	case 13, 14, 15:
		w.changeJury()
	case 16:
		w.storeAway = !w.storeAway
	case 17:
		if w.down = !w.down; !w.down {
			w.restart()
		}
	case 18:
		w.restart()
	case 19:
		w.lag = []int{1, 1, 4, 16}[w.IntN(4)]
	case 20:
		if w.stopped.IsZero() && !w.down {
			w.stopped = w.now
		}
	}
}

// breaches returns the seeds in which the rider outlasts its lease or a confirmed stop, and counts those in which it rides for a while.
func breaches(without string, most int) (found []uint64, rides int) {
	for seed := uint64(0); seed < seeds && len(found) < most; seed++ {
		w, rode := newWorld(seed, without), false
		w.ttl = []time.Duration{timing.ShortTTL, timing.LeaseTTL, timing.StarvedTTL}[w.IntN(3)]
		for i := range w.vouches {
			w.vouches[i] = !w.oneIn(5)
		}
		for range 30 * time.Second / tick {
			w.disturb()
			w.step()
			begins := w.now.Before(wait.Earliest(w.begin, w.open))
			if w.ended && w.now.Before(w.open) || w.confirmed && !w.obeys && begins {
				found = append(found, seed)
				break
			}
			rode = rode || begins && w.now.Sub(w.renewed) > timing.LeaseTTL
		}
		if rode {
			rides++
		}
	}
	return found, rides
}

func TestNoRideOutlastsItsLeaseOrAConfirmedStop(t *testing.T) {
	t.Parallel()
	found, rides := breaches("", seeds)
	if len(found) > 0 || rides < seeds/5 {
		t.Errorf("%d of %d seeds had a ride, and these broke a promise: %v", rides, seeds, found)
	}
	t.Logf("%d of %d seeds had a ride", rides, seeds)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, rule := range []string{
		"enough jurors to ride", "enough jurors to end a ride", "a ride counts from its asking", "a ride has a limit",
		"a permit that has run out stays so", "requests that have ceased to begin stay so",
		"the jury is asked before a lease ends", "the jury is asked before a stop is confirmed", "a restarted juror may have vouched",
		"only a jury that the store has", "the former jury is asked too", "a change waits for the last",
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			found, _ := breaches(rule, 1)
			if len(found) == 0 {
				t.Error("no seed fails without it")
			}
			t.Log("the first seed that fails:", found)
		})
	}
}

// hostsGivenTwice returns the seeds in which the gate gives away a host that the rider uses, and counts those in which it does not wait for the rider.
func hostsGivenTwice(without string, most int) (found []uint64, unawaited int) {
	for seed := uint64(0); seed < seeds && len(found) < most; seed++ {
		w, clash := newWorld(seed, without), false
		run := func(d time.Duration) {
			for range d / tick {
				if w.oneIn(8) {
					w.vouches[w.IntN(workers)] = w.oneIn(2)
				}
				if w.oneIn(40) {
					w.memories[w.IntN(workers)], w.lag = NewMemory(w.now), []int{1, 4, 16}[w.IntN(3)]
				}
				w.step()
				clash = clash || w.grants && w.holds && w.now.Before(w.open)
			}
		}
		run(2 * time.Second)
		w.holds, w.down, w.vouches = true, true, [workers]bool{true, true, true, true, true, true}
		run(timing.LeaseTTL + tick*time.Duration(w.IntN(40)))
		w.restart()
		w.mute, w.vouches = w.oneIn(2), [workers]bool{}
		run(tick * time.Duration(w.IntN(40)))
		w.openGate()
		run(tick * time.Duration(w.IntN(10)))
		w.mute = false
		if run(3 * time.Second); clash {
			found = append(found, seed)
		} else if w.grants {
			unawaited++
		}
	}
	return found, unawaited
}

func TestOldDisksGiveAwayNoHostThatARiderUses(t *testing.T) {
	t.Parallel()
	if found, unawaited := hostsGivenTwice("", seeds); len(found) > 0 || unawaited < seeds/20 {
		t.Errorf("the gate did not wait for the rider in %d of %d seeds, and these gave its host away: %v", unawaited, seeds, found)
	}
	for _, rule := range []string{"the gate asks the jury", "the gate waits for a lease that has been renewed", "a rider that has stopped gives up its hosts"} {
		if found, _ := hostsGivenTwice(rule, 1); len(found) == 0 {
			t.Errorf("no seed fails without the rule that %s", rule)
		}
	}
}

// The coordinators could be the jury themselves, but they vouch only once they run again. See journal/286-a-jury-of-workers.md.
func TestOnlyWorkersCanVouchThroughARestartOfASecond(t *testing.T) {
	const tries, bootstrap = 100, 3 * time.Second
	ridden := func(down time.Duration, byCoordinators bool) (n int) {
		for seed := range uint64(tries) {
			w := newWorld(seed, "")
			run := func(d time.Duration, vouch bool) {
				for i := range w.vouches {
					w.vouches[i] = vouch
				}
				for range d / tick {
					w.step()
				}
			}
			run(2*time.Second+tick*time.Duration(w.IntN(10)), false)
			w.down = true
			run(down, !byCoordinators)
			if run(bootstrap, true); w.now.Before(w.begin) {
				n++
			}
		}
		return n
	}
	for _, down := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond, time.Second, 1250 * time.Millisecond, 5 * time.Second} {
		coordinators, workers := ridden(down, true), ridden(down, false)
		t.Logf("down for %v: coordinators keep %d of %d permits, and workers %d", down, coordinators, tries, workers)
		if workers < tries || down > time.Second && coordinators > 0 {
			t.Errorf("down for %v, want workers to keep all, and coordinators none after a second", down)
		}
	}
}
