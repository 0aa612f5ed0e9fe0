package member

// This file is a member without an identity: it joins or bootstraps.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	pollInterval  = 50 * time.Millisecond
	retryInterval = 500 * time.Millisecond // after a step that failed
)

// errSessionOver refuses a step of a bootstrap that events have overtaken.
var errSessionOver = errors.New("this member is no longer waiting as it was")

// await returns when the disk holds a new identity that has not run yet.
func (m *Member) await(ctx context.Context) (identity, error) {
	var own *history // read only if there is no leader, since it takes a while
	var logged string
	loggedAt := time.Now().Add(time.Second - wait.RemindEvery) // most waits are over before they are worth a line
	m.noteQuorum(nil)                                          // What it saw in its last wait was of an earlier group.
	m.update(func(*Status) { m.waitBegan = time.Now() })
	var short stopgap
	for {
		if id, ok := m.adopted(); ok {
			return id, nil
		}
		var err error
		pause := pollInterval
		s := m.survey(ctx)
		m.noteQuorum(s)
		switch {
		case len(s.leaders()) > 0:
			short.since = time.Time{}
			m.update(func(s *Status) { s.Willing = false })
			err = m.join(ctx, s)
			if err != nil {
				pause = retryInterval / 2
			}
		case own == nil:
			own, err = m.beginSession()
			pause = retryInterval
		default:
			var tried bool
			if tried, err = m.tryMajority(ctx, s, *own, &short); tried {
				pause = retryInterval / 2
			} else {
				pause, err = m.tryBootstrap(ctx, s, *own)
			}
		}
		if err == nil {
			continue
		}
		m.update(func(s *Status) { s.Waiting = err.Error() })
		if since := time.Since(loggedAt); since > wait.RemindEvery || logged != "" && logged != err.Error() && since > time.Second {
			logged, loggedAt = err.Error(), time.Now()
			m.cfg.Log.Warn("ledger: waiting", "because", logged)
		}
		if !wait.Sleep(ctx, pause) {
			return identity{}, context.Cause(ctx)
		}
	}
}

func (m *Member) noteQuorum(s survey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	quorum, promised := majority(len(m.cfg.Peers)), m.status.Offered != 0 || m.status.ID != 0
	switch {
	case s.waiting() >= quorum:
		m.bootstrapping.QuorumEnded = cmp.Or(m.bootstrapping.QuorumEnded, time.Now())
	case promised && len(s) >= quorum && len(s.leaders()) == 0: // The others are beginning the new epoch.
	default:
		m.bootstrapping.QuorumEnded = time.Time{}
	}
}

// tryBootstrap begins an epoch if all are here and it falls to this member. After an
// error it says how long to wait before the next try.
func (m *Member) tryBootstrap(ctx context.Context, s survey, own history) (time.Duration, error) {
	bootstrapper, err := s.bootstrapper(sortedNames(m.cfg.Peers))
	if errors.Is(err, errMajorityLost) {
		if m.checkBackedUp(ctx) != nil {
			return retryInterval, err
		}
		err = nil
	}
	if err != nil {
		return pollInterval, err
	}
	cluster := bootstrapper.Cluster
	if bootstrapper.Disk.Epoch == 0 {
		cluster, err = m.clusterForEmptyDisks(ctx, s)
		if errors.Is(err, errNeedsRestore) {
			m.update(func(s *Status) { s.Waiting = err.Error() })
			m.awaitInstruction(ctx)
			return 0, err
		} else if err != nil {
			return retryInterval, err
		}
	}
	if bootstrapper.Name != m.cfg.Name {
		return pollInterval, fmt.Errorf("%s has the freshest log, and is to send it", bootstrapper.Name)
	}
	return retryInterval / 2, m.bootstrap(ctx, s, own, cluster)
}

// awaitInstruction returns when the operator wants a restore, or it is time to ask the store again.
func (m *Member) awaitInstruction(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retryInterval)
	defer cancel()
	for wait.Sleep(ctx, pollInterval) && !m.survey(ctx).restoreWanted() {
	}
}

func (m *Member) adopted() (identity, bool) {
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	return m.disk.record.identity, m.Status().ID != 0
}

// beginSession reads this member's log and shows the others how fresh it is. After an error it may be tried again.
func (m *Member) beginSession() (*history, error) {
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	r := m.disk.record
	r.identity = r.lastVoter()
	var own history
	m.unchecked = ""
	status := DiskStatus{Lost: r.Promised == 0 || r.Before != nil && r.ID == 0}
	if r.ID != 0 {
		var err error
		own, err = readHistory(m.disk.dataDir(r.ID))
		if mayPass(err) {
			return nil, fmt.Errorf("this disk cannot be read just now: %w", err)
		}
		m.disk.keep = err != nil || own.unchecked
		if err == nil && own.unchecked {
			m.unchecked = own.database
		}
		if err != nil {
			m.cfg.Log.Error("ledger: this disk is unreadable, and counts as empty", "error", err, "will_be_kept_in", m.disk.path(keptDir))
			status.Lost = true
		} else {
			status.Epoch, status.Roster = r.Epoch.Number, r.Epoch.Roster
			status.Shared = r.Epoch.Shared
			status.Term, status.Index = own.last()
			status.Applied, status.Revision = own.Index, max(own.revision, 1) // as an empty ledger has
		}
	}
	m.update(func(s *Status) { s.Session, s.Disk = rand.Text(), status })
	return &own, nil
}

