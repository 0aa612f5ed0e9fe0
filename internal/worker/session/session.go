// Package session is a worker's side of its dealings with the coordinators.
//
// A worker works under one lease at a time. A [Session] takes that lease, renews it, and
// ends when it has expired or been given back. Nothing of a crawl carries over from one
// session to the next, so an expired lease is dealt with just as a crash is.
//
// The rule that everything else rests on is this: a worker has no request open at any site
// when the leader could give its crawls to another. Each renewal extends the session's
// [Permit], counting from when it was sent, and when the permit runs out it cuts the
// requests short. Beats keep it through an election (beat.go), and a jury through a restart of the coordinators (ride.go).
// A renewal also names the assignments that it does not cover, so even a
// worker that can do nothing but renew obeys a change at once, and one that cannot renew begins no request after 2 s, unless it rides.
//
// Calls go one of two ways. Any coordinator serves the ledger, and a [Client], which
// outlasts sessions, picks one that answers. Only the leader divides slots and hosts, and
// each renewal says who that is. If it cannot be reached, another passes those calls on (route.go).
package session

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Config describes the worker to the cluster.
type Config struct {
	Name, Rack string
	Address    string // where it serves other workers
	Slots      int
	MaxCrawls  int        // that its memory holds; zero means as many as its slots allow
	Cell       *wire.Cell // set in a process that runs one suspect crawl by itself

	// OutOfTouch reports whether the leader has stopped answering. A session that begins
	// then takes no partitions until it answers again, as they could get no host.
	OutOfTouch func() bool
	// BeforeCommit, unless it is nil, must succeed before any commit of an epoch is sent.
	BeforeCommit func(ctx context.Context, epoch int64) error
}

// A Session is a worker's life under one lease. It is safe for concurrent use.
type Session struct {
	cfg    Config
	client *Client
	ctx    context.Context
	end    context.CancelFunc
	log    *slog.Logger
	lease  string
	nonce  string
	names  atomic.Int64 // how many UniqueName has made

	permit  *Permit
	leader  *leader
	gate    *gateLink
	lending declaration
	digest  share.Digest

	joined   chan struct{} // closed by the first renewal
	renewNow wait.Signal
	latest   atomic.Pointer[renewal] // of those that were answered
	refused  atomic.Bool             // a coordinator has refused a renewal since then, and since the last beat that most answered
	riddenOn atomic.Pointer[renewal] // the latest that a ride has followed
	draining atomic.Bool

	beganOutOfTouch bool
}

// New returns a session that has no lease until Run takes one. It ends with ctx, if not before.
func New(ctx context.Context, client *Client, cfg Config) *Session {
	s := &Session{
		cfg: cfg, client: client, nonce: strings.ToLower(rand.Text()[:12]),
		joined: make(chan struct{}), renewNow: wait.NewSignal(), beganOutOfTouch: cfg.OutOfTouch(),
	}
	s.ctx, s.end = context.WithCancel(ctx)
	s.lease = cfg.Name + "." + s.nonce
	s.log = client.log.With("lease", s.lease)
	s.permit = NewPermit(s.ctx)
	s.leader = newLeader(s.ctx, client.network)
	s.gate = newGateLink(s.lease, s.leader)
	s.latest.Store(&renewal{reply: &wire.RenewReply{}})
	return s
}

// Run takes the lease and keeps it, and carries messages to and from the gate, until the session ends.
func (s *Session) Run(held Assignments) {
	defer s.permit.Revoke()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.keepRenewing(held) })
	select {
	case <-s.joined:
		loops.Go(func() { s.gate.send(s.ctx) })
		loops.Go(s.keepRouting)
		loops.Go(func() { s.keepBeating(held) })
		s.gate.listen(s.ctx)
	case <-s.ctx.Done():
	}
}

// Joined returns a channel that is closed once the ledger has granted the lease.
func (s *Session) Joined() <-chan struct{} { return s.joined }

// Context returns a context that ends with the session.
func (s *Session) Context() context.Context { return s.ctx }

// Lease returns the lease's ID.
func (s *Session) Lease() string { return s.lease }

// Log returns a logger that names the lease.
func (s *Session) Log() *slog.Logger { return s.log }

// Permit returns the right to have requests open that the lease gives.
func (s *Session) Permit() *Permit { return s.permit }

// Agent returns what the partitions ask for their hosts.
func (s *Session) Agent() *gate.Agent { return s.gate.agent }

// UniqueName returns a name that no other call, on any worker, returns.
func (s *Session) UniqueName() string { return s.nonce + "-" + strconv.FormatInt(s.names.Add(1), 36) }

// End stops the session at once, and leaves its lease to expire.
func (s *Session) End() { s.end() }

// Drain tells the ledger to give the worker no more partitions.
func (s *Session) Drain() {
	s.draining.Store(true)
	s.RenewNow()
}

// Leave ends the session and gives its lease back. No visit may be running or on loan. First
// it waits, until ctx ends at most, for the gate to have heard all that the worker has to tell.
func (s *Session) Leave(ctx context.Context) {
	told := func() bool { return s.gate.agent.Settled() && len(s.client.retryAfters.pending()) == 0 }
	for !told() && s.gate.answered.Await(ctx, time.Now().Add(leaderRetry)) && s.permit.Valid() {
	}
	s.end()
	request := &wire.LeaveRequest{Lease: s.lease}
	if _, err := call(context.WithoutCancel(ctx), s.client, callTimeout, rpc.LedgerClient.Leave, request); err != nil {
		s.log.Warn("the lease is left to expire", "error", err)
	}
}
