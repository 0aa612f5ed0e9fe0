package session

// A worker that reaches another coordinator, but not the leader, would keep its lease and its crawls,
// and get no host for them. So it then sends its calls to the leader by way of that coordinator.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// doubtAfter is the silence after which a way to the leader is in doubt, unless answers have lately been that slow. A new crawl may wait for three of them.
	doubtAfter = 200 * time.Millisecond
	// relayFor is how long a worker uses another coordinator before it tries the direct way again.
	relayFor = 5 * time.Second
)

// A route is one way to a term's leader.
type route struct {
	via    string // the coordinator that passes calls on, if any
	client rpc.LeaderClient
	ctx    context.Context // ends the calls that take this way
	end    context.CancelFunc
}

func (t *term) newRoute(via string) *route {
	r := &route{via: via}
	r.ctx, r.end = context.WithCancel(t.ctx)
	if via != "" {
		r.client = rpc.NewLeaderRelayClient(t.network.Conn(via))
	} else {
		r.client = rpc.NewLeaderClient(t.network.Conn(t.address))
	}
	return r
}

// probe returns a channel that is closed if the leader answers by this way. An empty Hold costs it nothing.
func (r *route) probe(ctx context.Context) <-chan struct{} {
	answered := make(chan struct{})
	go func() {
		if _, err := r.client.Hold(ctx, &wire.HoldRequest{}); err == nil {
			close(answered)
		}
	}()
	return answered
}

// keepRouting looks for another way to the leader whenever the present one is in doubt, until the session ends.
func (s *Session) keepRouting() {
	var retry time.Time
	for s.leader.doubt.Await(s.ctx, retry) {
		t, pause := s.leader.term(), leaderRetry
		if t.address != "" && len(s.client.coordinators) > 1 && s.chooseRoute(t) {
			pause = timing.RenewEvery // A leader that is merely slow needs no more calls.
		}
		retry = time.Time{}
		if r := t.route.Load(); r != nil && r.via != "" {
			retry = time.Now().Add(relayFor)
		}
		wait.Sleep(t.ctx, pause)
	}
}

// chooseRoute reports whether the leader answered. It prefers the direct way, and keeps the present one if neither works.
func (s *Session) chooseRoute(t *term) bool {
	patience := t.patience()
	ctx, cancel := context.WithTimeout(t.ctx, max(leaderTimeout, 3*patience))
	defer cancel()
	answers := func(answered <-chan struct{}) bool {
		select {
		case <-answered:
		case <-time.After(patience):
		case <-ctx.Done():
		}
		return wait.Closed(answered)
	}
	direct := t.newRoute("")
	directly := direct.probe(ctx)
	if answers(directly) {
		s.useRoute(t, direct)
		return true
	}
	defer direct.end()
	other, _ := s.client.besides(s.client.chosen(), t.address)
	relayed := t.newRoute(s.client.coordinator(other).nodeAddress)
	// A leader that was stalled answers both at once.
	if answers(relayed.probe(ctx)) && !answers(directly) {
		s.useRoute(t, relayed)
		return true
	}
	relayed.end()
	return wait.Closed(directly)
}

func (s *Session) useRoute(t *term, r *route) {
	old := t.route.Load()
	if old.via == r.via {
		r.end()
		return
	}
	t.route.Store(r)
	old.end()
	if r.via != "" {
		s.log.Warn("the leader does not answer, so calls to it go by way of another coordinator", "leader", t.address, "via", r.via)
	} else {
		s.log.Info("the leader answers again", "leader", t.address)
	}
}
