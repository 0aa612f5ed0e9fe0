package gate

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// These tests change delays and the operator's settings while crawls run.

func (s *sim) patch(c *simCrawl, p Policy) {
	c.Policy = p
	if h := c.holding; !h.stopped() {
		h.table.SetPolicy(h.time(), p)
	}
}

func (s *sim) setHost(name string, p HostPolicy) {
	s.sites[name].policy = p
	if l := s.leader(); !l.dead {
		l.gate.SetHostPolicy(s.time(), name, p)
		s.tickGate(l)
	}
}

// meddle makes a crawl or a host stricter for some seconds, often by hours. The audit
// then holds everyone to the settings from before and after.
func (s *sim) meddle(changing map[any]bool, hosts []string) {
	delay, lasts := pick(s, 12*second, 3*time.Hour, 3*time.Hour), s.between(0, 15*second)
	var change, undo func()
	var subject any
	if len(s.crawls) == 0 || s.chance(0.3) {
		host := pick(s, hosts...)
		usual := s.sites[host].policy
		subject, change, undo = host, func() { s.setHost(host, HostPolicy{Connections: 1, Delay: delay}) }, func() { s.setHost(host, usual) }
	} else {
		c := pick(s, s.crawls...)
		usual := c.Policy
		subject, change, undo = c, func() { s.patch(c, Policy{pick(s, 1, 1000), 1, delay}) }, func() { s.patch(c, usual) }
	}
	if changing[subject] {
		return
	}
	changing[subject] = true
	change()
	if s.chance(0.3) {
		s.after(s.between(0, lasts), s.strike)
	}
	if s.chance(0.3) {
		s.after(lasts-s.between(0, second), func() { s.replaceLeader(s.between(0, second), 0) })
	}
	s.after(lasts, func() {
		undo()
		delete(changing, subject)
	})
}

// stall finds a host that lay idle while a crawl had pages there, for longer than any rest of a storm explains.
// A crawl that never goes on is left to judgeStorms.
func (s *sim) stall(from time.Duration) error {
	const longest = 35 * second // a Retry-After, and as long again for the tenant that got it
	for host := range s.sites {
		idleFrom := from
		for _, r := range s.log {
			if r.host != host {
				continue
			}
			if r.start > idleFrom+longest {
				return fmt.Errorf("%s waited for %s, which lay idle from %v to %v", r.crawl, host, idleFrom, r.start)
			}
			idleFrom = max(idleFrom, r.end)
		}
	}
	return nil
}

func TestNoCrawlStallsWhenDelaysAndSettingsChangeAmongFaults(t *testing.T) {
	judgeMeddling(t, false)
}

func TestNoCrawlStallsWithPagesAndEmbeds(t *testing.T) { judgeMeddling(t, true) }

func judgeMeddling(t *testing.T, mixed bool) {
	judgeStorms(t, func(seed uint64) *sim {
		s := newSim(simConfig{seed: seed, workers: 4, mixed: mixed})
		s.tenants = []string{"a", "b", "c"}
		changing, hosts := map[any]bool{}, []string{"host0", "host1", "host2", "host3", "host4", "host5"}
		for range 25 {
			s.after(s.between(0, 45*second), func() { s.meddle(changing, hosts) })
		}
		if err := s.storm().stall(75 * second); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		return s
	})
}

func TestAForgottenHostDoesNotComeBackToEndItsSuccessorsClaim(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 1, 0)
	r.sync()
	turn := r.next(table)
	r.gate.RetryAfter(r.now, "a", 10*second) // another crawl's, so the idle host is not kept for it
	r.sync()
	r.finish(table, turn, ms)
	r.pass(linger)
	table.SetPolicy(r.now, Policy{1, 1, 12 * second})
	table.Want(r.now, "a", 3, 0)
	other := r.open("other", Policy{1, 1, second})
	other.Want(r.now, "a", endless, 0)
	requests := 0
	for range 1200 {
		r.pass(50 * ms)
		if turn := r.next(other); turn != nil {
			r.finish(other, turn, ms)
		}
		if turn := r.next(table); turn != nil {
			r.finish(table, turn, ms)
			requests++
		}
	}
	if requests != 3 {
		t.Errorf("%d requests for 3 URLs", requests)
	}
}

func TestADelayThatIsLoweredAsTheLeaderChangesIsNotWaitedOut(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	c := s.crawl(Policy{1, 1, time.Hour})
	s.run(second)
	s.move(c, second, 0)
	s.run(10 * second)
	s.replaceLeader(second, 0)
	s.run(ms)
	s.patch(c, Policy{1, 1, 100 * ms})
	s.run(10 * second)
	if n := s.requests(c, 0, s.now); n < 50 {
		t.Errorf("%.0f requests in all", n)
	}
}

