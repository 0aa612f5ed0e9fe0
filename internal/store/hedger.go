package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// A request is slow once it has taken patienceFactor times what is usual, and at least leastPatience.
	leastPatience  = 200 * time.Millisecond
	patienceFactor = 3
	usualOver      = 16 // requests
	// detourLasts is for how long the reads of one object begin with the alias that has answered in its place.
	detourLasts = 10 * time.Second
)

// errOvertaken ends a request whose object has answered under a later name.
var errOvertaken = errors.New("the object has answered under another name")

// A hedger decides when a request is repeated under another name. Such a repeat is a hedge.
//
// Its invariant is that hedges which do not help are few. Each is paid from a budget, and is paid back if it is answered promptly,
// since the store is then not slow as a whole. A nil hedger allows none.
type hedger struct {
	detours *lru.Cache // by an object's own name

	mu     sync.Mutex
	usual  time.Duration
	prompt time.Time // when a request was last answered promptly
	budget budget
}

type detour struct {
	name  string
	until time.Time
}

// newHedger has the budget for one object, since the store has yet to answer anything.
func newHedger() *hedger {
	return &hedger{detours: lru.New(1 << 16), budget: budget{namesPerObject - 1, time.Now()}}
}

func (h *hedger) patience() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(leastPatience, patienceFactor*h.usual)
}

// hasAnswered reports whether the store has lately answered any request promptly.
func (h *hedger) hasAnswered() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.prompt) < servedWithin
}

func (h *hedger) spend() bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.budget.spend()
}

// noteAnswer takes in how long a request took, apart from the time for its bytes. A store may deny a name
// far faster than it reads one, so only an answer that settles its contest shows what is usual.
func (h *hedger) noteAnswer(took time.Duration, wasHedge, settles bool) {
	if h == nil {
		return
	}
	patience := h.patience()
	h.mu.Lock()
	defer h.mu.Unlock()
	if settles {
		h.usual += (min(max(took, 0), patience) - h.usual) / usualOver // The few that meet a bad disk must not count for much.
	}
	if took < patience {
		h.prompt = time.Now()
	}
	if took < patience && wasHedge {
		h.budget.earn(1)
	} else if took < patience {
		h.budget.earn(budgetPerCall)
	}
}

// noteNeedless takes in that a name has won although it had been slow enough for a hedge. The patience grows by half
// at once. If it grew only with what is usual, such hedges would first use up the budget that a bad disk needs.
func (h *hedger) noteNeedless(patience time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.usual = max(h.usual, patience*3/2/patienceFactor)
}

// order returns the names in the order in which they are to be tried.
func (h *hedger) order(c contest) []string {
	if h == nil || !c.polled {
		return c.names
	}
	d, _ := h.detours.Get(c.names[0]).(detour)
	i := slices.Index(c.names, d.name)
	if i <= 0 {
		return c.names
	}
	names := slices.Concat(c.names[i:i+1], c.names[:i], c.names[i+1:])
	if time.Now().After(d.until) { // This call alone finds out whether the own name is back.
		h.noteWinner(c, d.name)
		names[0], names[1] = names[1], names[0]
	}
	return names
}

func (h *hedger) noteWinner(c contest, name string) {
	h.detours.Put(c.names[0], detour{name, time.Now().Add(detourLasts)}, 0)
}

// hasDetour reports whether an alias has lately answered for a polled object. The store is then not slow as a whole.
func (h *hedger) hasDetour(c contest) bool {
	d, _ := h.detours.Get(c.names[0]).(detour)
	return c.polled && d.name != c.names[0] && time.Now().Before(d.until)
}

// A contest is one request, which any of several names may answer.
type contest struct {
	names  []string
	size   int64 // of an upload
	polled bool  // the same object is read again and again
	// settles reports whether one name's error is the answer for all.
	settles func(name string, err error) bool
}

// race returns the first success of f, or the first error that settles the contest. It goes on to the next name when one is absent,
// and as far as h allows when one is slow or fails. It says that the object is absent only if all names are.
// It returns once all runs of f have, and discards a value that comes too late if that has such a method.
func race[T any](ctx context.Context, h *hedger, c contest, f func(context.Context, string) (T, error)) (T, error) {
	names, outcomes := h.order(c), make(chan outcome[T], len(c.names))
	var cancels []context.CancelCauseFunc
	running, winner := 0, -1
	defer func() {
		for i, cancel := range cancels {
			if i < winner {
				cancel(errOvertaken)
			}
			cancel(nil)
		}
		for ; running > 0; running-- {
			(<-outcomes).discard()
		}
	}()
	var slow <-chan time.Time
	sending := timeFor(c.size, hedgeByteRate)
	bePatient := func() {
		if slow = nil; h != nil && len(cancels) < len(names) && c.size <= maxHedgedBytes {
			slow = time.After(h.patience() + sending)
		}
	}
	launch := func(isHedge bool) {
		try, cancel := context.WithCancelCause(ctx)
		i, began := len(cancels), time.Now()
		cancels, running = append(cancels, cancel), running+1
		go func() {
			value, err := f(try, names[i])
			if err == nil || isAbsence(err) {
				h.noteAnswer(time.Since(began)-sending, isHedge, err == nil || c.settles(names[i], err))
			}
			outcomes <- outcome[T]{i, value, err}
		}()
		bePatient()
	}
	var none T
	var failure error
	var paid bool
	var waited time.Duration // before the first hedge
	for launch(false); running > 0; {
		select {
		case <-slow:
			// All calls meet a polled object's bad disks at once. If each paid for each name, none might afford a good one.
			if bePatient(); paid && c.polled && h.hasAnswered() || h.hasDetour(c) || h.spend() {
				paid, waited = true, cmp.Or(waited, h.patience())
				launch(true)
			}
		case o := <-outcomes:
			if running--; o.err == nil || c.settles(names[o.try], o.err) {
				if winner = o.try; c.polled && h != nil && (winner > 0 || names[0] == c.names[0]) {
					h.noteWinner(c, names[winner])
				}
				if paid && winner == 0 && o.err == nil {
					h.noteNeedless(waited)
				}
				return o.value, o.err
			}
			absent := isAbsence(o.err)
			isOwed := o.try == 0 && names[0] != c.names[0] // A detour must never keep the object's own name from being tried.
			if failure == nil || isAbsence(failure) && !absent {
				failure = o.err
			}
			if len(cancels) < len(names) && (absent || ctx.Err() == nil && (isOwed || h.spend())) {
				launch(!absent && !isOwed)
			}
		}
	}
	return none, failure
}
