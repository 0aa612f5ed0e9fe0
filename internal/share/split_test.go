package share

import (
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestOnlyAPartitionWhoseHolderStaysHotIsSplit(t *testing.T) {
	for name, c := range map[string]struct {
		change func(giant *wire.Demand, holder, other *wire.Usage)
		splits bool
	}{
		"hot":                     {func(*wire.Demand, *wire.Usage, *wire.Usage) {}, true},
		"cool":                    {func(g *wire.Demand, h, _ *wire.Usage) { g.CpuLoad, h.CpuLoad = 0.6, 0.6 }, false},
		"cool, but huge":          {func(g *wire.Demand, h, _ *wire.Usage) { g.CpuLoad, h.CpuLoad, g.Discovered = 0.1, 0.1, mostDiscovered }, true},
		"hot from its neighbours": {func(g *wire.Demand, _, _ *wire.Usage) { g.CpuLoad = 0.1 }, false},
		"not divisible":           {func(g *wire.Demand, _, _ *wire.Usage) { g.Divisible = false }, false},
		"nearly done":             {func(g *wire.Demand, _, _ *wire.Usage) { g.Pending = 1000 }, false},
		"no worker to spare":      {func(_ *wire.Demand, _, o *wire.Usage) { o.MemoryLoad = 0.9 }, false},
	} {
		p := plannerOf(64, "a", "b")
		ordered := func(from, to float64, token int64) (first float64) {
			for at := from; at < to; at += 0.5 {
				giant := wants("giant", 1, 1000)
				giant.Token, giant.Divisible, giant.Pending, giant.CpuLoad = token, true, 1e6, 0.95
				holder, other := holds("a", giant), holds("b")
				holder.CpuLoad = 1
				c.change(giant, holder, other)
				round(p, at, holder, other)
				if moves := p.Grants("a").Moves; len(moves) == 1 && moves[0].Split && moves[0].Successor == "a" {
					return at - from
				}
			}
			return -1
		}
		first := ordered(0, 60, 1)
		if (first >= 0) != c.splits {
			t.Errorf("%s: it is split after %v s", name, first)
		}
		if name == "hot" && (first < splitAfter.Seconds() || ordered(first+0.5, 120, 2) < splitAfter.Seconds()) {
			t.Errorf("it is split after %v s, or again before its half has been hot for as long", first)
		}
	}
}

func TestOneSpareWorkerIsWorthOneSplit(t *testing.T) {
	p := plannerOf(64, "a", "b", "spare")
	tokens, splits := map[string]int64{"a": 1, "b": 1}, 0
	for at := 0.0; at < 1.9*splitAfter.Seconds(); at += 0.5 {
		reports := []*wire.Usage{holds("spare")}
		for n, lease := range []string{"a", "b"} {
			part := wants(string(wire.PartID("giant", n+1)), 1, 1000)
			part.Token, part.Divisible, part.Pending, part.CpuLoad = tokens[lease], true, 1e6, 0.95
			reports = append(reports, &wire.Usage{Lease: lease, CpuLoad: 1, Demands: []*wire.Demand{part}})
		}
		round(p, at, reports...)
		for lease := range tokens {
			if len(p.Grants(lease).Moves) > 0 {
				tokens[lease], splits = tokens[lease]+1, splits+1
			}
		}
	}
	if splits != 1 {
		t.Errorf("%d splits", splits)
	}
}