func TestARestThatIsLiftedIsNotPaidFor(t *testing.T) {
	for name, tenants := range map[string][]string{"the operator's crawls": nil, "two tenants": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{}, site{latency: 300 * ms})
			s.tenants = tenants
			p := Policy{1, 1, 100 * ms}
			crawls := []*simCrawl{s.crawl(p), s.crawl(p)}
			s.run(15 * second)
			s.setHost("a", HostPolicy{Delay: time.Hour})
			s.run(3 * second)
			s.setHost("a", HostPolicy{})
			s.run(time.Minute)
			for _, c := range crawls {
				if got := s.busy(c, p, s.now-time.Minute, s.now); got < 0.45 {
					t.Errorf("%s had %.1f%% of the host, beside one equal", c.name, 100*got)
				}
			}
		})
	}
}

func TestALongCrawlDelayIsForgottenThoughOthersReadAShortOne(t *testing.T) {
	s := newSim(simConfig{workers: 2})
	s.addSite("a", site{latency: 100 * ms, crawlDelay: time.Minute})
	s.add(simCrawl{Policy: polite, hosts: []string{"a"}, pages: 1})
	s.run(second)
	s.sites["a"].crawlDelay = 2 * second
	c := s.crawl(Policy{1, 1, 0})
	s.run(crawlDelayMemory + 2*time.Minute)
	if early, late := s.requests(c, 0, 5*time.Minute), s.requests(c, s.now-time.Minute, s.now); early > 5 || late < 27 || late > 30 {
		t.Errorf("%.0f requests in the first five minutes, and %.0f in the last one", early, late)
	}
}

func TestACrawlCanTakeBackOnlyItsOwnCrawlDelay(t *testing.T) {
	for name, tc := range map[string]struct {
		other, want time.Duration // the other crawl's Crawl-delay, and the host's in the end
		ended       bool
	}{
		"alone": {}, "a shorter one": {second, second, false}, "the same": {5 * second, 5 * second, false}, "of a crawl that has ended": {5 * second, 5 * second, true},
	} {
		r := newRig()
		table, other := r.open("c", Policy{1, 1, 0}), r.open("other", Policy{1, 1, 0})
		table.Want(r.now, "a", 9, 0)
		table.SetCrawlDelay(r.now, "a", 5*second)
		other.SetCrawlDelay(r.now, "a", tc.other)
		if r.sync(); tc.ended {
			r.pass(linger)
		}
		table.ForgetCrawlDelay(r.now, "a")
		r.sync()
		if turn := r.next(table); turn == nil || turn.Delay != tc.want {
			t.Errorf("%s: got %+v, want a turn with a delay of %v", name, turn, tc.want)
		}
	}
}

func TestACrawlCanTakeBackItsCrawlDelayFromANewLeader(t *testing.T) {
	old := newRig()
	table := old.open("c", Policy{1, 1, 0})
	table.Want(old.now, "a", 9, 0)
	table.SetCrawlDelay(old.now, "a", 5*second)
	old.sync()

	r := newRig()
	r.gate.Restore(r.now, old.gate.Notes(old.now))
	table = r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 9, 0)
	table.SetCrawlDelay(r.now, "a", 5*second)
	r.sync()
	table.ForgetCrawlDelay(r.now, "a")
	r.sync()
	turn := r.next(table)
	if turn == nil {
		t.Fatal("the crawl got no turn")
	}
	if turn.Delay != 0 {
		t.Errorf("its turn still has a delay of %v", turn.Delay)
	}
}

// read has the crawls read a Crawl-delay at host a, one after another, and waits until their claims are gone.
func (r *rig) read(delay time.Duration, crawls ...string) {
	for _, crawl := range crawls {
		table := r.open(crawl, Policy{1, 1, 0})
		table.SetCrawlDelay(r.now, "a", delay)
		r.sync()
		table.Close(r.now)
	}
	r.pass(linger)
}

// delayWhenIgnoring returns the delay that a new holder of a crawl that ignores robots.txt gets at host a.
func (r *rig) delayWhenIgnoring(t *testing.T, crawl string) time.Duration {
	t.Helper()
	table := r.agent.Open(crawl, 2, Policy{1, 1, 0}, func() {})
	table.Want(r.now, "a", 9, 0)
	r.sync()
	table.SetIgnoresRobots(true)
	r.sync()
	turn := r.next(table)
	if turn == nil {
		t.Fatal("the crawl got no turn")
	}
	return turn.Delay
}

