package share

// A divided crawl has an account for each of its parts, since each has its own holder and borrowers. They have one weight between them.
//
// Each part gets the fraction of the weight that it has of the crawl's demand. So all parts have their demands met at the
// same level, and until then hold together just what one account of the whole weight would.

import (
	"iter"
	"maps"

	"github.com/harborlight/fairshare/internal/wire"
)

// apportionWeights sets each part's fraction. One that wants nothing keeps a little, since weights must be positive.
func (p *Planner) apportionWeights() {
	wants := map[string]float64{}
	for _, a := range p.accounts {
		if a.whole != "" {
			wants[a.whole] += a.want + negligible
		}
	}
	for _, a := range p.accounts {
		if a.whole != "" {
			a.fraction = (a.want + negligible) / wants[a.whole]
		}
	}
}

// wholeOf returns the crawl to which a part belongs, or "" for any other partition.
func wholeOf(partition string) string {
	if id := wire.PartitionID(partition); id.IsPart() {
		return id.Crawl()
	}
	return ""
}

// Standings describes each crawl that a worker has reported, as of the last plan. A divided
// crawl has the sums over its parts, and is held back by whatever holds back the one with the most demand.
// If a crawl comes twice, as it is being split, the later counts.
func (p *Planner) Standings() iter.Seq2[string, Standing] {
	return func(yield func(string, Standing) bool) {
		sums, most := map[string]Standing{}, map[string]float64{}
		for _, a := range p.all {
			if a.holder != nil && a.whole == "" && !yield(a.demand.Crawl, a.standing()) {
				return
			} else if a.holder == nil || a.whole == "" {
				continue
			}
			s, sum := a.standing(), sums[a.whole]
			if sum.Limit == "" || s.Demand > most[a.whole] {
				sum.Limit, sum.WaitingFor, most[a.whole] = s.Limit, s.WaitingFor, s.Demand
			}
			sum.Demand, sum.Share, sum.InUse = sum.Demand+s.Demand, sum.Share+s.Share, sum.InUse+s.InUse
			sums[a.whole] = sum
		}
		maps.All(sums)(yield)
	}
}
