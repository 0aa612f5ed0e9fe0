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
	// Key, unless it is empty, is noted by the call's first transaction outside Prepare. Whatever has the same key then changes nothing.
	Key string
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
	group    uint64 // the raft group that it belongs to, from Begin or else from its first decision
	restsOn  int64  // a revision that has its change; zero if it has neither made nor found one, and unsettled during a transaction
	repeated bool   // another call has used its Key
	owner    string // see OnCrawlOf
	prepares int    // see Prepare
}

// unsettled is the revision of a change that is on its way, or whose outcome is not known.
const unsettled = math.MaxInt64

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

// Begin ties a call to the present raft group, since what it reads from now on holds only there.
// It then looks up the call's key, and fails as the first try did if that was refused.
// A call may begin again after ErrBootstrapped, if it then relies on nothing that it has read or written.
func (l *Ledger) Begin(ctx context.Context, c *Call) error {
	if !l.mirror.IsAttached() {
		if err := l.Sync(ctx, Latest); err != nil {
			return err
		}
	}
	latest, _ := View2(l, (*rules.Backup).LastChange)
	first := l.recall(c, c.request)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.group, c.repeated = latest.Group, first != ""
	return refusalOf(first)
}

// recall returns the id of what an earlier try has made under a key, or "", as this coordinator has it now.
// The call then rests on that change alone. Each lookup of a key outside a transaction comes here.
func (l *Ledger) recall(c *Call, digest string) string {
	made, revision := Ask2(l, (*rules.Requests).Earlier, digest)
	if made != "" {
		c.restOn(revision)
	}
	return made
}

func (c *Call) restOn(revision int64) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.restsOn = revision
	}
}

// IsRepeat reports whether another call has used this one's Key. Its transactions then change nothing, and it needs only an answer.
func (c *Call) IsRepeat() bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.repeated
}

// InSteps is for a change of several transactions, of which the last notes a key. However many tries it takes, they leave one row in the audit trail.
func (c *Call) InSteps(key string) {
	if c != nil && c.deed != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.deed.Steps = requestDigest("steps/"+c.asked.Tenant, key)
	}
}

// Prepare says that until done is called, the call's transactions are not its change: they make ready for that, as by storing its seeds,
// or finish it. They neither note its key nor leave a row in the audit trail. The change may yet be refused, or a repeat of the call may make it.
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

// Require checks a term now, and again in each later transaction of a call. A repeat has met its terms already.
func (l *Ledger) Require(ctx context.Context, consistency Consistency, c *Call, term func(*rules.State, *rules.Tx) error) error {
	if c.IsRepeat() {
		return nil
	} else if c != nil {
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
	if c.terms = nil; conflict {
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
	c.restOn(max(Ask(l, (*rules.Backup).LastChangeOf, id).Revision, 1)) // A crawl leaves the ledger only once the store has its end.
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
	if c.group = cmp.Or(c.group, last.Group); c.group != last.Group { // Its earlier steps may have been lost.
		return ErrBootstrapped
	}
	first := s.Requests.MadeBy(c.request)
	if first == "" {
		for _, term := range c.terms {
			if err := term(s, t); err != nil {
				return err
			}
		}
	}
	owner := cmp.Or(c.owner, c.asked.Tenant)
	change := func(deed *rules.Deed) error {
		return s.AsUsersChange(t, owner, func() error { return s.Audited(t, deed, owner, decide) })
	}
	found := t.Repeats(func() {
		if c.prepares > 0 && refusalOf(first) == nil {
			err = change(nil)
		} else {
			c.repeated, err = s.Requests.Once(t, c.request, c.asked.Tenant, c.id, func() error { return change(c.deed) })
		}
	})
	c.restsOn = cmp.Or(found, unsettled)
	return cmp.Or(refusalOf(first), err)
}

// settle follows a call's transaction that has been decided. This coordinator knows its revision by then.
func (l *Ledger) settle(c *Call) {
	if c == nil {
		return
	}
	latest, _ := View2(l, (*rules.Backup).LastChange)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.restsOn == unsettled {
		c.restsOn = max(latest.Revision, 1)
	}
}

// basis returns the change that the store must have for a call to be confirmed. That is all that this coordinator knows,
// unless the call has made or found a change of its own. It fails if the coordinators have bootstrapped during the call.
func (l *Ledger) basis(c *Call) (rules.Mark, error) {
	change, _ := View2(l, (*rules.Backup).LastChange)
	if c == nil {
		return change, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.group != 0 && c.group != change.Group {
		return change, ErrBootstrapped
	}
	change.Revision = min(change.Revision, cmp.Or(c.restsOn, unsettled))
	return change, nil
}

// CheckSameGroup fails if the coordinators have bootstrapped during a call.
func (l *Ledger) CheckSameGroup(call *Call) error {
	_, err := l.basis(call)
	return err
}

// Confirm returns nil once the store has a call's change, or for OwnWork all that this coordinator knows. A repeated call
// waits only for what its first try has changed, or a store that is always some seconds behind would never confirm it.
// Whatever else its answer shows needs a PendingRead.
func (l *Ledger) Confirm(ctx context.Context, call *Call) error {
	change, err := l.basis(call)
	if err != nil {
		return err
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