func TestACrawlThatIgnoresRobotsTakesBackOnlyWhatItHasReadUnderAnyHolderAndLeader(t *testing.T) {
	const delay = 5 * second
	many := []string{"c"}
	for i := range 2 * maxVouchers {
		many = append(many, fmt.Sprint("other", i))
	}
	for name, tc := range map[string]struct {
		readers []string
		want    time.Duration
	}{
		"alone": {[]string{"c"}, 0}, "another": {[]string{"other"}, delay}, "both": {[]string{"c", "other"}, delay}, "many": {many, delay},
	} {
		for _, leaders := range []int{1, 2, 3} {
			r := newRig()
			r.read(delay, tc.readers...)
			notes := r.gate.Notes(r.now)
			if named := len(notes["a"].Readers); named > maxVouchers+1 {
				t.Errorf("%s: the note has %d readers", name, named)
			}
			for range leaders - 1 {
				r = newRig()
				r.gate.Restore(r.now, notes)
				r.gate.RetryAfter(r.now, "a", ms) // This gate writes the note too.
				notes = r.gate.Notes(r.now)
				r.pass(second)
			}
			if got := r.delayWhenIgnoring(t, "c"); got != tc.want {
				t.Errorf("%s, under leader %d: a delay of %v, want %v", name, leaders, got, tc.want)
			}
		}
	}
}

func TestAFormerHolderKeepsNoCrawlDelayThatItsCrawlHasTakenBack(t *testing.T) {
	r := newRig()
	former := r.open("c", Policy{1, 1, 0})
	former.Want(r.now, "a", 9, 0)
	r.sync()
	r.finish(former, r.next(former), 10*ms)
	former.SetCrawlDelay(r.now, "a", time.Minute)
	former.Close(r.now)
	r.pass(10 * second)
	if got := r.delayWhenIgnoring(t, "c"); got != 0 {
		t.Errorf("a delay of %v", got)
	}
}

func TestNoCrawlCanTakeBackADelayThatAnEarlierReleaseNoted(t *testing.T) {
	r := newRig()
	r.gate.Restore(r.now, map[string]*wire.HostNote{"a": {CrawlDelay: int64(5 * second), Expires: r.now.Add(time.Minute).UnixNano()}})
	if got := r.delayWhenIgnoring(t, "c"); got != 5*second {
		t.Errorf("a delay of %v", got)
	}
}

func TestAReadersWordRunsOutThoughAnotherRenewsTheDelay(t *testing.T) {
	r := newRig()
	r.read(5*second, "ended")
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 9, 0)
	table.SetCrawlDelay(r.now, "a", 5*second)
	r.sync()
	for range 3 {
		r.pass(crawlDelayMemory / 2)
	}
	table.ForgetCrawlDelay(r.now, "a")
	r.sync()
	if turn := r.next(table); turn == nil || turn.Delay != 0 {
		t.Errorf("got %+v, want a turn without a delay", turn)
	}
}

func TestACrawlDelayRunsOutThoughTheCoordinatorsKeepBootstrapping(t *testing.T) {
	r := newRig()
	r.read(time.Minute, "c")
	notes := map[string]*wire.HostNote{}
	breach := errors.New("a crawl with a Crawl-delay of a minute had no turn in five minutes")
	for range 6 {
		maps.Copy(notes, r.gate.Notes(r.now))
		r.gate = New(r.now, r.gate.epoch+1, []string{"lease"}, time.Time{})
		r.gate.Doubt(r.now)
		r.gate.Restore(r.now, notes)
		table := r.agent.Open("c", r.gate.epoch, Policy{1, 1, 0}, func() {})
		table.Want(r.now, "a", 9, 0)
		table.SetCrawlDelay(r.now, "a", time.Minute)
		r.sync()
		r.pass(50 * second)
		if r.next(table) != nil {
			breach = nil
		}
		table.Close(r.now)
		r.sync()
	}
	if breach != nil {
		t.Error(breach)
	}
}

// The gate puts off its orders to the holder of a grant while a lease is unheard, and the table closes meanwhile.
func TestAClosedTableHearsThatAnEarlierGatesCapIsGone(t *testing.T) {
	r := newRig()
	r.gate.SetHostPolicy(r.now, "a", HostPolicy{Delay: time.Hour})
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 9, 0)
	r.sync()
	r.finish(table, r.next(table), ms)
	r.gate = New(r.now, 2, []string{"lease", "unheard"}, time.Time{})
	r.sync()
	table.Close(r.now)
	r.sync()
	r.gate.Leave(r.now, "unheard")
	r.sync()
	if r.pass(time.Minute); len(r.agent.tables) > 0 {
		t.Error("the table is kept for a rest that no longer applies")
	}
}
