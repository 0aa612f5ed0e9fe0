package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// A series has fine points while it is young, and merges pairs of them whenever it
// is full, until it spans half an hour. So 10,000 crawls take at most 16 MB.
const (
	maxPoints    = 64
	firstSeconds = 2
	lastSeconds  = 32
)

// sums are integrals over some seconds.
type sums struct{ seconds, share, inUse, done, found float64 }

func (s sums) plus(o sums) sums {
	return sums{s.seconds + o.seconds, s.share + o.share, s.inUse + o.inUse, s.done + o.done, s.found + o.found}
}

// packed is sums that ended at a time, in half the space.
type packed struct {
	unix                               uint32
	seconds, share, inUse, done, found float32
}

func (s sums) pack(unix uint32) packed {
	return packed{unix, float32(s.seconds), float32(s.share), float32(s.inUse), float32(s.done), float32(s.found)}
}

func (p packed) sums() sums {
	return sums{float64(p.seconds), float64(p.share), float64(p.inUse), float64(p.done), float64(p.found)}
}

type series struct {
	points []packed
	merges int
	open   sums // of the next point
}

func (s *series) step() float64 { return float64(int(firstSeconds) << s.merges) }

func (s *series) add(now time.Time, more sums) {
	s.open = s.open.plus(more)
	if math.Round(s.open.seconds) < s.step() {
		return
	}
	if len(s.points) == maxPoints {
		s.makeRoom()
	}
	s.points, s.open = append(s.points, s.open.pack(uint32(now.Unix()))), sums{}
}

func (s *series) makeRoom() {
	if s.step() == lastSeconds {
		s.points = slices.Delete(s.points, 0, 1)
		return
	}
	for i := range maxPoints / 2 {
		earlier, later := s.points[2*i], s.points[2*i+1]
		s.points[i] = earlier.sums().plus(later.sums()).pack(later.unix)
	}
	s.points = s.points[:maxPoints/2]
	s.merges++
}

func (s *series) export() []api.Point {
	points := make([]api.Point, len(s.points))
	for i, p := range s.points {
		points[i] = api.Point{
			At: time.Unix(int64(p.unix), 0).UTC(), Share: p.share / p.seconds, InUse: p.inUse / p.seconds,
			Done: p.done / p.seconds, Found: p.found / p.seconds,
		}
	}
	return points
}

func (s *series) meansSince(from time.Time) (share, inUse float64) {
	total := s.open
	for _, p := range slices.Backward(s.points) {
		if int64(p.unix) <= from.Unix() {
			break
		}
		total = total.plus(p.sums())
	}
	if total.seconds == 0 {
		return 0, 0
	}
	return total.share / total.seconds, total.inUse / total.seconds
}
