package member

// This file is a member with an identity: it catches up, answers, admits others
// if it leads, and notices when it can no longer serve.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// changeTimeout bounds a leader's work on one request. Raft silently drops a
	// change of membership that meets another, so it is better short and repeated.
	changeTimeout = 3 * time.Second

	watchInterval = 200 * time.Millisecond
	// hopelessChecks is how often in a row an identity must seem unable to serve again. A survey is
	// not instantaneous, and a new leader may not have applied all its log yet.
	hopelessChecks = 3
	// If everyone is here and yet nobody leads for this long, whatever the
	// reason, bootstrapping is the way out.
	stalemate = 10 * time.Second
)

// identityLost says why a member must give up its identity and get another.
type identityLost string

func (e identityLost) Error() string { return string(e) }

// serve runs raft as id, for the first and last time.
func (m *Member) serve(life context.Context, id identity) error {
	node, err := startRaft(m.cfg, m.disk, id)
	if err != nil {
		return err
	}
	m.mu.Lock()
	m.raft = node
	m.mu.Unlock()

	ctx, end := context.WithCancelCause(life)
	var watcher sync.WaitGroup
	watcher.Go(func() { end(m.watch(ctx, node)) })
	watcher.Go(func() { m.callFirstElection(ctx, node) })
	watcher.Go(func() { m.shunSlowDisk(ctx, node) })
	watcher.Go(func() { m.shunLossyLinks(ctx, node) })
	watcher.Go(func() { node.keepScrubbing(ctx, m.disk.path(wipedFile)) })
	for name := range m.cfg.Peers {
		if name != m.cfg.Name {
			watcher.Go(func() { m.mendStreams(ctx, node, name) })
		}
	}
	if err := m.becomeReady(ctx, node); err != nil {
		end(err)
	} else {
		watcher.Go(func() { m.keepRoom(ctx, node) })
	}
	watcher.Wait()

	m.update(func(s *Status) { s.Serving = false })
	node.handOver()
	m.proxy.disconnect()
	m.mu.Lock()
	m.raft = nil
	m.mu.Unlock()
	m.changeMu.Lock() // wait for handlers that use the node
	node.server.HardStop()
	m.changeMu.Unlock()
	m.update(func(s *Status) { s.ID = 0 })
	return context.Cause(ctx)
}

// callFirstElection spares a new epoch the election timeout. All its members have the same log, so its
// bootstrapper stands as soon as a majority can vote. To a learner the prompt means nothing.
func (m *Member) callFirstElection(ctx context.Context, node *raftNode) {
	roster := node.id.Epoch.Roster
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	for node.id.Epoch.Bootstrapper == m.cfg.Name && wait.Sleep(ctx, pollInterval/5) && !node.hasLeader() {
		if m.survey(ctx).electors() >= majority(len(roster)) && !node.hasLeader() {
			node.campaign(ctx)
		}
	}
}

func (m *Member) becomeReady(ctx context.Context, node *raftNode) error {
	if err := m.takeSeat(ctx, node); err != nil {
		return err
	}
	m.cfg.Log.Debug("ledger: seated")
	if err := m.claimStore(ctx, node.id.Epoch.Cluster); err != nil {
		return err
	}
	m.proxy.connect(node.server)
	m.update(func(s *Status) { s.Serving, s.Waiting = true, "" })
	m.cfg.Log.Info("ledger: caught up and voting", "epoch", node.id.Epoch.Number, "id", fmt.Sprintf("%x", node.id.ID))
	if !wait.Closed(m.ready) {
		close(m.ready)
	}
	return nil
}

// takeSeat returns when this member has caught up and has replaced its predecessor.
func (m *Member) takeSeat(ctx context.Context, node *raftNode) error {
	reminder := wait.RemindAfter(wait.RemindEvery)
	for {
		seated, err := m.trySeat(ctx, node)
		if seated {
			return nil
		}
		if err != nil && reminder.Due() {
			m.cfg.Log.Warn("ledger: still catching up", "applied_index", node.server.AppliedIndex(), "because", err)
		}
		if !wait.Sleep(ctx, pollInterval/5) {
			return context.Cause(ctx)
		}
	}
}

func (m *Member) trySeat(ctx context.Context, node *raftNode) (seated bool, err error) {
	if !node.hasLeader() {
		return false, errors.New("no leader is known")
	}
	// Asking a quorum before this would lose the answer, and 500 ms with it.
	if !node.isSeated() {
		return false, errors.New("the log has not arrived")
	}
	ctx, cancel := node.underThisLeader(ctx)
	defer cancel()
	seats, err := node.currentSeats(ctx)
	if err != nil {
		return false, err
	}
	if err := node.scrub(); err != nil { // before it votes with the copy that it was sent
		return false, err
	}
	if err := m.noteCaughtUp(); err != nil {
		return false, err
	}
	step, err := nextChange(seats, node.id.ID, len(node.id.Epoch.Roster))
	if err == nil && step == (change{}) {
		err = node.liftAlarms(ctx)
	}
	if err != nil || step == (change{}) {
		return err == nil, err
	}
	for _, seat := range seats {
		if seat.ID == node.server.Lead() {
			return false, m.caller.call(ctx, seat.Address, promotePath, changeTimeout, node.id.ID, nil)
		}
	}
	return false, errors.New("the leader has changed")
}

