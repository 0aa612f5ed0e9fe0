package ledger

// This file is a leader's term, and the loops that it runs.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// After a gap of maxPulseGap between pulses, silence proves nothing: the workers
	// could not write either, or this process was frozen.
	maxPulseGap = time.Second
	// forgetInterval is how often the marks of leases that ended long ago are deleted, and the others' ages noted.
	// Marks would never age if the coordinators restarted more often.
	forgetInterval = time.Second
	// quotaInterval is how often the leader looks for tenants that may store no more, or have too many events.
	quotaInterval = 250 * time.Millisecond
	// notesPerTxn bounds a transaction of the gate's notes. With the evidence for the greatest width, one has 170 KB.
	notesPerTxn = 32
)

// A Term is one coordinator's time as leader. Its writes fail with ErrDeposed once another has begun.
type Term struct {
	rules.Term
	ledger *Ledger

	eventsAside sync.Map // by webhook: how many the last call of Events passed over
}

// Lead begins a term, and ends whichever was before it. Workers are told to find the leader at address.
func (l *Ledger) Lead(ctx context.Context, address string) (*Term, error) {
	var number int64
	err := l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		number = s.Workers.Lead(t, address)
		return nil
	})
	if err != nil {
		return nil, err
	}
	term, err := view2(l, func(s *rules.State) (rules.Term, error) { return s.Workers.Term(number) })
	if err != nil {
		return nil, err
	}
	return &Term{Term: term, ledger: l}, nil
}

// Leader returns the latest leader that this coordinator knows of, if any.
func (l *Ledger) Leader() (address string, epoch int64) {
	return view2(l, func(s *rules.State) (string, int64) { return s.Workers.Leader() })
}

func (term *Term) updateIn(ctx context.Context, lane *kv.Lane, decide func(*rules.State, *rules.Tx)) error {
	return term.ledger.update(ctx, lane, func(s *rules.State, t *rules.Tx) error { return s.Within(t, term.Term, decide) })
}

func (term *Term) update(ctx context.Context, decide func(*rules.State, *rules.Tx)) error {
	return term.updateIn(ctx, term.ledger.control, decide)
}

// try is update for a decision that is made again later. See Ledger.try.
func (term *Term) try(ctx context.Context, tries int, decide func(*rules.State, *rules.Tx)) error {
	return term.ledger.try(ctx, term.ledger.control, tries, func(s *rules.State, t *rules.Tx) error { return s.Within(t, term.Term, decide) })
}

// updateSome has decide take the first few of some things, and then of the rest. One that is contended holds up no other.
func updateSome[T any](ctx context.Context, term *Term, all []T, decide func(*rules.State, *rules.Tx, []T) int) error {
	return togetherOrAlone(all, func(rest []T) (n int, err error) {
		err = term.try(ctx, triesTogether, func(s *rules.State, t *rules.Tx) { n = decide(s, t, rest) })
		return n, err
	}, func(one T) error {
		return term.try(ctx, triesAlone, func(s *rules.State, t *rules.Tx) { decide(s, t, []T{one}) })
	})
}

// updateEach decides on many things, at most perTxn of them in each transaction.
func updateEach[T any](ctx context.Context, term *Term, all []T, perTxn int, decide func(*rules.State, *rules.Tx, T)) (contended error) {
	for part := range slices.Chunk(all, perTxn) {
		err := updateSome(ctx, term, part, func(s *rules.State, t *rules.Tx, rest []T) int {
			return untilFull(t, rest, func(one T) { decide(s, t, one) })
		})
		if errors.Is(err, errContended) {
			contended = err
		} else if err != nil {
			return err
		}
	}
	return contended
}

// Run does the leader's work on the ledger until ctx ends, or until it fails with
// ErrDeposed. It carries on through a loss of the quorum.
func (term *Term) Run(ctx context.Context) error {
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error { return term.watchLeases(ctx) })
	loops.Go(func() error {
		return term.every(ctx, forgetInterval, func(s *rules.State, t *rules.Tx) { s.Workers.ForgetEndedLeases(t) })
	})
	loops.Go(func() error {
		return term.every(ctx, forgetInterval, func(s *rules.State, t *rules.Tx) { s.Backup.ForgetConfirmed(t) })
	})
	loops.Go(func() error {
		return term.every(ctx, quotaInterval, func(s *rules.State, t *rules.Tx) { s.Storage.PauseOverQuota(t) })
	})
	loops.Go(func() error {
		return term.every(ctx, quotaInterval, func(s *rules.State, t *rules.Tx) { s.Webhooks.DropEvents(t) })
	})
	loops.Go(func() error {
		return term.whenever(ctx, func(s *rules.State) <-chan struct{} { return s.Workers.OrphansChanged() }, term.adoptOrphans)
	})
	loops.Go(func() error {
		return term.whenever(ctx, func(s *rules.State) <-chan struct{} { return s.Queue.RoomChanged() }, term.startQueued)
	})
	loops.Go(func() error { return term.makeRuns(ctx) })
	return loops.Wait()
}

