package member_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/member"
)

func TestADiskFromBeforeARestoreLosesToGoodOnes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.pretendBackedUp()
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.check(c.nodes...)
	c.kill(c.nodes...)
	putBack := c.backup(c.nodes[2])
	c.wipe(c.nodes...)
	clear(c.acked) // These tests run no backup.
	c.start(c.nodes...)
	c.awaitRefusal("ledger restore", c.nodes...)
	c.must(member.Restore(t.Context(), secret, c.nodes[0].Member.Advertise, member.RestoreOrder{}))
	c.write(c.nodes[0], 5)
	c.check(c.nodes...)
	c.kill(c.nodes...)
	putBack()
	c.start(c.nodes...)
	c.check(c.nodes...)
}

func TestALearnerKeepsItsOldLogUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.pretendBackedUp()
	nodes := c.byRole()
	c.write(nodes[0], 5)
	c.check(nodes...)
	c.kill(nodes[1])
	c.write(nodes[2], 1) // which it must have on its disk to complete the quorum
	c.start(nodes[1])
	c.check(nodes...)
	c.kill(nodes[2])
	nodes[2].CrashAt = "switched to a new identity"
	c.start(nodes[2])
	c.awaitExit(nodes[2])
	c.kill(nodes[:2]...)
	c.wipe(nodes[1])
	c.start(nodes[1:]...)
	c.check(nodes[1:]...)
}
