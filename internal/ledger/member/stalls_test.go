package member_test

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// A network carries all calls between members. A connection that has been through a
// cut carries nothing more but a reset, as if its TCP were still backing off.
type network struct {
	changes atomic.Int64 // odd during a cut
}

// carry has the others reach a node through the network.
func (w *network) carry(c *cluster, n *node) {
	n.Member.Advertise = portstest.Coordinator(c.t)
	for _, offset := range []int{2, 3} {
		front, _ := rpc.OffsetPort(n.Member.Advertise, offset)
		back, _ := rpc.OffsetPort(n.Member.Listen, offset)
		listener, err := net.Listen("tcp", front)
		c.must(err)
		c.t.Cleanup(func() { listener.Close() })
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				made := w.changes.Load()
				if callee, err := net.Dial("tcp", back); err == nil && made%2 == 0 {
					go w.relay(caller, callee, made)
					go w.relay(callee, caller, made)
				} else {
					caller.Close()
				}
			}
		}()
	}
}

func (w *network) relay(from, to net.Conn, made int64) {
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		now := w.changes.Load()
		if now == made {
			to.Write(buffer[:n])
		}
		if err != nil {
			if now == made || now%2 == 0 && errors.Is(err, syscall.ECONNRESET) {
				to.Close()
			}
			return
		}
	}
}

// Without resets the members would hear nothing of each other, and in the end bootstrap under new identities.
func TestMembersHearEachOtherAgainAfterACut(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	c, links := newCluster(t, 3), new(network)
	for _, n := range c.nodes {
		links.carry(c, n)
	}
	c.setPeers(c.nodes...)
	c.start(c.nodes...)
	c.check(c.nodes...)
	identities := func() (ids []uint64) {
		c.eventually("all to answer", func() bool {
			ids = nil
			for _, n := range c.nodes {
				ids = append(ids, n.status().ID)
			}
			return !slices.Contains(ids, 0)
		})
		return ids
	}
	before := identities()
	links.changes.Add(1)
	c.eventually("writes to fail", func() bool { return !slices.ContainsFunc(c.nodes, c.tryWrite) })
	links.changes.Add(1)
	c.check(c.nodes...)
	if after := identities(); !slices.Equal(after, before) {
		t.Errorf("the identities were %x, and are %x", before, after)
	}
}

// slowDown makes a node's timed syncs take so much longer, going round the delays.
func (c *cluster) slowDown(n *node, delays ...time.Duration) {
	text, _ := json.Marshal(delays)
	file := n.Member.Dir + ".delays"
	c.must(errors.Join(os.WriteFile(file+".new", text, 0o600), os.Rename(file+".new", file)))
}

// slowSyncs is the node's part in that.
func slowSyncs(cfg member.Config) func() {
	var syncs atomic.Int64
	return func() {
		var delays []time.Duration
		if text, _ := os.ReadFile(cfg.Dir + ".delays"); json.Unmarshal(text, &delays) == nil {
			cfg.Log.Debug("a slow sync")
			time.Sleep(delays[int(syncs.Add(1))%len(delays)])
		}
	}
}

func TestTheLeadGoesFromASlowDiskOnlyToAFasterOne(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	const slow, lessSlow = 600 * time.Millisecond, 500 * time.Millisecond
	c := startCluster(t, 3)
	nodes := c.byRole()
	c.slowDown(nodes[1], 2*slow)
	c.slowDown(nodes[0], slow)
	c.eventually("the fast disk to lead", func() bool { return c.byRole()[0] == nodes[2] })
	c.check(c.nodes...)

	// One follower is a little faster, and the other much faster, but never twice in a row.
	c.slowDown(nodes[1], lessSlow)
	c.slowDown(nodes[0], lessSlow, lessSlow, 0, lessSlow)
	earlier := len(nodes[2].log())
	c.slowDown(nodes[2], slow)
	c.eventually("trials among slow disks", func() bool { return strings.Count(nodes[2].log(), "a slow sync") >= 10 || c.byRole()[0] != nodes[2] })
	if log := nodes[2].log()[earlier:]; strings.Contains(log, "handing the lead over") {
		t.Errorf("the lead went from one slow disk to another:\n%s", log)
	}
}

func TestATransactionThatWentToALostLeaderIsGivenUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.byRole()
	c.signal(syscall.SIGSTOP, nodes[0])
	// On a busy machine it may reach the next leader instead, and succeed.
	if _, err := nodes[1].ask("/txn", patience); err != nil && strings.Contains(err.Error(), "timed out") {
		t.Errorf("it was left to time out: %v", err)
	}
}

// An operator takes "voter" for the sign that the next coordinator may be restarted.
func TestAMemberThatHearsNoLeaderSaysSo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.signal(syscall.SIGSTOP, c.nodes[1:]...)
	c.eventually("it to say so", func() bool { return c.nodes[0].status().Unled })
	c.signal(syscall.SIGCONT, c.nodes[1:]...)
	c.eventually("it to hear one", func() bool { s := c.nodes[0].status(); return s.Serving && !s.Unled })
}
