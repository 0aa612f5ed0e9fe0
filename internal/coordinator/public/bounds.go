package public

// Readers are strangers, and share a coordinator and a store with every crawl's commits. So all of them together have a fixed
// amount of memory, which is divided into places, and of work each second. Addresses take turns at both.

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/lobby"
)

const (
	// A place is about 1 MiB, which is enough to send any capture.
	allPlaces, addressPlaces = 256, 64
	// Addresses share so many queues, so that strangers cannot make more.
	addressQueues = 1024

	// patience is how long a request may wait for its places, and then again for the index.
	patience = 10 * time.Second

	// What work costs. A read costs the store more than it does us.
	requestCost, readCost = 200 * time.Microsecond, time.Millisecond
	rowCost, byteCost     = 3 * time.Microsecond, 5 * time.Nanosecond
	headByteCost          = 20 * byteCost
	// A request pays once it owes a turn's worth.
	turn = time.Millisecond
)

// A room has places, which it gives out in order.
type room struct {
	*semaphore.Weighted
	waiting atomic.Int64
}

func (r *room) enter(ctx context.Context, places int64) error {
	if r.TryAcquire(places) {
		return nil
	}
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	return r.Acquire(ctx, places)
}

// An address has only one request at a time in the queue for work, and so waits behind its own.
type address struct {
	room
	paying *semaphore.Weighted
	owed   atomic.Int64 // by requests that have ended, so that hanging up saves nothing
}

type bounds struct {
	room
	work      *rate.Limiter // in microseconds
	seed      maphash.Seed
	addresses [addressQueues]address
}

// newBounds gives readers a quarter of the cores, but between half a core and two.
func newBounds(cores int) *bounds {
	perSecond := min(max(cores*250_000, 500_000), 2_000_000)
	b := &bounds{work: rate.NewLimiter(rate.Limit(perSecond), perSecond), seed: maphash.MakeSeed()}
	b.Weighted = semaphore.NewWeighted(allPlaces)
	for i := range b.addresses {
		b.addresses[i].Weighted, b.addresses[i].paying = semaphore.NewWeighted(addressPlaces), semaphore.NewWeighted(1)
	}
	return b
}

// An account is what one request has taken.
type account struct {
	all     *bounds
	own     *address
	places  int64
	owed    atomic.Int64 // a time.Duration
	refused atomic.Bool  // it has run out of time while it waited to pay, whatever error that has become
}

// accountFor believes X-Forwarded-For of a proxy at a private address. A lie would gain more turns, but not more for all together.
func (b *bounds) accountFor(r *http.Request) *account {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	from, forwarded := peer.Addr(), strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	if last, err := netip.ParseAddr(strings.TrimSpace(forwarded[strings.LastIndexByte(forwarded, ',')+1:])); err == nil && (from.IsPrivate() || from.IsLoopback()) {
		from = last
	}
	return &account{all: b, own: &b.addresses[maphash.String(b.seed, lobby.PartyAt(from))%addressQueues]}
}

// enter waits for some places, which the request keeps until it leaves.
func (a *account) enter(ctx context.Context, places int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if a.own.enter(ctx, places) != nil {
		return errBusy
	}
	if a.pay(ctx, requestCost+time.Duration(a.own.owed.Swap(0))) != nil || a.all.enter(ctx, places) != nil {
		a.own.Release(places)
		return errBusy
	}
	a.places = places
	return nil
}

func (a *account) leave() {
	a.own.owed.Add(a.owed.Swap(0))
	a.all.Release(a.places)
	a.own.Release(a.places)
}

// isInTheWay reports whether another request waits for places that this one has.
func (a *account) isInTheWay() bool { return a.all.waiting.Load()+a.own.waiting.Load() > 0 }

func (a *account) pay(ctx context.Context, cost time.Duration) error {
	if a.owed.Add(int64(cost)) < int64(turn) {
		return nil
	}
	for owed := time.Duration(a.owed.Swap(0)); owed > 0; owed -= 2 * turn {
		if err := a.await(ctx, min(owed, 2*turn)); err != nil {
			a.owed.Add(int64(owed))
			return err
		}
	}
	return nil
}

// await refuses no request whose time the store has used up, and no read that is given up since another has failed.
func (a *account) await(ctx context.Context, cost time.Duration) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err := a.own.paying.Acquire(ctx, 1)
	if err == nil {
		defer a.own.paying.Release(1)
		err = a.all.work.WaitN(ctx, int(cost.Microseconds()))
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		a.refused.Store(true)
		return errBusy
	}
	return err
}

type accountKey struct{}

// A paidStore has each read wait until the request that needs it has paid.
type paidStore struct{ store.Store }

func (s paidStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if a, ok := ctx.Value(accountKey{}).(*account); ok {
		if err := a.pay(ctx, readCost+time.Duration(max(length, 0))*byteCost); err != nil {
			return nil, err
		}
	}
	return s.Store.Get(ctx, name, offset, length)
}

// A paidReader pays for what it yields, since a small record can inflate to a large one.
type paidReader struct {
	io.Reader
	ctx     context.Context
	account *account
}

func (r paidReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err == nil {
		err = r.account.pay(r.ctx, time.Duration(n)*byteCost)
	}
	return n, err
}
