package share

import "testing"

// A crawl reports its mean part of a shared host, or of a crowded address, but each turn there takes a whole slot.
func TestACrawlMayTakeWhatItsWeightIsWorthWhateverItHasReported(t *testing.T) {
	for _, c := range []struct {
		weight, slow int // its requests that take 8 s
		stops        bool
	}{{10, 1, false}, {10, 12, false}, {1, 1, false}, {1, 12, true}} {
		p := plannerOf(64, "a")
		round(p, 0, holds("a", wants("giant", 20, 1000), wants("polite", c.weight, 0.25)))
		s := NewSlicer(64)
		f := s.Open(simTime(0), FlowOptions{Crawl: "polite", Weight: c.weight})
		giant := s.Open(simTime(0), FlowOptions{Crawl: "giant", Weight: 20})
		s.Apply(simTime(0), p.Grants("a"))
		stopped := false
		var slow []*Request
		for second := range 60 {
			now := simTime(float64(second))
			for giant.Running() < 50 && s.Room(now, giant) > 0 {
				s.Start(now, giant, 0, nil)
			}
			if second%8 == 0 {
				for _, r := range slow {
					s.Release(now, r, 0)
				}
				slow = nil
				for len(slow) < c.slow && s.Room(now, f) > 0 {
					slow = append(slow, s.Start(now, f, 0, nil))
				}
			}
			if s.Room(now, f) == 0 {
				stopped = true
				continue
			}
			own := s.Start(now, f, 0, nil)
			s.Release(simTime(float64(second)+0.15), own, 0)
		}
		if stopped != c.stops {
			t.Errorf("%+v: it was stopped at its own site: %v", c, stopped)
		}
	}
}
