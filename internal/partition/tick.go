package partition

import (
	"cmp"
	"time"

	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A TickResult is what the holder must do after Tick.
type TickResult struct {
	Recalled  []int64           // visits on this worker that must make no further request
	Cut       []int64           // and those that must cut their open request short too
	Next      time.Time         // when to call Tick again at the latest; zero if never
	Closed    bool              // results are refused, so visits may as well be aborted
	Unchecked bool              // CheckExclusions must be called, once
	Visits    int               // running, here or elsewhere
	Renders   []*wire.RenderJob // to send to renderers, each of which must end in Rendered
	Reread    *Rereading        // to carry out, unless it is nil
	Round     *BacklogRound     // likewise
}

// Tick does what time and background work have made due. After an error the
// partition must be closed.
func (p *Partition) Tick(now time.Time) (TickResult, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	result := TickResult{Next: p.lender.expireLoans(now)}
	result.Closed, result.Visits = p.departure.closed, len(p.hosts.queue.turns)
	if p.departure.closed {
		return result, nil
	}
	if err := cmp.Or(p.frontier.Stats().Err, p.division.err); err != nil {
		return result, err
	}
	result.Next = wait.Earliest(result.Next, p.permits.reviewExcludedSeeds(now))
	result.Next = wait.Earliest(result.Next, p.hosts.refresh(now))
	if p.intake.renders.Len() > 0 {
		result.Renders, result.Next = p.intake.renders.Review(now), wait.Earliest(result.Next, now.Add(rendering.Retry))
	}
	job, next := p.intake.reviewRereads(now)
	result.Reread, result.Next = job, wait.Earliest(result.Next, next)
	if !p.departure.checkEnding(now) && !p.departure.stopBy.IsZero() {
		for _, deadline := range []time.Time{p.departure.stopBy, p.departure.stopBy.Add(sieveGrace)} {
			if deadline.After(now) {
				result.Next = wait.Earliest(result.Next, deadline)
			}
		}
	}
	result.Round = p.carryover.beginRound()
	if p.chains.redirects.waits() > 0 || p.frontier.CountPutOff() > 0 || p.carryover.awaitsBacklog() {
		result.Next = wait.Earliest(result.Next, now.Add(reviewEvery))
	}
	if p.departure.handOver.wanted {
		result.Next = wait.Earliest(result.Next, now.Add(handOverPoll))
	}
	result.Recalled, result.Cut = p.lender.local.takeRecalled()
	result.Unchecked = p.permits.exclusions.needsCheck()
	return result, nil
}