// adoptLocked ends the wait by switching the disk to a new identity.
func (m *Member) adoptLocked(id identity, claimed bool, adopt func(identity, bool) error) error {
	m.offered = nil
	if err := adopt(id, claimed); err != nil {
		// It is not known which log the disk now holds, so the session is void.
		m.update(func(s *Status) { s.Session = "" })
		m.stop(fmt.Errorf("ledger: switch to a new identity: %w", err))
		return err
	}
	m.cfg.Log.Debug("ledger: switched to a new identity", "epoch", id.Epoch.Number)
	m.publishRecord()
	m.update(func(s *Status) {
		s.ID, s.Waiting = id.ID, "catching up"
		s.Session, s.Disk, s.Offered, s.Waived, s.Restore, s.Willing = "", DiskStatus{}, 0, nil, false, false
		m.bootstrapping.Overridden, m.bootstrapping.Doubtful = id.Epoch.Overridden, id.Epoch.Doubtful
	})
	return nil
}

// join asks a leader for a learner's seat.
func (m *Member) join(ctx context.Context, s survey) error {
	leaders := s.leaders()
	leader := leaders[mathrand.IntN(len(leaders))]
	if self := s[m.cfg.Name]; self.Claimed && self.Cluster != leader.Cluster {
		return fmt.Errorf("%s belongs to another cluster than %s does; empty it to join", m.cfg.Dir, leader.Name)
	}
	if err := m.disk.checkRoom(); err != nil { // or each try would change the membership
		return err
	}
	var id identity
	request := admitRequest{Name: m.cfg.Name, Address: m.cfg.Advertise, Replaces: m.cfg.Replaces}
	if err := m.caller.call(ctx, m.cfg.Peers[leader.Name], admitPath, changeTimeout, request, &id); err != nil {
		return fmt.Errorf("%s leads, but has not admitted this member: %w", leader.Name, err)
	}
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	if m.Status().ID != 0 {
		return nil // an epoch began meanwhile
	}
	// etcd's own way of joining asks every member for its version, and so waits
	// for the dead ones. Started on an empty log, it just listens for the leader.
	if err := (history{}).write(m.disk.dataDir(id.ID), id, nil); err != nil {
		os.RemoveAll(m.disk.dataDir(id.ID))
		return err
	}
	m.cfg.Log.Info("ledger: joining as a learner", "leader", leader.Name, "epoch", id.Epoch.Number)
	return m.adoptLocked(id, leader.Claimed, m.disk.tryOut)
}

// offer is the first step of bootstrapping. The database follows it on the wire.
type offer struct {
	Session  string
	Identity identity
	History  history
	From     uint64 // the epoch of that log
}

// beginRequest is the second step.
type beginRequest struct {
	ID      uint64
	Claimed bool
}

// offerTimeout allows for a slow disk or network: 2 MB a second.
func offerTimeout(size int64) time.Duration {
	return 10*time.Second + time.Duration(size/2e6)*time.Second
}

