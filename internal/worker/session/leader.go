package session

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	leaderTimeout = time.Second
	leaderRetry   = 50 * time.Millisecond
)

var errNoLeader = errors.New("no leader is known")

// leader is what a session knows of which coordinator leads.
type leader struct {
	ctx     context.Context // of the session
	network rpc.Network
	current atomic.Pointer[term] // only the loop that renews writes it
}

// A term is one leader's time in office.
type term struct {
	network rpc.Network
	address string // empty if there is no leader
	epoch   int64
	ctx     context.Context // ends, and so ends the calls to this leader, when there is another
	end     context.CancelFunc
}

func newLeader(ctx context.Context, network rpc.Network) *leader {
	l := &leader{ctx: ctx, network: network}
	l.begin("", 0)
	return l
}

func (l *leader) begin(address string, epoch int64) {
	ctx, end := context.WithCancel(l.ctx)
	l.current.Store(&term{l.network, address, epoch, ctx, end})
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
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	return m(rpc.NewLeaderClient(t.network.Conn(t.address)), ctx, request)
}

// Report sends the leader the worker's demand and use. It returns the grants, or nil if the current leader did not answer.
func (s *Session) Report(usage *wire.Usage) *wire.Grants {
	usage.Lease = s.lease
	t := s.leader.term()
	grants, err := callLeader(t, leaderTimeout, rpc.LeaderClient.Report, usage)
	if err != nil || grants.Epoch < t.epoch {
		return nil
	}
	return grants
}

// AskForJob waits some seconds for the leader to have output that needs sealing. The job is nil if it has none.
func (s *Session) AskForJob(request *wire.WorkRequest) (*wire.Job, error) {
	request.Lease = s.lease
	reply, err := callLeader(s.leader.term(), timing.LongPollTimeout, rpc.LeaderClient.Work, request)
	return reply.GetJob(), err
}
