package member

// This file moves the lead off a member whose links lose packets. Every write and every read waits for those links, and
// TCP slows to seconds for a message. Raft does not see to that, since enough of the leader's heartbeats still pass.

import (
	"context"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A link is lossy if it has lost leastLost packets in the latest lossWindow, and one in lostOneIn.
	lossWindow           = electionTimeout
	leastLost, lostOneIn = 3, 10
	// A brief cut does that too, and is over before an election could help. So it must also have recovered, and lost again, within relapseWindow.
	relapseWindow = 4 * lossWindow
	// If all links are lossy, the lead comes back. It then stays for so long.
	lossyStay = 30 * time.Second
)

// A tally is what each stream had sent and lost at one time.
type tally map[raftConn]streamCount

type streamCount struct {
	reader string // its raft identity
	packets
}

type packets struct {
	sent, lost int64
	acked      int64 // bytes
	mending    bool  // some that were lost have not arrived yet
}

func (m *Member) tally(node *raftNode) tally {
	t := tally{}
	node.streams.Range(func(conn, reader any) bool {
		count := conn.(raftConn).packets()
		if m.cfg.seemsLossy != nil && m.cfg.seemsLossy() {
			count.lost = count.sent
		}
		t[conn.(raftConn)] = streamCount{reader.(string), count}
		return true
	})
	return t
}

// lossySince counts the voters whose links have been lossy since an earlier tally.
func (t tally) lossySince(earlier tally, seats []Seat) (n int) {
	for _, seat := range seats {
		var sum packets
		for conn, now := range t {
			if then := earlier[conn]; now.reader == types.ID(seat.ID).String() && now.sent >= then.sent {
				sum.sent, sum.lost = sum.sent+now.sent-then.sent, sum.lost+now.lost-then.lost
			}
		}
		if !seat.Learner && sum.lost >= leastLost && sum.lost*lostOneIn >= sum.sent {
			n++
		}
	}
	return n
}

// hasRelapsed reports whether a stream has lost packets, made up for all of them, and then lost more. The oldest tally comes first.
func hasRelapsed(window []tally) bool {
	for conn, last := range window[len(window)-1] {
		for i := 1; i < len(window); i++ {
			before, t := window[i-1][conn], window[i][conn]
			if window[0][conn].lost < before.lost && before.acked < t.acked && !t.mending && t.lost < last.lost {
				return true
			}
		}
	}
	return false
}

func slide(window []tally, latest tally) []tally {
	return append(window[max(0, len(window)-int(relapseWindow/pollInterval)):], latest)
}

// lossyLinks counts the voters whose links are lossy, by a tally for each poll.
func lossyLinks(window []tally, seats []Seat) int {
	if !hasRelapsed(window) {
		return 0
	}
	last := len(window) - 1
	return window[last].lossySince(window[max(0, last-int(lossWindow/pollInterval))], seats)
}

// shunLossyLinks gives up the lead whenever this member's links are lossy to so many followers that those make a quorum.
func (m *Member) shunLossyLinks(ctx context.Context, node *raftNode) {
	var window []tally
	for wait.Sleep(ctx, pollInterval) {
		if !node.leads() {
			window = nil
			continue
		}
		window = slide(window, m.tally(node))
		if lossyLinks(window, node.seats()) >= majority(len(node.id.Epoch.Roster)) {
			m.cfg.Log.Warn("ledger: giving up the lead, as this coordinator's links to the others lose packets")
			node.abdicate(ctx)
			window = nil
			wait.Sleep(ctx, lossyStay)
		}
	}
}

// abdicate has the leader fall silent until it has stepped down, so that the others elect one of themselves.
// To hand the lead over would take several messages on the very links that fail.
func (n *raftNode) abdicate(ctx context.Context) {
	n.server.PauseSending()
	defer n.server.ResumeSending()
	for conn := range n.streams.Range { // Heartbeats wait in them.
		conn.(raftConn).reset()
	}
	for n.leads() && wait.Sleep(ctx, pollInterval) {
	}
}