// noteCaughtUp drops the log that a learner has kept from before it joined. It must precede its first vote.
func (m *Member) noteCaughtUp() error {
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	if r := m.disk.record; r.Before != nil {
		return m.disk.adopt(r.identity, r.Claimed)
	}
	return nil
}

// watch returns when ctx ends or the identity is lost.
func (m *Member) watch(ctx context.Context, node *raftNode) error {
	began := time.Now()
	var hopeless int
	var stuck time.Duration // counted in checks, so that being frozen adds nothing
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-node.server.StoppingNotify():
			return identityLost("the others have removed it")
		case <-time.After(watchInterval):
		}
		if damage := node.damage.Load(); damage != nil {
			m.cfg.Log.Error("ledger: this disk is damaged", "error", *damage)
			return identityLost("its database is damaged")
		}
		// A learner never campaigns, and so never notices that its leader has gone.
		if node.hasLeader() && m.Status().Serving {
			hopeless, stuck = 0, 0
			continue
		}
		s := m.survey(ctx)
		why := s.whyHopeless(node.id.ID, node.seats(), time.Since(began) < stalemate)
		if why == "" && s.couldBootstrapWithout(node.seats(), len(m.cfg.Peers)) && m.storeStandsIn(ctx, s) {
			why = "those that answer can form a quorum only by convening"
		}
		hopeless++
		if why == "" {
			hopeless = 0
		}
		stuck += watchInterval
		if len(s) < len(m.cfg.Peers) || len(s.leaders()) > 0 {
			stuck = 0
		}
		switch {
		case hopeless >= hopelessChecks, why != "" && s.waiting() >= majority(len(m.cfg.Peers)):
			return identityLost(why)
		case stuck >= stalemate:
			return identityLost("all members are here, but elect no leader")
		}
	}
}

// lead runs a change of membership, on a view of it that a quorum has just confirmed.
func (m *Member) lead(ctx context.Context, f func(context.Context, *raftNode, []Seat) error) error {
	m.changeMu.Lock()
	defer m.changeMu.Unlock()
	node := m.running()
	if node == nil || !node.leads() {
		return errors.New("not the leader")
	}
	ctx, cancel := node.underThisLeader(ctx)
	defer cancel()
	seats, err := node.currentSeats(ctx)
	if err != nil {
		return fmt.Errorf("no quorum: %w", err)
	}
	return f(ctx, node, seats)
}

func (m *Member) running() *raftNode {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.raft
}

type admitRequest struct {
	Name, Address, Replaces string
}

// admit gives a coordinator a new identity, as a learner. It touches no voter.
func (m *Member) admit(ctx context.Context, r admitRequest) (id identity, err error) {
	// The newcomer will drop its own disk for a copy of this one.
	if node := m.running(); node != nil && node.scrub() != nil {
		return id, errors.New("its database is damaged")
	}
	err = m.lead(ctx, func(ctx context.Context, node *raftNode, seats []Seat) error {
		roster := node.id.Epoch.Roster
		if !slices.Contains(roster, r.Name) {
			return fmt.Errorf("the coordinators are %v; to add one, restart them all with the new --peers", roster)
		}
		seats = slices.DeleteFunc(seats, func(seat Seat) bool { return seat.Name != r.Name })
		for _, seat := range seats {
			if seat.Address != r.Address && seat.Address != r.Replaces {
				return fmt.Errorf("%s is at %s; to take its place, start with --replaces %[2]s", r.Name, seat.Address)
			}
		}
		id = identity{node.id.Epoch, newID(roster, r.Name)}
		// Learners from earlier tries go first, or failed tries would pile them up.
		for _, seat := range seats {
			if seat.Learner {
				if _, err := node.server.RemoveMember(ctx, seat.ID); err != nil {
					return err
				}
			}
		}
		learner, err := Seat{ID: id.ID, Name: r.Name, Address: r.Address, Since: node.server.AppliedIndex(), Learner: true}.member()
		if err == nil {
			_, err = node.server.AddMember(ctx, learner)
		}
		return err
	})
	return id, err
}

// promote puts a member that has caught up in its predecessor's place.
func (m *Member) promote(ctx context.Context, id uint64) error {
	return m.lead(ctx, func(ctx context.Context, node *raftNode, seats []Seat) error {
		for ; ; seats = node.seats() {
			step, err := nextChange(seats, id, len(node.id.Epoch.Roster))
			switch {
			case step.promote != 0:
				_, err = node.server.PromoteMember(ctx, step.promote)
			case step.remove != 0:
				_, err = node.server.RemoveMember(ctx, step.remove)
			default:
				return err
			}
			if err != nil {
				return err
			}
			m.cfg.Log.Debug("ledger: changed the voters", "promoted", step.promote, "removed", step.remove)
		}
	})
}
