package member_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// forgetWrites stages the loss. A and B acknowledge 20 writes while C is down;
// then A dies, and B comes back without them. B and C are a majority.
func forgetWrites(c *cluster, spoil func(*node) (later func())) {
	a, b, cc := c.nodes[0], c.nodes[1], c.nodes[2]
	c.write(a, 20)
	c.check(c.nodes...)
	c.kill(b)
	forget := spoil(b)
	c.start(b)
	c.check(b)
	c.kill(cc)
	c.write(b, 20)
	c.kill(a, b)
	forget()
	c.start(b, cc)
}

// This is the control: if it ever fails, the next test has stopped proving anything.
func TestPlainEtcdLosesWritesToAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, n := range c.nodes {
		n.Unguarded = true
	}
	c.start(c.nodes...)
	forgetWrites(c, c.backup)
	if lost := c.lost(c.nodes[2]); lost < 20 {
		t.Errorf("lost %d writes, want at least the 20 that only A and B had", lost)
	}
}

func TestABadDiskLosesNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*cluster, *node) func(){
		"old":   (*cluster).backup,
		"empty": func(c *cluster, n *node) func() { return func() { c.wipe(n) } },
		"garbled": func(c *cluster, n *node) func() {
			return func() {
				logs, _ := filepath.Glob(n.Member.Dir + "/ledger/etcd-*/member/wal/*.wal")
				c.must(os.WriteFile(logs[0], []byte(strings.Repeat("\x10\x00\x00\x00\x00\x00\x00\x00garbage!", 999)), 0o600))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			forgetWrites(c, func(n *node) func() { return spoil(c, n) })
			c.awaitRefusal("no answer from a", c.nodes[1:]...)
			c.start(c.nodes[0])
			c.check(c.nodes...)
		})
	}
}

func TestTwoBadDisksOfFiveLoseNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	restore := c.backup(c.nodes[0])
	c.kill(c.nodes[3:]...)
	c.write(c.nodes[0], 20) // on a, b and c alone
	c.kill(c.nodes...)
	restore()
	c.wipe(c.nodes[1])
	others := []*node{c.nodes[0], c.nodes[1], c.nodes[3], c.nodes[4]}
	c.start(others...)
	c.awaitRefusal("no answer from c", others...)
	c.start(c.nodes[2])
	c.check(c.nodes...)
}

func TestALongerLogFromADeposedLeaderDoesNotWin(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.byRole()
	leader, followers := nodes[0], nodes[1:]
	c.signal(syscall.SIGSTOP, followers...)
	// Too large for the frozen followers' sockets, so most reach the leader's log only.
	for i := range 200 {
		go leader.ask(fmt.Sprint("/put/", i, strings.Repeat("x", 100_000)), time.Second)
	}
	c.eventually("the leader to step down", func() bool { return len(leader.status().Leads) == 0 })
	c.kill(leader)
	c.signal(syscall.SIGCONT, followers...)
	c.write(followers[0], 3)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.check(c.nodes...)
}

func TestRestartsOneAtATimeKeepTheQuorum(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.load(5 * time.Millisecond)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, n := range c.byRole() {
			c.signal(signal, n)
			c.awaitExit(n)
			c.start(n)
			c.check(n)
		}
	}
	c.check(c.nodes...)
	for _, n := range c.nodes {
		if epoch := n.status().Promised; epoch != 1 || strings.Contains(n.log(), "will rejoin") {
			t.Errorf("%s was disturbed by the others' restarts: it is at epoch %d", n.Member.Name, epoch)
		}
	}
}

func TestASurvivorJoinsARestartedMajorityWithoutRestarting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.load(5 * time.Millisecond)
	nodes := c.byRole()
	c.kill(nodes[:2]...)
	c.wipe(nodes[0])
	c.start(nodes[:2]...)
	c.check(c.nodes...)
}

func TestALoneCoordinatorTrustsItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.load(0)
	for range 5 {
		c.write(c.nodes[0], 50)
		c.kill(c.nodes...)
		c.start(c.nodes...)
		c.check(c.nodes...)
	}
}

// A member that dies young has a log and no database yet. Replaying that log must not
// meet the prompt to campaign, which is a matter of microseconds: hence the repeats.
func TestALoneCoordinatorRestartsFromItsLogAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	n := c.nodes[0]
	c.write(n, 150)
	c.kill(n)
	files, _ := filepath.Glob(n.Member.Dir + "/ledger/etcd-*/member/snap/db")
	c.must(os.Remove(files[0]))
	restore, acked := c.backup(n), maps.Clone(c.acked)
	for range 5 {
		c.start(n)
		c.eventually("it to serve", func() bool { return !n.alive() || n.status().Serving })
		if !n.alive() {
			t.Fatal("it ended by itself")
		}
		c.check(n)
		c.kill(n)
		restore()
		c.acked = maps.Clone(acked)
	}
}

func TestACrashWhileBootstrappingLosesNothing(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	for _, step := range []string{"promised", "beginning an epoch", "switched to a new identity", "seated"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			a := c.nodes[0]
			crashAndRecover := func() {
				a.CrashAt = step
				c.start(c.nodes...)
				c.awaitExit(a)
				c.kill(c.nodes[1]) // and c runs on
				c.start(c.nodes[:2]...)
				c.check(c.nodes...)
			}
			crashAndRecover() // while founding, which falls to a

			c.kill(c.nodes[2])
			c.write(a, 20)
			c.kill(c.nodes...)
			c.wipe(c.nodes[1]) // so only a has those writes
			crashAndRecover()
		})
	}
}

