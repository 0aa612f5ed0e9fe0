package member

// This file lets a majority bootstrap without the others, with the store in their place: see the package's comment.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// silentGrace is how long a majority waits for members that do not answer. New crawls wait with it.
	silentGrace = 300 * time.Millisecond
	// busyGrace is for those that answer, but still run raft or are reading their disks.
	busyGrace = 3 * time.Second
)

// majorityAround returns the waiting members whose logs are no fresher than this one's, or nil unless it may begin
// an epoch with them alone. A change of the roster or of the release needs everybody.
func (s survey) majorityAround(name string) survey {
	self, around := s[name], survey{}
	if self.Session == "" || !self.Claimed || !self.Disk.Shared || s.hidesValues(self) || !slices.Equal(self.Disk.Roster, self.Roster) {
		return nil
	}
	for name, other := range s {
		alike := slices.Equal(other.Roster, self.Roster) && (!other.Claimed || other.Cluster == self.Cluster)
		if alike && other.Session != "" && (other.Disk.compare(self.Disk) <= 0 || s.hidesValues(other)) {
			around[name] = other
		}
	}
	if len(around) < majority(len(self.Roster)) {
		return nil
	}
	return around
}

// yields reports whether a member with a better claim is willing to bootstrap.
func (s survey) yields(name string) bool {
	for _, other := range s {
		if order := other.Disk.compare(s[name].Disk); other.Willing && (order > 0 || order == 0 && other.Name < name) {
			return true
		}
	}
	return false
}

// grace is how long a majority waits for the others.
func (s survey) grace() time.Duration {
	for _, status := range s {
		if status.Session == "" {
			return busyGrace
		}
	}
	return silentGrace
}

// A stopgap is what one member remembers, while it waits, of the chance to bootstrap with only a majority.
type stopgap struct {
	since   time.Time // it has had a majority around it; zero while it has none
	retryAt time.Time // after the store has failed it, which leaves the turn to others
	asking  chan bool // the store, unless nil. The others may arrive meanwhile
}

// tryMajority begins an epoch without the members that are out of reach, once that falls to this one. It reports whether it tried.
func (m *Member) tryMajority(ctx context.Context, s survey, own history, g *stopgap) (tried bool, err error) {
	around, now := s.majorityAround(m.cfg.Name), time.Now()
	if around == nil {
		g.since, g.asking = time.Time{}, nil
	} else if g.since.IsZero() {
		g.since = now
	}
	willing := around != nil && now.After(g.retryAt)
	m.update(func(s *Status) { s.Willing = willing })
	if !willing || now.Sub(g.since) < s.grace() || s.yields(m.cfg.Name) {
		g.asking = nil
		return false, nil
	}
	if g.asking == nil {
		answer := make(chan bool, 1)
		g.asking = answer
		go func() { answer <- m.storeStandsIn(ctx, around) }()
	}
	select {
	case standsIn := <-g.asking:
		if g.asking = nil; standsIn {
			return true, m.bootstrap(ctx, around, own, s[m.cfg.Name].Cluster)
		}
		g.retryAt = time.Now().Add(2 * retryInterval)
	case <-time.After(pollInterval):
	}
	return false, nil
}

// storeStandsIn reports whether the store soon shows a copy of the ledger, to this member or another. One is enough to open the epoch.
func (m *Member) storeStandsIn(ctx context.Context, s survey) bool {
	ctx, cancel := context.WithTimeout(ctx, 8*m.patience())
	defer cancel()
	answers, asked := make(chan error, len(s)+1), 1
	go func() { answers <- m.checkBackedUp(ctx) }()
	for name, other := range s {
		if name != m.cfg.Name && other.Claimed && other.Cluster == s[m.cfg.Name].Cluster {
			asked++
			go func() { answers <- m.caller.call(ctx, m.cfg.Peers[name], storePath, storeTimeout, struct{}{}, nil) }()
		}
	}
	for range asked {
		if <-answers == nil {
			return true
		}
	}
	return false
}

// couldBootstrapWithout reports whether a leaderless member that gives up its identity would complete a waiting
// majority, while those that answer could elect nobody.
func (s survey) couldBootstrapWithout(seats []Seat, coordinators int) bool {
	var voters, able int
	for _, seat := range seats {
		if !seat.Learner {
			voters++
			if status := s[seat.Name]; status.ID == seat.ID || status.Offered == seat.ID {
				able++
			}
		}
	}
	return len(s.leaders()) == 0 && len(s) >= majority(coordinators) && able < majority(voters)
}

// whileAnswering makes a long call to a member, and gives it up if that stops answering short ones.
func (m *Member) whileAnswering(ctx context.Context, name string, call func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	silent := errors.New("it has stopped answering")
	go func() {
		for name != m.cfg.Name && wait.Sleep(ctx, 2*pollInterval) {
			if _, err := m.caller.status(ctx, m.cfg.Peers[name], m.patience()); err != nil {
				stop(silent)
			}
		}
	}()
	err := call(ctx)
	if err != nil && context.Cause(ctx) == silent {
		return silent
	}
	return err
}
