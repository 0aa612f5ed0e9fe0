package session

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// renewRetry follows a refusal, which unlike silence is known at once.
	renewRetry = timing.RenewEvery / 5
	// A worker that finds itself at the leader tries another coordinator with one renewal in so many.
	renewalsPerTry = 8
	// A commit costs more CPU than a polite crawl's page.
	starvedInterval = 4 * time.Second
	// An object is committed within about commitTime of being named, unless something is wrong.
	commitTime = time.Second
)

// Assignments are the crawls that a worker holds, as far as renewals concern them.
type Assignments interface {
	// Held returns the assignments under which requests may be made, by crawl.
	Held() map[string]*wire.AssignmentVersion
	// StopOutdated stops the requests of those among held that the reply does not cover.
	// It is called before the reply extends the permit.
	StopOutdated(held map[string]*wire.AssignmentVersion, reply *wire.RenewReply)
	// Resume is called when the permit lets requests begin again.
	Resume()
}

// A renewal is the outcome of one call.
type renewal struct {
	choice choice
	sent   time.Time
	ttl    time.Duration // the longest that the worker may rely on, if the reply grants it
	reply  *wire.RenewReply
	err    error

	generationSince time.Time // at the earliest; zero if that is not known
}

// length is how long the worker relies on the renewal.
func (r *renewal) length() time.Duration {
	return min(r.ttl, time.Duration(r.reply.TtlMs)*time.Millisecond)
}

// leeway is safe, as the leader counts from when it saw the renewal, which is after it was sent.
func (r *renewal) leeway() Leeway {
	ttl := r.length()
	if failpoint.On("endless-lease") {
		ttl += time.Hour
	}
	leeway := Leeway{Begin: r.sent.Add(timing.BeginFor), Open: r.sent.Add(ttl - timing.ClockMargin)}
	if r.reply.StandStill {
		leeway.Begin = r.sent
	}
	return leeway
}

// RenewNow brings the next renewal forward.
func (s *Session) RenewNow() { s.renewNow.Raise() }

// RenewedAt returns when the latest renewal that was answered was sent.
func (s *Session) RenewedAt() time.Time { return s.latest.Load().sent }

// Generation returns the generation in which new objects are named, and the least time for which one is current.
// Near the end of one that is the next, or a collector without grace would overtake commits that are not late.
func (s *Session) Generation() (current int64, length time.Duration) {
	r := s.latest.Load()
	current, length = r.reply.Generation, time.Duration(r.reply.GenerationMs)*time.Millisecond
	if time.Since(r.generationSince) > length-commitTime {
		current++
	}
	return current, length
}

// AdvisedInterval returns the time between a crawl's commits that the ledger says it can afford, and the worker's CPU too.
func (s *Session) AdvisedInterval() time.Duration {
	advised := time.Duration(s.latest.Load().reply.RoundMs) * time.Millisecond
	if s.Starved() {
		return max(advised, starvedInterval)
	}
	return advised
}

// keepRenewing takes the lease and keeps it, and ends the session once it has expired.
//
// A call that is slow is not given up: the next goes to another coordinator, and
// whichever is answered counts. So neither a frozen coordinator nor a slow ledger
// costs the lease.
//
// The leader has enough to do, so a worker moves away from it. It does so only
// once another has answered an extra renewal, because that one may be dead.
func (s *Session) keepRenewing(held Assignments) {
	const none = choice(-1)
	unanswered := none // where the latest call went, until it is answered
	outcomes := make(chan renewal)
	timer := time.NewTimer(0)
	defer timer.Stop()
	complaints := s.client.newComplaints()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.renewNow:
			timer.Reset(0)
		case <-timer.C:
			s.client.moveOn(unanswered)
			unanswered = s.client.chosen()
			go s.renew(unanswered, !wait.Closed(s.joined), held, outcomes)
			if other, ok := s.client.besides(unanswered, s.leader.term().address); ok && rand.N(renewalsPerTry) == 0 {
				go s.renew(other, false, held, outcomes)
			}
			timer.Reset(timing.RenewEvery)
		case r := <-outcomes:
			if r.err != nil && !s.permit.Valid() {
				complaints.cannotJoin(r.choice, r.err)
			} else if r.reply.GetReplaced() && complaints.replaced.Due() {
				s.log.Warn("a newer worker has the same --name, so this one is not listed, and is given no more crawls")
			}
			if r.err == nil && time.Since(r.sent) < timing.RenewEvery {
				s.client.skipTo(r.choice)
			}
			switch {
			case r.err != nil:
				if status.Code(r.err) == codes.Unavailable {
					s.refused.Store(true)
				}
				if r.choice == unanswered {
					timer.Reset(renewRetry)
				}
			case r.reply.Expired:
				failpoint.Sleep("no-fence", 1500*time.Millisecond)
				s.log.Warn("the lease has expired, so whatever was not committed under it is rejected")
				s.end()
			case r.sent.After(s.RenewedAt()):
				if r.choice == unanswered {
					unanswered = none
					s.client.confirm(r.choice)
				}
				s.extend(r, held)
				if r.reply.LeaderAddress == "" { // The coordinators have just bootstrapped, and no host is granted until their leader has heard from all.
					timer.Reset(renewRetry)
				}
			}
		}
	}
}