func TestASecondCrashDuringARejoinDoesNotWedge(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	for _, step := range []string{"joining as a learner", "switched to a new identity", "changed the voters", "seated"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			if step == "changed the voters" { // that one is a leader's step, and any may lead
				for _, n := range c.nodes {
					n.CrashAt = step
				}
			}
			c.start(c.nodes...)
			c.check(c.nodes...)
			c.load(5 * time.Millisecond)

			nodes := c.byRole()
			leader, joiner := nodes[0], nodes[1]
			c.kill(joiner)
			joiner.CrashAt = step
			c.start(joiner)
			c.eventually("the crash", func() bool { return !joiner.alive() || !leader.alive() || !nodes[2].alive() })
			c.kill(leader)
			c.eventually("all to serve", func() bool {
				for _, n := range c.nodes {
					if !n.alive() {
						c.start(n)
					}
				}
				return c.tryWrite(nodes[0]) && c.tryWrite(nodes[1]) && c.tryWrite(nodes[2])
			})
			c.check(c.nodes...)
		})
	}
}

func TestEmptyMembersNeverFoundASecondCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	// The operator will give up a and c. A write without a shows that b's disk has everything.
	c.kill(c.nodes[0])
	c.write(c.nodes[1], 1)
	c.kill(c.nodes...)
	restore := c.backup(c.nodes[1])
	c.wipe(c.nodes...)
	c.start(c.nodes...)
	c.awaitRefusal("the store belongs to cluster", c.nodes[0])

	c.kill(c.nodes[1])
	restore()
	c.start(c.nodes[1])
	c.awaitRefusal("a, c have lost their data", c.nodes...)
	c.override(c.nodes[0], "a", "c")
	c.check(c.nodes...)
}

// awaitComplaint waits until a member says why it does not serve. It may have its seat, and vote.
func (c *cluster) awaitComplaint(n *node, words string) {
	c.t.Helper()
	c.eventually(fmt.Sprintf("%s to say %q", n.Member.Name, words), func() bool {
		status := n.status()
		return !status.Serving && strings.Contains(status.Waiting, words) && strings.Contains(n.log(), words)
	})
}

func TestAMemberThatJoinsWithAnothersStoreWaits(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, 3), startCluster(t, 1)
	n := c.nodes[0]
	c.kill(n)
	own := n.StoreURL
	n.StoreURL = other.nodes[0].StoreURL
	c.start(n)
	c.awaitComplaint(n, "the store belongs to another cluster")
	c.kill(n)
	n.StoreURL = own
	c.start(n)
	c.check(c.nodes...)
}

func TestAMemberOnAnEmptyDiskDoesNotClaimABareMountPoint(t *testing.T) {
	t.Parallel()
	c, bare := startCluster(t, 3), t.TempDir()
	n := c.nodes[0]
	c.kill(n)
	c.wipe(n)
	volume := strings.TrimPrefix(n.StoreURL, "file://")
	n.StoreURL = "file://" + bare
	c.start(n)
	c.awaitComplaint(n, "wrong store")
	c.must(os.Remove(bare)) // which fails if it has made anything there
	c.must(os.Symlink(volume, bare))
	c.check(c.nodes...)
}

func (c *cluster) override(through *node, without ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c.must(member.Override(ctx, secret, through.Member.Advertise, without))
}

func TestTheOperatorCanGoOnWithoutAMajority(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.byRole()
	survivor, missing := nodes[0], nodes[1:]
	names := []string{missing[0].Member.Name, missing[1].Member.Name}
	if err := member.Override(t.Context(), secret, survivor.Member.Advertise, names); err == nil {
		t.Fatal("a healthy ledger accepted the override")
	}
	c.kill(missing...)
	c.eventually("the survivor to lose its quorum", func() bool { return len(survivor.status().Leads) == 0 })
	c.override(survivor, names...)
	c.check(survivor)
	c.start(missing...)
	c.check(c.nodes...)

	// The word was for that outage only.
	c.kill(c.nodes...)
	c.start(survivor)
	c.awaitRefusal("no answer from", survivor)
}

func TestACoordinatorCanBeReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.byRole()
	old, successor := nodes[1], c.newNode(nodes[1].Member.Name)
	c.nodes = append(c.nodes, successor)
	next := []*node{nodes[0], nodes[2], successor}
	c.setPeers(next...)
	c.start(successor)
	c.awaitRefusal("--replaces "+old.Member.Advertise, successor)

	c.kill(successor)
	successor.Member.Replaces = old.Member.Advertise
	c.start(successor)
	c.check(next...)
	c.awaitRefusal("is at "+successor.Member.Advertise, old) // it was running all along

	c.kill(c.nodes...)
	c.start(next...)
	c.check(next...)
}

func TestARosterGrowsByAFullRestartButNeverShrinksByAccident(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.kill(c.nodes...)
	c.nodes = append(c.nodes, c.newNode("b"), c.newNode("c"))
	c.setPeers(c.nodes...)
	c.start(c.nodes...)
	c.check(c.nodes...)

	c.kill(c.nodes...)
	c.setPeers(c.nodes[0])
	c.start(c.nodes[0])
	c.awaitRefusal("--peers leaves out b, c", c.nodes[0])
}
