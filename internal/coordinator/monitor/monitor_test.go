package monitor

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

type clock struct {
	Monitor
	now time.Time
}

func newClock() *clock { return &clock{now: time.Unix(1_800_000_000, 0)} }

func (c *clock) run(d time.Duration, readings func() []Reading) {
	for range d / time.Second {
		c.now = c.now.Add(time.Second)
		c.Read(c.now, readings(), 0, 100)
	}
}

func TestHistoryIsFineAtFirstAndBoundedForEver(t *testing.T) {
	c := newClock()
	r := Reading{Crawl: "a", Planned: true, Share: 4, InUse: 3}
	steady := func() []Reading {
		r.Done, r.Discovered = r.Done+10, r.Discovered+25
		return []Reading{r}
	}
	for _, stage := range []struct{ more, leastSpan time.Duration }{
		{10 * time.Second, 6 * time.Second}, {5 * time.Minute, 290 * time.Second}, {24 * time.Hour, 30 * time.Minute},
	} {
		c.run(stage.more, steady)
		points := c.History("a")
		if span := points[len(points)-1].At.Sub(points[0].At); len(points) > 64 || span < stage.leastSpan {
			t.Errorf("after %v more: %d points over %v", stage.more, len(points), span)
		}
		for _, p := range points {
			if p != (api.Point{At: p.At, Share: 4, InUse: 3, Done: 10, Found: 25}) {
				t.Fatalf("merging changed the means: %+v", p)
			}
		}
	}
	if c.run(time.Second, func() []Reading { return nil }); len(c.History("a")) > 0 {
		t.Error("a crawl that no longer runs is remembered")
	}
}

func TestOnlyAContendedCrawlBelowNineTenthsForFiveMinutesIsShort(t *testing.T) {
	c := newClock()
	readings := []Reading{
		{Crawl: "served", Planned: true, Contended: true, Share: 40, InUse: 37},
		{Crawl: "starved", Planned: true, Contended: true, Share: 30, InUse: 26},
		{Crawl: "orphan", Planned: true, Contended: true, Share: 20, InUse: 20},
		{Crawl: "polite", Planned: true, Share: 10, InUse: 5},
	}
	short := func(after time.Duration) (names []string) {
		c.run(after, func() []Reading { return readings })
		for _, b := range c.Balances() {
			if isShort(b) {
				names = append(names, b.Crawl)
			}
		}
		return names
	}
	if got := short(4 * time.Minute); got != nil {
		t.Errorf("before the window is over: %v", got)
	}
	if got := fmt.Sprint(short(2 * time.Minute)); got != "[starved]" {
		t.Errorf("after it: %v", got)
	}
	readings[1].InUse, readings[2] = 35, Reading{Crawl: "orphan"}
	if got := fmt.Sprint(short(2 * time.Minute)); got != "[orphan]" {
		t.Errorf("after one has caught up and one has had no holder: %v", got)
	}
}

func TestTimingsDescribeTheLatest(t *testing.T) {
	var m Monitor
	m.Started(api.Timing{Seconds: math.MaxFloat32})
	for i := range 2500 {
		m.Started(api.Timing{Seconds: float64(i + 1)})
	}
	starts, recoveries := m.Timings()
	if starts.Count != 2500 || starts.Median != 1250 || starts.P99 != 2475 || starts.Max != 2500 || starts.Latest[0].Seconds != 2500 || recoveries.Count != 0 {
		t.Errorf("%+v, %+v", starts, recoveries)
	}
}

// BenchmarkRead is what a coordinator spends each second on 10,000 crawls.
func BenchmarkRead(b *testing.B) {
	c, readings := newClock(), make([]Reading, 10_000)
	for i := range readings {
		readings[i] = Reading{Crawl: fmt.Sprintf("%021d", i), Planned: true, Share: float64(i % 97)}
	}
	for b.Loop() {
		c.run(time.Second, func() []Reading { return readings })
	}
}