// whenever does some work now, each time that a channel of the state is closed, and again if it fails.
func (term *Term) whenever(ctx context.Context, cause func(*rules.State) <-chan struct{}, work func(context.Context) error) error {
	for ctx.Err() == nil {
		changed := view(term.ledger, cause)
		err := work(ctx)
		switch {
		case errors.Is(err, ErrDeposed):
			return err
		case err != nil:
			wait.Sleep(ctx, rules.PulseInterval)
		default:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// startQueued starts one batch of queued crawls. If more are queued, that change has it called again.
func (term *Term) startQueued(ctx context.Context) error {
	return updateSome(ctx, term, view(term.ledger, func(s *rules.State) []string { return s.Queue.Next() }), func(s *rules.State, t *rules.Tx, ids []string) int {
		s.Admit(t, func(a *rules.Admission) { a.StartThese(ids) })
		return len(ids)
	})
}

func (term *Term) adoptOrphans(ctx context.Context) error {
	orphans := view(term.ledger, func(s *rules.State) []rules.Orphan { return s.Workers.Orphans() })
	verdicts := map[*rules.Loss]map[string]*wire.Losses{}
	for _, orphan := range orphans {
		if orphan.Loss != nil && verdicts[orphan.Loss] == nil {
			verdicts[orphan.Loss] = rules.Judge(orphan.Loss)
		}
	}
	return updateEach(ctx, term, orphans, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, orphan rules.Orphan) {
		s.Workers.Adopt(t, orphan, verdicts[orphan.Loss])
	})
}

// watchLeases acts on silent leases. It counts silence only while its own pulse, a write in
// the lane of renewals, gets through. So an outage of the ledger costs no worker its lease.
func (term *Term) watchLeases(ctx context.Context) error {
	var lastPulse, writableSince time.Time
	for wait.Sleep(ctx, time.Until(lastPulse.Add(rules.PulseInterval))) {
		err := term.updateIn(ctx, term.ledger.renewals, func(s *rules.State, t *rules.Tx) { s.Workers.Pulse(t) })
		if err == nil {
			now := time.Now()
			if now.Sub(lastPulse) > maxPulseGap && !failpoint.On("outage-as-silence") {
				writableSince = now
			}
			lastPulse = now
			err = term.actOnSilence(ctx, writableSince, now)
		}
		if errors.Is(err, ErrDeposed) {
			return err
		}
		if err != nil {
			wait.Sleep(ctx, rules.PulseInterval)
		}
	}
	return ctx.Err()
}

// actOnSilence does not read the clock, so a freeze or an outage in its middle is not held against anyone.
func (term *Term) actOnSilence(ctx context.Context, from, to time.Time) error {
	var expired []string
	unbeating := term.ledger.unbeating(ctx, view(term.ledger, func(s *rules.State) []string { return s.Workers.Overdue(from, to) }))
	if err := term.update(ctx, func(s *rules.State, t *rules.Tx) { expired = s.Workers.ExpireLeases(t, from, to, unbeating) }); err != nil {
		return err
	}
	if len(expired) > 0 {
		term.ledger.expired.Add(int64(len(expired)))
		term.ledger.log.Warn("leases expired", "workers", expired)
	}
	return term.try(ctx, triesAlone, func(s *rules.State, t *rules.Tx) { s.Workers.RescueNewCrawls(t, from, to) })
}

// every makes a decision again and again. One that fails is simply made again later.
func (term *Term) every(ctx context.Context, pause time.Duration, decide func(*rules.State, *rules.Tx)) error {
	for wait.Sleep(ctx, pause) {
		if err := term.try(ctx, triesAlone, decide); errors.Is(err, ErrDeposed) {
			return err
		}
	}
	return ctx.Err()
}

// Bar sets whether a lease is barred from holding partitions. Those that it holds get new holders.
func (term *Term) Bar(ctx context.Context, lease string, barred bool) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Workers.Bar(t, lease, barred) })
}

// Dismiss stops a lease from being renewed, so that it expires like any other.
func (term *Term) Dismiss(ctx context.Context, lease string) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Workers.Dismiss(t, lease) })
}

// HasRenderers reports whether crawls should count on a renderer, even if none is live.
func (term *Term) HasRenderers() bool {
	return view(term.ledger, func(s *rules.State) bool { return s.Workers.HasRenderers() })
}

// SetHasRenderers sets that, for later terms too.
func (term *Term) SetHasRenderers(ctx context.Context, has bool) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Workers.SetHasRenderers(t, has) })
}

// Notes returns what the gates of earlier terms have saved, by name.
func (term *Term) Notes() map[string]*wire.HostNote {
	return view(term.ledger, func(s *rules.State) map[string]*wire.HostNote { return s.Hosts.Notes() })
}

// SaveNotes replaces some of the gate's notes, and deletes those that are nil.
func (term *Term) SaveNotes(ctx context.Context, notes map[string]*wire.HostNote) error {
	return updateEach(ctx, term, slices.Collect(maps.Keys(notes)), notesPerTxn, func(s *rules.State, t *rules.Tx, name string) { s.Hosts.SaveNote(t, name, notes[name]) })
}

// Inherited returns the gate's inventory as the term just before this one left it, if it left any.
func (term *Term) Inherited() (hosts []uint64, ok bool) {
	return view2(term.ledger, func(s *rules.State) ([]uint64, bool) { return s.Hosts.Inherited(term.Term) })
}

// SaveInventory adds a part to this term's inventory, in place of all others if it is fresh.
// After an error, repeat the call as it was.
func (term *Term) SaveInventory(ctx context.Context, serial int, hosts []uint64, fresh bool) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Hosts.SaveInventory(t, term.Term, serial, hosts, fresh) })
}