// renew makes one call. Only a first call creates the lease, so that none can revive it once it has expired.
func (s *Session) renew(ch choice, first bool, held Assignments, outcomes chan<- renewal) {
	ctx, cancel := context.WithTimeout(s.ctx, max(s.client.timeout(timing.RenewTimeout), s.permit.Leeway().Left()))
	defer cancel()
	lease := &wire.Lease{
		Id: s.lease, Name: s.cfg.Name, Rack: s.cfg.Rack, Address: s.cfg.Address,
		Slots: int32(s.cfg.Slots), MaxCrawls: int32(s.cfg.MaxCrawls), Cell: s.cfg.Cell, Juror: s.cfg.Cell == nil, Lending: s.lending.declare(time.Now()),
		Draining: s.draining.Load() || s.cfg.Cell != nil || s.beganOutOfTouch && s.cfg.OutOfTouch(),
	}
	r := renewal{choice: ch, sent: time.Now(), ttl: s.reliableTTL()}
	lease.Strained, lease.Starved = s.client.strained.declare(r.sent), s.client.starved.declare(r.sent)
	request := &wire.RenewRequest{Lease: lease, First: first, Held: held.Held()}
	r.reply, r.err = s.client.ledger(ch).Renew(ctx, request)
	if r.err == nil && !r.reply.Expired {
		s.client.renewals.note(time.Since(r.sent))
		s.lending.acknowledge(lease.Lending)
		if !failpoint.On("renew-outdated") {
			held.StopOutdated(request.Held, r.reply)
		}
	}
	select {
	case outcomes <- r:
	case <-s.ctx.Done():
	}
}

// extend applies a renewal that is later than any before it.
func (s *Session) extend(r renewal, held Assignments) {
	earlier := s.latest.Load()
	if r.generationSince = earlier.sent; r.reply.Generation <= earlier.reply.Generation { // coordinators may lag
		r.reply.Generation, r.generationSince = earlier.reply.Generation, earlier.generationSince
	}
	s.latest.Store(&r)
	s.refused.Store(false)
	s.client.juror.turnedAway.Store(nil)
	// A restored ledger cannot tell whether the lease had expired, and the gate had given its hosts to others.
	formerEnded := time.Now().Add(-time.Duration(r.reply.FormerEndedMs) * time.Millisecond)
	// Likewise the new gate may have counted on the end of a ride, by another coordinator's clock.
	lost := formerEnded.After(s.permit.Leeway().Open) || s.riddenOn.Load() == earlier && !s.permit.Valid()
	if r.reply.Epoch != earlier.reply.Epoch && lost && !failpoint.On("no-surrender") {
		s.gate.agent.Surrender(time.Now(), r.reply.LeaderEpoch)
	}
	if s.leader.learn(r.reply.LeaderAddress, r.reply.LeaderEpoch) {
		s.gate.news.Raise()
	}
	if r.reply.StandStill && !earlier.reply.StandStill {
		s.log.Warn("the coordinators have not reached the store for two minutes, so this worker begins no request until they do")
	}
	lapsed, stopped := s.permit.renew(r.leeway())
	if lapsed || stopped {
		held.Resume()
	}
	if !wait.Closed(s.joined) {
		s.log.Info("joined the cluster")
		close(s.joined)
	} else if lapsed {
		s.log.Warn("the lease was renewed late, so any requests that were open have been cut and will be made again")
	}
}
