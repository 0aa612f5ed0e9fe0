package ledger

// This file is the one way by which a user's change gets into the ledger, and its answer out. Each change
// takes a Call, which says who asks, and each transaction checks that. So no kind of change can leave a check out.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// confirmTimeout is the longest that an answer waits for the store. It waits less if the backup has already been without
// progress for some of that time. Later in an outage it waits only lastChance, in which a store that has just come back is tried.
const confirmTimeout, lastChance = 4 * time.Second, 400 * time.Millisecond

// Errors of calls.
var (
	ErrCallerEnded = rules.ErrCallerEnded
	// ErrUnconfirmed is the ErrUnavailable of Confirm.
	ErrUnconfirmed = fmt.Errorf("%w: the change has been made, but the store lacks it, so it could still be lost", ErrUnavailable)
	// ErrBootstrapped is that of a call during which the coordinators have bootstrapped.
	ErrBootstrapped = fmt.Errorf("%w: the coordinators have convened since the change was made, and may have lost it", ErrUnavailable)

	errReadOnly  = errors.New("a call that may only read has tried to change the ledger")
	errAbandoned = fmt.Errorf("%w: nobody waits for the change any more", ErrUnavailable)
)

// A Request says who asks for a change. The zero one is the operator's, without a key.
type Request struct {
	Tenant string
	Token  *wire.TokenRecord // nil for the operator's own
	// Key, unless it is empty, is noted by the call's first transaction. Whatever has the same key then changes nothing.
	Key string
	// OnlyIfRefused is for a change that notes a key of its own. Key is then noted only by NoteRefusal.
	OnlyIfRefused bool
	// HungUp, unless it is nil, reports whether the client has gone. It may have made a newer change since.
	HungUp func() bool
	// Deed, unless it is nil, becomes a row of the audit trail with the call's change. See rules.NewDeed.
	Deed *wire.AuditRow

	readsOnly bool // see ReadOnly
}

// A Call is a Request under way. It may take several transactions, and remembers what Confirm must wait for.
// Each of them stands only while the token is valid, the client waits, and all that Require has added holds.
type Call struct {
	asked       Request
	request, id string
	deed        *rules.Deed // nil if it leaves no row

	mu       sync.Mutex
	terms    []func(*rules.State, *rules.Tx) error
	group    uint64 // the raft group in which it was last decided, or zero
	restsOn  int64  // the revision that has all its changes, if it has only repeated earlier ones
	repeated bool   // another call has used its Key
	owner    string // see OnCrawlOf
	prepares int    // see Prepare
}

// OwnWork takes the place of a Call for what the cluster changes by itself. It is nil.
var OwnWork *Call

// NewCall begins a call.
func NewCall(r Request) *Call {
	return &Call{asked: r, request: requestDigest("call/"+r.Tenant, r.Key), id: newID(), deed: rules.NewDeed(r.Deed)}
}

// Tidying returns a call for tidying up after another, which must work whatever has become of that one's caller.
func Tidying() *Call { return NewCall(Request{}) }

// ReadOnly returns a call with which every change fails. A caller that has not passed the mutation guard holds such a call,
// because a nil Call is OwnWork, which no token or key is checked for.
func ReadOnly() *Call { return &Call{asked: Request{readsOnly: true}} }

// WithoutKey returns a call for a step before the transaction that is to note this call's key.
func (c *Call) WithoutKey() *Call {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	step := NewCall(Request{Tenant: c.asked.Tenant, Token: c.asked.Token, HungUp: c.asked.HungUp, readsOnly: c.asked.readsOnly})
	step.deed, step.prepares = c.deed, c.prepares
	return step
}

// Prepare says that until done is called, the call's transactions are not its change: they make ready for that, as by storing its seeds,
// or finish it. They leave no row in the audit trail. The change may yet be refused, or a repeat of the call may make it.
func (c *Call) Prepare() (done func()) {
	add := func(n int) {
		if c != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.prepares += n
		}
	}
	add(+1)
	return func() { add(-1) }
}

// GoOnUnattended lets a call go on although its client has gone. It is for the last step of an upload, which undoes nothing.
func (c *Call) GoOnUnattended() {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.asked.HungUp = nil
	}
}

// OnCrawlOf says whose crawl the call changes, which for the operator is not the caller's own.
func (c *Call) OnCrawlOf(tenant string) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.owner = tenant
	}
}

// Require checks a term now, and again in each later transaction of a call.
func (l *Ledger) Require(ctx context.Context, consistency Consistency, c *Call, term func(*rules.State, *rules.Tx) error) error {
	if c != nil {
		c.mu.Lock()
		c.terms = append(c.terms, term)
		c.mu.Unlock()
	}
	_, err := Read(ctx, l, consistency, func(s *rules.State) (any, error) { return s.Decide(rules.Env{Now: time.Now()}, term) })
	return err
}

// These end the id under which a refused call notes its key.
const notFound, inConflict = "-", "!"

