package gate

// This file has the sums that slowness.go and strain.go judge a server by. Times are logarithms throughout, so that
// a difference is a factor, and one large outlier hardly moves a mean.

import (
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	doubled = math.Ln2
	// clearly is half way to that: a factor of 1.4.
	clearly = doubled / 2
	// mostExcess is the most that one answer counts for, in either direction.
	mostExcess = 4 * doubled

	// Times to the first byte below minFirstByte count as that, since they vary as much for our own reasons.
	minFirstByte = 25 * time.Millisecond
	// answerKinds is the number of the values of wire.Answer. A page says nothing of a picture, nor a cached page of any other.
	answerKinds = wire.Answer_CACHED_PAGE + 1
)

// An answer is one sample of how a server answers.
type answer struct {
	sentAt instant
	took   float64 // until its first byte
	kind   wire.Answer
	tenant string
}

func newAnswer(now instant, firstByte time.Duration, kind wire.Answer, tenant string) answer {
	if kind < 0 || kind >= answerKinds {
		kind = wire.Answer_OTHER
	}
	return answer{now - firstByte, math.Log(max(firstByte, minFirstByte).Seconds()), kind, tenant}
}

// A score sums up by how much some answers have exceeded what they are compared with.
type score struct {
	answers, slow int // slow are those that took twice as long
	excess        float64
}

func (t *score) add(excess float64) {
	t.answers, t.excess = t.answers+1, t.excess+min(max(excess, -mostExcess), mostExcess)
	if excess >= doubled {
		t.slow++
	}
}

func (t score) minus(part score) score {
	return score{t.answers - part.answers, t.slow - part.slow, t.excess - part.excess}
}

func (t score) mean() float64 { return t.excess / float64(max(t.answers, 1)) }

// hasDoubled needs both tests. A few very slow answers raise the mean, and
// most answers of a site whose pages are of two sorts may always take twice its mean.
func (t score) hasDoubled() bool { return t.mean() >= doubled && 2*t.slow > t.answers }

// scores also keep each tenant's. A tenant can get slow answers at will, by asking
// for what is costly, and must not be able to narrow a server for the others.
type scores struct {
	score
	byTenant map[string]score
}

func (t *scores) add(tenant string, excess float64) {
	if t.byTenant == nil {
		t.byTenant = map[string]score{}
	}
	own := t.byTenant[tenant]
	own.add(excess)
	t.byTenant[tenant] = own
	t.score.add(excess)
}

// worst returns the tenant whose answers have the most excess in all.
func (t *scores) worst() (tenant string) {
	most := math.Inf(-1)
	for name, own := range t.byTenant {
		if own.excess > most || own.excess == most && name < tenant {
			tenant, most = name, own.excess
		}
	}
	return tenant
}

// blame returns the verdict on answers that are too slow. Unless the others' exceed tolerated too, it concerns only the worst tenant.
func (t *scores) blame(reason Reason, tolerated float64) verdict {
	v := verdict{do: narrow, reason: reason, excess: t.mean()}
	if worst := t.worst(); t.minus(t.byTenant[worst]).mean() < tolerated {
		v.alone, v.tenant, v.excess = true, worst, t.byTenant[worst].mean()
	}
	return v
}
