package member_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// pretendBackedUp leaves an object in the store that looks like the ledger's copy. These tests run no backup.
func (c *cluster) pretendBackedUp() {
	folder := filepath.Join(c.dir, "store", "ledger", "0000000001-0000000000000001")
	c.must(os.MkdirAll(folder, 0o700))
	c.must(os.WriteFile(filepath.Join(folder, "0000000000001-0000000000000.snapshot"), nil, 0o600))
}

func TestTwoCoordinatorsOfThreeOutlastARestartOfOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.pretendBackedUp()
	a, b := c.nodes[0], c.nodes[1]
	c.kill(c.nodes[2])
	for _, n := range []*node{b, a} {
		c.write(a, 1)
		c.kill(n)
		c.start(n)
		c.check(a, b)
	}
	c.start(c.nodes[2])
	c.check(c.nodes...)
}

func TestAMajorityBootstrapsWithoutAFrozenMemberWhichJoinsLater(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.pretendBackedUp()
	nodes := c.byRole()
	c.signal(syscall.SIGSTOP, nodes[0])
	c.write(nodes[1], 5)
	c.kill(nodes[1:]...)
	c.wipe(nodes[2])
	c.start(nodes[1:]...)
	c.check(nodes[1:]...)
	c.signal(syscall.SIGCONT, nodes[0])
	c.check(c.nodes...)
}

func TestAMajorityBootstrapsIfOnlyTheMemberWithTheOlderLogReachesTheStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.pretendBackedUp()
	c.check(c.nodes...)
	older, fresher := c.nodes[0], c.nodes[1]
	c.kill(older)
	c.write(fresher, 5)
	c.check(c.nodes[1:]...)
	c.kill(c.nodes[1:]...)
	fresher.StoreURL = "file://" + t.TempDir()
	c.start(older, fresher)
	c.check(older, fresher)
}

func TestAMemberWithoutTheStoreBootstrapsWithOneThatHasRestartedAndReachesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.pretendBackedUp()
	c.check(c.nodes...)
	c.kill(c.nodes[0])
	mount := filepath.Join(c.dir, "mount")
	c.must(os.Symlink("store", mount))
	c.nodes[0].StoreURL = "file://" + mount
	c.start(c.nodes[0])
	c.check(c.nodes...)
	c.must(os.Remove(mount))
	c.kill(c.nodes[1:]...)
	c.start(c.nodes[1])
	c.write(c.nodes[0], 1)
	c.check(c.nodes[:2]...)
}

// Had the absent ones no seats, two of the three could go on, beside a second majority.
func TestThreeOfFiveThatHaveBootstrappedNeedAllThree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.pretendBackedUp()
	c.kill(c.nodes[3:]...)
	c.write(c.nodes[0], 1)
	c.kill(c.nodes...)
	c.start(c.nodes[:3]...)
	c.check(c.nodes[:3]...)
	c.kill(c.nodes[2])
	if c.tryWrite(c.nodes[0]) || c.tryWrite(c.nodes[1]) {
		t.Error("two coordinators of five have acknowledged a write")
	}
	c.start(c.nodes[2:]...)
	c.check(c.nodes...)
}

// With honest disks a majority needs nothing of the store, so every write must last, whoever is missing when they bootstrap.
func TestMajoritiesThatBootstrapAtRandomLoseNothing(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	seeds, _ := strconv.Atoi(os.Getenv("FAIRSHARE_TEST_SEEDS"))
	for seed := range max(seeds, 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			c := startCluster(t, 3+2*(seed%2))
			c.pretendBackedUp()
			stop := c.load(5 * time.Millisecond)
			for range 6 {
				c.kill(c.nodes...)
				nodes := slices.Clone(c.nodes)
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				most := nodes[:len(nodes)/2+1]
				c.start(most...)
				if random.IntN(2) == 0 {
					c.check(most...)
				} else { // They may be anywhere in their bootstrapping.
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
					c.start(nodes[len(most):]...)
					time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
				}
			}
			c.kill(c.nodes...)
			c.start(c.nodes...)
			stop()
			c.check(c.nodes...)
		})
	}
}