// bootstrap begins a new epoch, on all the surveyed members, from this one's log. The absent ones get
// seats that nobody ever takes, so that a quorum is still a majority of all, unless the operator has given them up.
func (m *Member) bootstrap(ctx context.Context, s survey, own history, cluster string) error {
	self := s[m.cfg.Name]
	absent := s.absent(self.Roster, s.waived())
	next := epoch{
		Cluster: cluster, Number: s.nextEpoch(self.Disk.Epoch == 0 && (s.restoreWanted() || s.claimedCluster() != ""), time.Now()), Group: mathrand.Uint64(), Roster: self.Roster,
		Shared: true, Overridden: len(s)+len(absent) < len(self.Roster),
	}
	// etcd drops the first entry of a long log without a database before it tells raft that it has applied any, and a campaign in between makes raft panic.
	if own.Index > 0 || len(own.Entries) == 0 {
		next.Bootstrapper = self.Name
	}
	var seats, vacant []Seat
	for _, name := range sortedNames(s) {
		if s.hidesValues(s[name]) {
			m.cfg.Log.Error("ledger: a member's database lacks values, and counts as empty", "member", name)
		}
		next.Doubtful = next.Doubtful || len(absent) > 0 && (s[name].Disk.Lost || s.hidesValues(s[name]))
		seats = append(seats, Seat{ID: newID(next.Roster, name), Name: name, Address: s[name].Address})
	}
	for _, name := range absent {
		vacant = append(vacant, Seat{ID: newID(next.Roster, name), Name: name, Address: m.cfg.Peers[name]})
	}
	seed, err := own.reseat(slices.Concat(seats, vacant))
	if err != nil {
		return err
	}
	dissents := make([][]string, len(seats))
	if err := m.each(ctx, seats, func(ctx context.Context, seat Seat) (err error) {
		o := offer{Session: s[seat.Name].Session, Identity: identity{next, seat.ID}, History: seed, From: self.Disk.Epoch}
		dissents[slices.Index(seats, seat)], err = m.sendOffer(ctx, seat.Name, o)
		return err
	}); err != nil {
		return fmt.Errorf("offer epoch %d: %w", next.Number, err)
	}
	if outvoted(dissents, len(next.Roster)) {
		m.cfg.Log.Error("ledger: this disk differs from most others, and counts as empty", "will_be_kept_in", m.disk.path(keptDir))
		m.update(func(s *Status) { s.Disk = DiskStatus{Lost: true} })
		return errors.New("this disk is damaged")
	}
	m.cfg.Log.Info("ledger: beginning an epoch from this member's log", "epoch", next.Number,
		"members", sortedNames(s), "last_index", self.Disk.Index)
	return m.each(ctx, seats, func(ctx context.Context, seat Seat) error {
		request := beginRequest{seat.ID, self.Claimed && self.Disk.Epoch > 0}
		if seat.Name == m.cfg.Name {
			return m.begin(request)
		}
		return m.caller.call(ctx, m.cfg.Peers[seat.Name], beginPath, changeTimeout, request, nil)
	})
}

// each calls f for all seats at once.
func (m *Member) each(ctx context.Context, seats []Seat, f func(context.Context, Seat) error) error {
	var group errgroup.Group
	for _, seat := range seats {
		group.Go(func() error {
			if err := m.whileAnswering(ctx, seat.Name, func(ctx context.Context) error { return f(ctx, seat) }); err != nil {
				return fmt.Errorf("%s: %w", seat.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// newID returns a raft identity that was never used. etcd tells members'
// requests apart by its low 16 bits, so those differ between coordinators.
func newID(roster []string, name string) uint64 {
	return mathrand.Uint64()<<8 | uint64(slices.Index(roster, name)+1)
}

// sendOffer returns where the member's own database differs: see dissent.
func (m *Member) sendOffer(ctx context.Context, name string, o offer) (differences []string, err error) {
	var database io.Reader = strings.NewReader("")
	if o.History.Size > 0 {
		file, err := os.Open(o.History.database)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		database = file
	}
	if name == m.cfg.Name {
		return nil, m.promise(o, database)
	}
	err = m.caller.stream(ctx, m.cfg.Peers[name], offerPath, offerTimeout(o.History.Size), o, database, &differences)
	return differences, err
}

// compare follows a promise. It compares the offered database with this member's own, if that has values without checksums.
func (m *Member) compare(o offer) []string {
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	if m.unchecked == "" || o.History.Size == 0 || o.From != m.disk.record.lastVoter().Epoch.Number || m.offered == nil || m.offered.ID != o.Identity.ID {
		return nil
	}
	differences, err := dissent(m.unchecked, datadir.ToBackendFileName(m.disk.dataDir(o.Identity.ID)))
	if err != nil {
		m.cfg.Log.Warn("ledger: cannot compare the offered database with this one", "error", err)
	}
	return differences
}

// promise accepts an offer: it stores the offered log beside this member's own.
func (m *Member) promise(o offer, database io.Reader) error {
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	r := m.disk.record
	if o.Session == "" || o.Session != m.Status().Session || o.Identity.Epoch.Number <= r.Promised {
		return errSessionOver
	}
	m.offered = nil
	m.disk.spendReserve()
	r.Promised = o.Identity.Epoch.Number
	if err := m.disk.save(r); err != nil {
		return err
	}
	m.cfg.Log.Debug("ledger: promised", "epoch", r.Promised)
	m.publishRecord()
	m.disk.tidy()
	if err := o.History.write(m.disk.dataDir(o.Identity.ID), o.Identity, database); err != nil {
		os.RemoveAll(m.disk.dataDir(o.Identity.ID)) // or a disk that it has filled would have no room for the next promise
		return err
	}
	if err := checkCopy(m.disk.dataDir(o.Identity.ID), o.History); err != nil {
		return err
	}
	m.offered = &o.Identity
	m.update(func(s *Status) { s.Offered = o.Identity.ID })
	return nil
}

// begin switches to the log that was last offered, now that all have promised.
func (m *Member) begin(request beginRequest) error {
	m.diskMu.Lock()
	defer m.diskMu.Unlock()
	if m.offered == nil || m.offered.ID != request.ID || m.Status().Session == "" {
		return errSessionOver
	}
	return m.adoptLocked(*m.offered, request.Claimed, m.disk.adopt)
}
