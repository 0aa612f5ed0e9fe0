package gate

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// hostTime returns for how long each crawl's requests were open, and the longest that the named one went without any.
func (s *sim) hostTime(name string) (open map[string]float64, longestGap time.Duration) {
	open, last := map[string]float64{}, time.Duration(0)
	for _, r := range s.log {
		open[r.crawl] += max(r.end-r.start, 0).Seconds()
		if r.crawl == name {
			longestGap, last = max(longestGap, r.start-last), r.start
		}
	}
	return open, max(longestGap, s.now-last)
}

func TestATenantGetsNoMoreOfAHostThanItsTotalWeight(t *testing.T) {
	for name, attack := range map[string]struct {
		crawls, weight int
		hangs          time.Duration
	}{
		"one heavy crawl": {1, 1000, 0}, "many crawls": {100, 1, 0}, "many that hang": {100, 1, 10 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSim(simConfig{seed: 1, workers: 4})
			s.addSite("a", site{latency: 100 * ms})
			owner := &wire.Owner{Tenant: "attacker", TotalWeight: 10}
			for range attack.crawls {
				s.add(simCrawl{Policy: Policy{attack.weight, 1, 0}, hosts: []string{"a"}, pages: endless, owner: owner, hangs: attack.hangs})
			}
			victim := s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: []string{"a"}, pages: endless})
			s.run(window)
			const burst, round = 10 * teamCredit, 11 * 100 * ms // what the team may take at once, and one turn for each unit of weight
			open, gap := s.hostTime(victim.name)
			if part := open[victim.name] / (window.Seconds() / 11); part < 0.9 || part > 1.15 || gap > attack.hangs+burst+2*round {
				t.Errorf("the victim got %.0f%% of its part, and once waited for %v", 100*part, gap)
			}
		})
	}
}

func TestATenantsPartOfAHostIsDividedByItsCrawlsWeights(t *testing.T) {
	for total, want := range map[int32][3]float64{4: {1. / 8, 3. / 8, 4. / 8}, 100: {10. / 44, 30. / 44, 4. / 44}} {
		s := newSim(simConfig{seed: 1, workers: 3})
		s.addSite("a", site{latency: 100 * ms})
		owner := &wire.Owner{Tenant: "library", TotalWeight: total}
		s.add(simCrawl{Policy: Policy{10, 1, 0}, hosts: []string{"a"}, pages: endless, owner: owner})
		s.add(simCrawl{Policy: Policy{30, 1, 0}, hosts: []string{"a"}, pages: endless, owner: owner})
		s.add(simCrawl{Policy: Policy{4, 1, 0}, hosts: []string{"a"}, pages: endless})
		s.run(window)
		open, _ := s.hostTime("")
		for i, c := range s.crawls {
			if part := open[c.name] / window.Seconds() / want[i]; part < 0.9 {
				t.Errorf("with a total of %d, the crawl of weight %d got %.0f%% of its part", total, c.Weight, 100*part)
			}
		}
	}
}

func (r *rig) openFor(tenant, crawl string, p Policy) *Table {
	table := r.open(crawl, p)
	table.SetOwner(&wire.Owner{Tenant: tenant})
	return table
}

func TestLongRestsCountAgainstTheirTenant(t *testing.T) {
	r := newRig()
	first := r.openFor("attacker", "first", Policy{1, 1, time.Hour})
	r.want(first, maxIdle/2, 1)
	r.sync()
	for turn := r.next(first); turn != nil; turn = r.next(first) {
		r.finish(first, turn, ms)
	}
	second, other := r.openFor("attacker", "second", Policy{1, 1, time.Hour}), r.openFor("other", "other", Policy{1, 1, time.Hour})
	second.Want(r.now, "a.test", 1, 0)
	other.Want(r.now, "b.test", 1, 0)
	r.pass(time.Minute)
	if r.next(second) != nil || r.next(other) == nil || len(r.gate.hosts) != 2 {
		t.Errorf("the wrong table got a turn, or the gate knows %d hosts", len(r.gate.hosts))
	}
	r.pass(time.Hour)
	if r.next(second) == nil {
		t.Error("no turn after the rests")
	}
}

func TestATenantsHostsPushNoOtherNotesOrWidthsOut(t *testing.T) {
	r := newRig()
	attacker, other := r.openFor("attacker", "a", Policy{1, 1, 0}), r.openFor("other", "b", Policy{1, 1, 0})
	other.Embedded(r.now, "cdn.test", "page.test", true)
	r.pass(2 * linger)
	for i := range 2 * maxWidths {
		host := fmt.Sprintf("h%d.test", i)
		attacker.SetCrawlDelay(r.now, host, second)
		attacker.Embedded(r.now, host, "page.test", true)
	}
	r.sync()
	other.SetCrawlDelay(r.now, "slow.test", second)
	r.sync()
	r.pass(2 * linger)
	notes := r.gate.Notes(r.now)
	if len(notes) != maxNotes+1 || notes["slow.test"] == nil || len(r.gate.hosts) != len(notes) {
		t.Errorf("%d notes for %d hosts; the other tenant's is %v", len(notes), len(r.gate.hosts), notes["slow.test"])
	}
	if len(r.gate.widths) != maxOwnWidths+1 || r.gate.widths["cdn.test"] == nil {
		t.Errorf("%d widths; the other tenant's is %v", len(r.gate.widths), r.gate.widths["cdn.test"])
	}
}

func TestLongRestsDoNotStopTheirTenantsOrdinaryCrawls(t *testing.T) {
	r := newRig()
	slow := r.openFor("tenant", "slow", Policy{1, 1, 24 * time.Hour})
	r.want(slow, maxIdle/2+10, 1)
	r.sync()
	for turn := r.next(slow); turn != nil; turn = r.next(slow) {
		r.finish(slow, turn, ms)
	}
	ordinary := r.openFor("tenant", "ordinary", polite)
	ordinary.Want(r.now, "a.test", 1, 0)
	if r.sync(); r.next(ordinary) == nil {
		t.Error("it got no turn")
	}
}

func TestOnePageCrawlsGainATenantNoTurns(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 50 * ms})
	p := Policy{10, 1, 500 * ms}
	victim := s.add(simCrawl{Policy: p, hosts: []string{"a"}, pages: endless, owner: tenant("victim")})
	for range 2 {
		var latest *simCrawl
		s.every(10*ms, func() bool {
			if latest == nil || latest.finished() {
				latest = s.add(simCrawl{Policy: Policy{1, 1, p.Delay}, hosts: []string{"a"}, pages: 1, owner: tenant("attacker")})
			}
			return true
		})
	}
	s.run(window)
	if got := s.busy(victim, p, 0, s.now) * 12 / 10; got < 0.9 {
		t.Errorf("beside two crawls of weight 1 at a time, it had %.0f%% of its share", 100*got)
	}
}
