package share

import "math"

// negligible is a number of slots that counts as none.
const negligible = 1e-6

// A vessel is a claim to a part of something: a crawl's to slots, or a bucket's to slot-time.
type vessel struct{ want, weight float64 }

// at returns what the vessel holds when each unit of weight is worth level.
func (v vessel) at(level float64) float64 { return min(v.want, level*v.weight) }

// waterLevel returns the level at which the vessels hold exactly capacity, which is their weighted
// max-min division. It is infinite if they all fit. Weights must be positive. Each pass
// takes out those that the level has reached, and a handful of passes is usually enough.
func waterLevel(vessels []vessel, capacity float64) (level float64) {
	for {
		left, weight := capacity, 0.0
		for _, v := range vessels {
			if v.want <= level*v.weight {
				left -= v.want
			} else {
				weight += v.weight
			}
		}
		if weight == 0 {
			return math.Inf(1)
		}
		if !(left/weight > level) {
			return level
		}
		level = left / weight
	}
}
