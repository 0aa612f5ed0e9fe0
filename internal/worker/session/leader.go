package session

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// A call to the leader is given up after leaderTimeout. While the leader answers slowly, calls wait for up to maxLeaderTimeout.
	leaderTimeout    = time.Second
	maxLeaderTimeout = timing.DismissAfter / 2

	leaderRetry = 50 * time.Millisecond
)

var errNoLeader = errors.New("no leader is known")

// leader is what a session knows of which coordinator leads.
type leader struct {
	ctx     context.Context // of the session
	network rpc.Network
	current atomic.Pointer[term] // only the loop that renews writes it
	doubt   wait.Signal          // a call has failed or is slow: see route.go
}

// A term is one leader's time in office.
type term struct {
	network rpc.Network
	address string // empty if there is no leader
	epoch   int64
	ctx     context.Context // ends, and so ends the calls to this leader, when there is another
	end     context.CancelFunc
	route   atomic.Pointer[route] // nil if there is no leader
	answers pace
}

func (t *term) timeout() time.Duration {
	return t.answers.patience(leaderTimeout, maxLeaderTimeout)
}

// patience is the silence after which a way to this leader is in doubt.
func (t *term) patience() time.Duration { return t.answers.patience(doubtAfter, maxLeaderTimeout) }

func newLeader(ctx context.Context, network rpc.Network) *leader {
	l := &leader{ctx: ctx, network: network, doubt: wait.NewSignal()}
	l.begin("", 0)
	return l
}

func (l *leader) begin(address string, epoch int64) {
	t := &term{network: l.network, address: address, epoch: epoch}
	t.ctx, t.end = context.WithCancel(l.ctx)
	if address != "" {
		t.route.Store(t.newRoute(""))
	}
	l.current.Store(t)
}

func (l *leader) term() *term { return l.current.Load() }

// learn takes what a renewal says of the leader, and reports whether that is news.
func (l *leader) learn(address string, epoch int64) bool {
	old := l.term()
	if epoch < old.epoch || epoch == old.epoch && (address == old.address || address == "") {
		return false
	}
	l.begin(address, epoch)
	old.end()
	return true
}

// callLeader makes one attempt.
func callLeader[Request, Reply any](t *term, timeout time.Duration, m method[rpc.LeaderClient, Request, Reply], request Request) (reply Reply, err error) {
	if t.address == "" {
		return reply, errNoLeader
	}
	r := t.route.Load()
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return m(r.client, ctx, request)
}

// askLeader makes one attempt at a call that the leader answers at once, and so shows whether the way to it works.
func askLeader[Request, Reply any](l *leader, t *term, m method[rpc.LeaderClient, Request, Reply], request Request) (Reply, error) {
	defer time.AfterFunc(t.patience(), l.doubt.Raise).Stop()
	began := time.Now()
	reply, err := callLeader(t, t.timeout(), m, request)
	if err == nil || status.Code(err) == codes.ResourceExhausted {
		t.answers.note(time.Since(began))
	}
	if err != nil {
		l.doubt.Raise()
	}
	return reply, err
}

// Report sends the leader the worker's demand and use. It returns the grants, or nil if the current leader did not answer.
// Only one goroutine may call it.
func (s *Session) Report(usage *wire.Usage) *wire.Grants {
	usage.Lease = s.lease
	t := s.leader.term()
	s.digest.Shorten(usage)
	grants, err := askLeader(s.leader, t, rpc.LeaderClient.Report, usage)
	if err != nil || grants.Epoch < t.epoch {
		grants = nil
	}
	s.digest.Restore(usage, grants)
	return grants
}

// AskForSearchJob waits some seconds for the leader to have work on a search index. The job is nil if it has none.
func (s *Session) AskForSearchJob(request *wire.SearchWorkRequest) (*wire.SearchJob, error) {
	request.Lease = s.lease
	reply, err := callLeader(s.leader.term(), timing.LongPollTimeout, rpc.LeaderClient.SearchWork, request)
	return reply.GetJob(), err
}

// AskForJob waits some seconds for the leader to have output that needs sealing. The job is nil if it has none.
func (s *Session) AskForJob(request *wire.WorkRequest) (*wire.Job, error) {
	request.Lease = s.lease
	reply, err := callLeader(s.leader.term(), timing.LongPollTimeout, rpc.LeaderClient.Work, request)
	return reply.GetJob(), err
}
