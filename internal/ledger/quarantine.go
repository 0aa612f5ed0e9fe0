package ledger

// A worker that is killed outright, as by the kernel for want of memory, leaves no
// evidence. All that is known is which crawls it held, and for how long it had held
// them. A crawl whose holders keep dying within seconds is quarantined: it has a
// holder, but does nothing for a while. If it was the cause, the deaths stop until it
// returns, and the next quarantine is longer. If they go on, it is cleared.
//
// Among many suspects the culprits are found by halving. Halves return one at a time, so
// that each either ends in a sudden loss and is halved again, or lives and is done with.
//
// That needs no second worker, and never pauses a crawl, which would take proof.

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Each loss of a holder is a point, and each pointsHalfLife under one halves them.
	// A loss within suddenLoss, with no page saved, is suddenPoints. So quarantine takes
	// four of those, or sixteen quick ones of a crawl that is getting on.
	pointsHalfLife   = 5 * time.Second
	suddenLoss       = 2 * time.Second
	suddenPoints     = 4
	quarantinePoints = 16

	// A quarantine doubles whenever its crawl returns alone and is the worst suspect again,
	// and twice after a sudden loss.
	firstQuarantine   = 3 * time.Second
	longestQuarantine = 10 * time.Minute
	// Returns that lie this far apart cannot both be taken for the cause of a sudden loss.
	returnGap = suddenLoss + silence

	// After lossMemory under one holder no point is left, and the head drops the record.
	lossMemory = time.Minute
)

// A casualty is a crawl that was at work when its holder was lost.
type casualty struct {
	losses   *wire.Losses  // with this one
	ran      time.Duration // under that holder
	streak   int32         // zero unless this loss was sudden
	returned bool          // it had come out of quarantine
}

// judge weighs the crawls of a lease that has ended against each other, while their heads
// still name it. The leader writes each verdict when it finds the crawl a new holder.
func (s *state) judge(lease *leaseState) {
	var suspects []casualty
	var absent []*wire.Losses
	sudden := false
	for _, c := range s.held(lease.Lease.Id) {
		old, ran := c.head.Losses, lossMemory
		if old != nil {
			ran = lease.heard.Sub(time.Unix(0, old.Since))
		}
		c.verdict = &wire.Losses{Points: old.GetPoints(), Streak: old.GetStreak(), Doublings: old.GetDoublings()}
		switch quarantined := old.GetQuarantineNs() > 0; {
		case c.state() != crawl.Running:
		case !quarantined && ran < 0:
			// From its second point on, no worker starts it without renewing first. So this one
			// was dead already, or else the crawl now gets that point.
			c.verdict.Points = max(old.Points, min(old.Points+1, 2))
		case ran < -silence: // any later, and the worker may have lived to see it return
			c.verdict.QuarantineNs = min(old.QuarantineNs, int64(-ran))
			absent = append(absent, c.verdict)
		default:
			v := charge(c.verdict, max(0, ran), c.head.Position.GetSaved() > old.GetSaved())
			v.returned, sudden = quarantined, sudden || v.streak > 0
			if v.losses.Points >= quarantinePoints {
				suspects = append(suspects, v)
			}
		}
	}
	// Quarantine is an alibi, unless this looks like the work of a second culprit. Two
	// would otherwise clear each other for ever.
	for _, losses := range absent {
		if !sudden {
			losses.Reset()
		}
	}
	if len(suspects) > 0 {
		quarantine(suspects, absent)
	}
}

func charge(losses *wire.Losses, ran time.Duration, saved bool) casualty {
	halvings := ran / pointsHalfLife
	losses.Points >>= halvings
	losses.Doublings >>= halvings
	if ran < suddenLoss && !saved {
		losses.Points += suddenPoints
		losses.Streak++
		return casualty{losses: losses, ran: ran, streak: losses.Streak}
	}
	losses.Points++
	if ran >= suddenLoss { // a page does not end a streak: a culprit may get one in
		losses.Streak = 0
	}
	return casualty{losses: losses, ran: ran}
}

// bySuspicion puts the longest streak first. Points decide only where there is none: in a
// storm they measure who was there, and a culprit that sat out has fewer than its neighbours.
func bySuspicion(a, b casualty) int {
	if a.streak > 0 || b.streak > 0 {
		return cmp.Compare(b.streak, a.streak)
	}
	return cmp.Compare(b.losses.Points, a.losses.Points)
}

// quarantine picks the worst suspect. Where several are alike it takes half of them, so that
// each further death halves the suspects. They return apart from those that are absent already.
func quarantine(suspects []casualty, absent []*wire.Losses) {
	slices.SortFunc(suspects, func(a, b casualty) int { return cmp.Or(bySuspicion(a, b), cmp.Compare(a.ran, b.ran)) })
	first, alike := suspects[0], 1
	for alike < len(suspects) && bySuspicion(first, suspects[alike]) == 0 && suspects[alike].ran-first.ran < silence {
		alike++
	}
	// Only a crawl that began alone is shown to be the cause.
	rival := func(v casualty) bool { return v.streak > 0 || v.ran-first.ran < silence }
	if first.returned && !slices.ContainsFunc(suspects[1:], rival) {
		first.losses.Doublings += 1 + min(first.streak, 1)
	}
	// It must outlast the time that another culprit would need, or it proves nothing.
	least := float64(max(firstQuarantine, 2*min(first.ran, pointsHalfLife)))
	// Without chance, an innocent crawl could keep returning in step with a culprit.
	stretch := 1 + rand.Float64()/2
	slices.SortFunc(absent, func(a, b *wire.Losses) int { return cmp.Compare(a.QuarantineNs, b.QuarantineNs) })
	for _, v := range suspects[:(alike+1)/2] {
		length := time.Duration(min(math.Ldexp(least, int(v.losses.Doublings)), float64(longestQuarantine)) * stretch)
		for _, other := range absent {
			if end := time.Duration(other.QuarantineNs); (length - end).Abs() < returnGap {
				length = end + returnGap
			}
		}
		v.losses.QuarantineNs = int64(length)
	}
}

// startClock notes that a crawl has a holder again after a loss. Any quarantine begins now.
func startClock(head *wire.Head, now time.Time) {
	if head.Losses != nil && head.Losses.Since == 0 {
		head.Losses = proto.CloneOf(head.Losses)
		head.Losses.Since, head.Losses.Saved = now.UnixNano()+head.Losses.QuarantineNs, head.Position.GetSaved()
	}
}

// QuarantineLeft returns for how much longer a crawl must do nothing.
func QuarantineLeft(head *wire.Head, now time.Time) time.Duration {
	return time.Duration(max(0, min(head.GetLosses().GetQuarantineNs(), head.GetLosses().GetSince()-now.UnixNano())))
}
