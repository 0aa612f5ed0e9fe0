package session

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A gateLink carries the messages between the worker's gate.Agent, which does no I/O,
// and the gate at the leader. They all travel in one call at a time, so they keep their order.
type gateLink struct {
	lease    string
	leader   *leader
	agent    *gate.Agent
	news     wait.Signal // there is a reason to call the gate
	answered wait.Signal // a call has been answered
}

func newGateLink(lease string, l *leader) *gateLink {
	g := &gateLink{lease: lease, leader: l, news: wait.NewSignal(), answered: wait.NewSignal()}
	g.agent = gate.NewAgent(lease, g.news.Raise)
	return g
}

// send calls the gate whenever there is news, until ctx ends.
func (g *gateLink) send(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-g.news:
		case <-wait.Until(g.agent.Tick(time.Now())):
			continue
		case <-ctx.Done():
			return
		}
		if g.exchange() == nil {
			g.answered.Raise()
			if failpoint.On("busy-gate-calls") {
				wait.Sleep(ctx, 2*time.Millisecond)
				g.news.Raise()
			}
		} else if wait.Sleep(ctx, leaderRetry) {
			g.news.Raise()
		}
	}
}

func (g *gateLink) exchange() error {
	t := g.leader.term()
	if t.address == "" {
		return errNoLeader // the agent is not asked for a request that cannot be sent
	}
	sent := time.Now()
	request := g.agent.Request(sent, t.epoch)
	request.Patient = t.answers.patience(0, maxLeaderTimeout) > gate.LapseAfter // A grant and its confirmation take two calls.
	reply, err := askLeader(g.leader, t, rpc.LeaderClient.Gate, request)
	if err != nil {
		return err
	}
	g.agent.Deliver(time.Now(), reply)
	if slices.ContainsFunc(reply.Orders, (*wire.GateOrder).GetProvisional) { // By then, send may be stuck in its next call.
		time.AfterFunc(time.Until(sent.Add(gate.LapseAfter)), func() { g.agent.Tick(time.Now()) })
	}
	return nil
}

// listen waits for the gate to have orders for this worker, and has send fetch them, until ctx ends.
func (g *gateLink) listen(ctx context.Context) {
	for ctx.Err() == nil {
		reply, err := callLeader(g.leader.term(), timing.LongPollTimeout, rpc.LeaderClient.AwaitGate, &rpc.AwaitGateRequest{Lease: g.lease})
		if err != nil {
			wait.Sleep(ctx, 2*leaderRetry)
		} else if reply.Orders {
			g.answered.Lower() // that was an earlier call
			g.news.Raise()
			g.answered.Await(ctx, time.Time{})
		}
	}
}