// refusalOf returns how the call that has noted its key under an id was refused, or nil.
func refusalOf(id string) error {
	switch {
	case strings.HasSuffix(id, notFound):
		return fmt.Errorf("%w when this Idempotency-Key was first used", ErrNotFound)
	case strings.HasSuffix(id, inConflict):
		return fmt.Errorf("%w: an earlier call with this Idempotency-Key was refused; use a new key to try again", ErrConflict)
	}
	return nil
}

// NoteRefusal uses up the key of a call that has met a conflict or found nothing to change, since a late copy of it
// might succeed. It reports whether an earlier try with that key has made the change.
func (l *Ledger) NoteRefusal(ctx context.Context, c *Call, conflict bool) (changed bool, _ error) {
	c.mu.Lock()
	if c.asked.OnlyIfRefused, c.terms, c.restsOn = false, nil, 0; conflict {
		c.id += inConflict
	} else {
		c.id += notFound
	}
	c.mu.Unlock()
	if err := l.Update(ctx, c, func(*rules.State, *rules.Tx) error { return nil }); err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrConflict) {
		return false, err
	}
	first := Ask(l, (*rules.Requests).MadeBy, c.request)
	return first != "" && refusalOf(first) == nil, nil
}

// RestOnCrawl says that a call has found its change made to a crawl, so that Confirm waits for nothing newer.
func (l *Ledger) RestOnCrawl(c *Call, id string) {
	if c != nil {
		changed := Ask(l, (*rules.Backup).LastChangeOf, id)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.group, c.restsOn = cmp.Or(c.group, changed.Group), changed.Revision
	}
}

// decideFor makes a decision on the terms of a call, unless that is OwnWork.
func decideFor(ctx context.Context, c *Call, s *rules.State, t *rules.Tx, decide func() error) (err error) {
	if c == nil {
		return decide()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked.readsOnly {
		return errReadOnly
	}
	// A coordinator that has been frozen may get here before anything has cancelled ctx.
	if deadline, ok := ctx.Deadline(); ok && time.Now().After(deadline) || c.asked.HungUp != nil && c.asked.HungUp() {
		return errAbandoned
	}
	if err := s.Accounts.CheckCaller(t, c.asked.Tenant, c.asked.Token); err != nil {
		return err
	}
	last, _ := s.Backup.LastChange()
	c.group = last.Group
	for _, term := range c.terms {
		if err := term(s, t); err != nil {
			return err
		}
	}
	id := c.id
	if c.asked.OnlyIfRefused {
		id = ""
	}
	owner, deed := cmp.Or(c.owner, c.asked.Tenant), c.deed
	if c.prepares > 0 {
		deed = nil
	}
	revision := t.Repeats(func() {
		c.repeated, err = s.Requests.Once(t, c.request, c.asked.Tenant, id, func() error {
			return s.AsUsersChange(t, owner, func() error { return s.Audited(t, deed, owner, decide) })
		})
	})
	if revision == 0 {
		revision = math.MaxInt64
	}
	c.restsOn = max(c.restsOn, revision)
	return cmp.Or(refusalOf(s.Requests.MadeBy(c.request)), err)
}

// outcome is what the call's transactions have found so far. It takes nil.
func (c *Call) outcome() (decided rules.Mark, repeated bool) {
	if c == nil {
		return rules.Mark{}, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return rules.Mark{Group: c.group, Revision: c.restsOn}, c.repeated
}

// CheckSameGroup fails if the coordinators have bootstrapped since a call was decided.
func (l *Ledger) CheckSameGroup(call *Call) error {
	latest, _ := View2(l, (*rules.Backup).LastChange)
	if decided, _ := call.outcome(); decided.Group != 0 && decided.Group != latest.Group {
		return ErrBootstrapped
	}
	return nil
}

// Confirm returns nil once the store has all that this coordinator knows. A repeated call waits only for
// what its first try has changed, or a store that is always some seconds behind would never confirm it.
func (l *Ledger) Confirm(ctx context.Context, call *Call) error {
	change, _ := View2(l, (*rules.Backup).LastChange)
	if err := l.CheckSameGroup(call); err != nil {
		return err
	}
	if decided, _ := call.outcome(); decided.Revision != 0 {
		change.Revision = min(change.Revision, decided.Revision)
	}
	return l.awaitConfirmed(ctx, change, time.Now())
}

// awaitConfirmed waits until confirmTimeout after began at most, even for a store that is merely slow.
func (l *Ledger) awaitConfirmed(ctx context.Context, change rules.Mark, began time.Time) error {
	w := l.backup.Load()
	if w == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(confirmTimeout-time.Since(began), lastChance))
	defer cancel()
	_, since := View2(l, (*rules.Backup).LastChange)
	for !l.backedUpBy(ctx, change, time.Now().Add(max(lastChance, confirmTimeout-time.Since(since)))) {
		latest, progressed := View2(l, (*rules.Backup).LastChange)
		if latest.Group != change.Group {
			return ErrBootstrapped
		} else if err := (*w).CheckInCharge(); err != nil {
			return err
		} else if ctx.Err() != nil || !progressed.After(since) {
			return ErrUnconfirmed
		}
		since = progressed
	}
	return nil
}
