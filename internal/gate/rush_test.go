package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// rush sends short crawls to one host for twenty minutes, beside an endless one of weight 1.
// Without any overhead the short ones would need the given part of its time.
func rush(cfg simConfig, load float64) *sim {
	const (
		latency, delay = 42 * ms, 100 * ms
		span           = 20 * time.Minute
		pages          = 7
	)
	cfg.workers = 20
	s := newSim(cfg)
	s.addSite("a", site{latency: latency})
	s.run(10 * ms)
	s.crawl(Policy{1, 1, delay})
	for range int(load * float64(span/(pages*(latency+delay)))) {
		c := simCrawl{Policy: Policy{1 + s.rng.IntN(10), 1, delay}, hosts: []string{"a"}, pages: pages, seeded: true}
		s.after(s.between(0, span), func() { s.add(c) })
	}
	s.run(span)
	return s
}

// rushes runs some. It returns the worst share, and how long each short crawl took to start and to finish.
func rushes(t testing.TB, cfg simConfig, load float64, seeds uint64) (share float64, starts, lives []time.Duration) {
	share = 1
	for cfg.seed = range seeds {
		s := rush(cfg, load)
		if err := s.audit(); err != nil {
			t.Errorf("seed %d: %v", cfg.seed, err)
		}
		tallies := s.tallies()
		share = min(share, worstShare(tallies))
		for _, a := range tallies {
			if a.pages != endless {
				starts, lives = append(starts, min(s.start(a.simCrawl), s.now-a.from)), append(lives, a.to-a.from)
			}
		}
	}
	slices.Sort(starts)
	slices.Sort(lives)
	return share, starts, lives
}

func p99(sorted []time.Duration) time.Duration { return sorted[len(sorted)*99/100] }

func TestCrawlThatStaysKeepsItsShareAmongShortOnes(t *testing.T) {
	if share, starts, _ := rushes(t, simConfig{}, 0.86, 2); share < 0.9 || p99(starts) > second/2 {
		t.Errorf("it got %.1f%% of its share, and the others started within %v", 100*share, p99(starts))
	}
}

// Passing this host on takes 56 ms. It can bear that three times for each crawl, but not seven.
func TestQueueAtANearlyFullHostDoesNotFeedItself(t *testing.T) {
	if _, starts, lives := rushes(t, simConfig{oneWay: 45 * ms}, 0.8, 2); p99(lives) > 90*second || p99(starts) > 2*second {
		t.Errorf("crawls started within %v, and finished within %v", p99(starts), p99(lives))
	}
}

// The handovers take so much of the host's time that it is overloaded, and all its crawls lose alike.
func TestCrawlThatStaysKeepsItsPartWhenPassingTheHostOnIsSlow(t *testing.T) {
	s := rush(simConfig{oneWay: 45 * ms}, 0.86)
	if err := s.audit(); err != nil {
		t.Error(err)
	}
	if tallies := s.tallies(); worstPart(tallies) < 0.9 || worstShare(tallies) < 0.75 {
		t.Errorf("it got %.1f%% of its share, and %.1f%% of its part of the host's turns", 100*worstShare(tallies), 100*worstPart(tallies))
	}
}

// Nothing proves that so many handovers are needed.
func TestCrawlThatStaysKeepsItsShareWhenPassingTheHostOnIsSlow(t *testing.T) {
	var breach error
	if share, _, _ := rushes(t, simConfig{oneWay: 45 * ms}, 0.86, 1); share < 0.9 {
		breach = fmt.Errorf("it got %.1f%% of its share", 100*share)
	}
	knownbug.Shows(t, "714", breach)
}

func TestSharingAHostEarlierCostsACrawlNothingLater(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	p := Policy{1, 1, 100 * ms}
	c := s.crawl(p)
	s.add(simCrawl{Policy: p, hosts: []string{"a"}, pages: 500})
	s.run(3 * time.Minute) // the last of which it has the host exclusively
	s.crawl(p)
	s.run(time.Minute)
	if got := s.busy(c, p, s.now-time.Minute, s.now); got < 0.45 {
		t.Errorf("it had %.1f%% of the host, beside one equal", 100*got)
	}
}

func TestLongTurnBeforeACrowdCameIsNotPaidForInMinutes(t *testing.T) {
	s := oneSite(t, simConfig{oneWay: 45 * ms}, site{latency: 42 * ms})
	p := Policy{1, 1, 100 * ms}
	light := []*simCrawl{s.crawl(p), s.crawl(p), s.crawl(p)}
	s.run(30 * second)
	for range 20 {
		s.crawl(Policy{10, 1, 100 * ms})
	}
	s.run(2 * time.Minute) // in which each is owed four requests
	for _, c := range light {
		if s.requests(c, 32*second, s.now) < 2 {
			t.Errorf("%s made %.0f requests", c.name, s.requests(c, 32*second, s.now))
		}
	}
}

func TestNextAtForetellsNextWithoutTakingTheTurn(t *testing.T) {
	r := newRig()
	table := r.open("a", Policy{1, 1, time.Second})
	if at := table.NextAt(r.now); !at.IsZero() {
		t.Fatalf("without URLs, a turn is due at %v", at)
	}
	r.want(table, 1, 9)
	r.sync()
	at := table.NextAt(r.now)
	turn, _ := table.Next(r.now)
	if !at.Equal(r.now) || turn == nil {
		t.Fatalf("at %v a turn is due at %v, and Next gives %v", r.now, at, turn)
	}
	table.End(r.now, turn, r.now)
	if _, next := table.Next(r.now); !table.NextAt(r.now).Equal(next) || !next.After(r.now) {
		t.Errorf("the rest ends at %v, and a turn is due at %v", next, table.NextAt(r.now))
	}
}

// BenchmarkRush reports on eight rushes at each load. In the second and third cluster,
// passing the host on takes 56 ms. In the last, one turn in ten waits up to 700 ms for a slot.
func BenchmarkRush(b *testing.B) {
	for _, cfg := range []simConfig{{oneWay: ms}, {oneWay: 16 * ms, late: 72 * ms}, {oneWay: 45 * ms}, {oneWay: 5 * ms, remote: 0.1}} {
		for _, load := range []float64{0.6, 0.75, 0.86} {
			b.Run(fmt.Sprintf("transit=%v/load=%v", cfg.oneWay, load), func(b *testing.B) {
				for b.Loop() {
					share, starts, lives := rushes(b, cfg, load, 8)
					b.ReportMetric(100*share, "%share")
					b.ReportMetric(p99(starts).Seconds(), "start-p99")
					b.ReportMetric(lives[len(lives)/2].Seconds(), "life-p50")
					b.ReportMetric(p99(lives).Seconds(), "life-p99")
				}
			})
		}
	}
}
