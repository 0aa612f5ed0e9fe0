package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Term is one coordinator's time as leader.
type Term struct {
	// Epoch is larger for each new term, and fences its transactions.
	Epoch  int64
	number int64 // one more than the last term's
	// follows is set if this coordinator saw an earlier leader at work. If not, the ledger may have been put back.
	follows bool
	ledger  *Ledger
}

// Lead begins a term, and ends whichever was before it. Workers are told to
// find the leader at address. Afterwards the mirror includes the epoch.
func (l *Ledger) Lead(ctx context.Context, address string) (*Term, error) {
	var version int64
	err := l.update(ctx, l.control, func(t *tx) error {
		t.depend(keyLeader)
		t.put(keyLeader, &wire.LeaderRecord{Address: address})
		version = t.stamps[keyLeader].version + 1
		return nil
	})
	if err != nil {
		return nil, err
	}
	var written stamp
	var follows bool
	l.mirror.view(func(s *state) { written, follows = s.stamps[keyLeader], s.stamps[keyPulse].revision > s.loaded })
	if written.version != version {
		return nil, ErrDeposed
	}
	return &Term{Epoch: written.revision, number: version, follows: follows, ledger: l}, nil
}

// Leader returns the latest leader that this coordinator knows of, if any.
func (l *Ledger) Leader() (address string, epoch int64) {
	l.mirror.view(func(s *state) { address, epoch = s.leader.GetAddress(), s.stamps[keyLeader].revision })
	return address, epoch
}

// update is Ledger.update, fenced by the epoch.
func (term *Term) update(ctx context.Context, lane *lane, decide func(*tx)) error {
	return term.ledger.update(ctx, lane, func(t *tx) error {
		if t.stamps[keyLeader].revision != term.Epoch {
			return ErrDeposed
		}
		if decide(t); len(t.txn.Then) > 0 {
			t.depend(keyLeader)
		}
		return nil
	})
}

// Run does the leader's work on the ledger until ctx ends, or until it fails with
// ErrDeposed. It rides out the loss of the quorum.
func (term *Term) Run(ctx context.Context) error {
	duties, ctx := errgroup.WithContext(ctx)
	duties.Go(func() error { return term.reap(ctx) })
	duties.Go(func() error { return term.forgetEnded(ctx) })
	duties.Go(func() error {
		return term.attend(ctx, func(s *state) broadcast { return s.straysChanged }, term.adoptStrays)
	})
	duties.Go(func() error {
		return term.attend(ctx, func(s *state) broadcast { return s.roomChanged }, term.promote)
	})
	return duties.Wait()
}

// attend does a duty now, whenever its broadcast fires, and again if it fails.
func (term *Term) attend(ctx context.Context, cause func(*state) broadcast, duty func(context.Context) error) error {
	for ctx.Err() == nil {
		var changed broadcast
		term.ledger.mirror.view(func(s *state) { changed = cause(s) })
		switch err := duty(ctx); {
		case errors.Is(err, ErrDeposed):
			return err
		case err != nil:
			wait.Sleep(ctx, 5*retryPause)
		default:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// promote starts a batch of queued crawls. If it starts any and more are queued,
// that fires its own broadcast.
func (term *Term) promote(ctx context.Context) error {
	return term.update(ctx, term.ledger.control, func(t *tx) { newAdmission(t).promote() })
}

// adoptStrays gives running crawls without a fit holder a new one, small crawls
// first, and takes the other strays from their holders.
func (term *Term) adoptStrays(ctx context.Context) error {
	var strays []crawlState
	term.ledger.mirror.view(func(s *state) {
		for id := range s.strays {
			strays = append(strays, *s.crawls[id])
		}
	})
	slices.SortFunc(strays, func(a, b crawlState) int { return cmp.Compare(pendingURLs(a.head), pendingURLs(b.head)) })
	for part := range slices.Chunk(strays, headsPerTxn) {
		err := term.update(ctx, term.ledger.control, func(t *tx) {
			for _, c := range part {
				if t.strays[c.id] {
					t.adopt(t.crawl(c.id))
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tx) adopt(c *crawlState) {
	var next *leaseState
	if c.state() == crawl.Running && t.slots > 0 {
		next = t.placeAnywhere(c.head)
	}
	if next != nil || c.head.Holder != "" {
		head := copyHead(c.head)
		head.Losses = cmp.Or(c.verdict, head.Losses)
		if handOver(head, next); next != nil {
			startClock(head, t.now)
		}
		t.put(keyHead+c.id, head)
	}
}

// Bar sets whether a lease is barred from holding partitions. Those that it holds
// become strays.
func (term *Term) Bar(ctx context.Context, lease string, barred bool) error {
	return term.update(ctx, term.ledger.control, func(t *tx) {
		if l := t.lease(lease); l != nil && l.Barred != barred {
			t.put(keyLease+lease, &wire.LeaseRecord{Lease: l.Lease, Serial: l.Serial, Barred: barred, Dismissed: l.Dismissed})
		}
	})
}

// Dismiss stops a lease from being renewed, so that it expires like any other.
// Ending it at once would free hosts at which its worker may have requests open.
func (term *Term) Dismiss(ctx context.Context, lease string) error {
	return term.update(ctx, term.ledger.control, func(t *tx) {
		if l := t.lease(lease); l != nil && !l.Dismissed {
			t.put(keyLease+lease, &wire.LeaseRecord{Lease: l.Lease, Serial: l.Serial, Barred: l.Barred, Dismissed: true})
		}
	})
}
