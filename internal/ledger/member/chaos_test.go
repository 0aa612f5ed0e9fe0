package member_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// TestRandomFaultsLoseNothing kills and freezes members at random moments under
// load, and brings a minority back on empty disks or on copies of any age, taken
// while they ran. FAIRSHARE_TEST_SEEDS=n runs n seeds, and for longer.
func TestRandomFaultsLoseNothing(t *testing.T) {
	t.Parallel()
	seeds, rounds := 1, 3
	if n, err := strconv.Atoi(os.Getenv("FAIRSHARE_TEST_SEEDS")); err == nil {
		seeds, rounds = n, 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			c := startCluster(t, 3+2*(seed%2))
			stop := c.load(2 * time.Millisecond)
			restores := map[*node][]func(){}
			for range rounds {
				c.storm(random, restores)
				c.check(c.nodes...)
			}
			stop()
			c.check(c.nodes...)
			t.Logf("%d members, %d acknowledged writes, epoch %d", len(c.nodes), len(c.acked), c.nodes[0].status().Promised)
		})
	}
}

// storm deals a few faults without waiting for recovery in between, and leaves
// every member started.
func (c *cluster) storm(random *rand.Rand, restores map[*node][]func()) {
	for _, n := range c.nodes {
		if !n.alive() {
			c.t.Fatalf("%s ended by itself", n.Member.Name)
		}
	}
	minority := random.Perm(len(c.nodes))[:len(c.nodes)/2]
	down := map[*node]bool{}
	for range 6 {
		n, bad := c.nodes[random.IntN(len(c.nodes))], c.nodes[minority[random.IntN(len(minority))]]
		restores[bad] = append(restores[bad], c.backup(bad))
		switch random.IntN(7) {
		case 0:
			c.kill(c.nodes...)
			clear(down)
			c.start(c.nodes...)
		case 1:
			c.kill(n)
			down[n] = true
		case 2:
			c.kill(n)
			delete(down, n)
			c.start(n)
		case 3:
			c.signal(syscall.SIGSTOP, n)
		case 4:
			c.kill(bad)
			c.wipe(bad)
			delete(down, bad)
			c.start(bad)
		default:
			c.kill(bad)
			restores[bad][random.IntN(len(restores[bad]))]()
			delete(down, bad)
			c.start(bad)
		}
		time.Sleep(time.Duration(random.ExpFloat64() * float64(400*time.Millisecond)))
	}
	c.signal(syscall.SIGCONT, c.nodes...)
	for n := range down {
		c.start(n)
	}
}

// BenchmarkRestart times a restart, until a write through a restarted member succeeds.
// FAIRSHARE_TEST_KEYS sets how many keys of 500 bytes the ledger holds.
func BenchmarkRestart(b *testing.B) {
	keys, _ := strconv.Atoi(os.Getenv("FAIRSHARE_TEST_KEYS"))
	for _, test := range []struct {
		name           string
		size, from, to int // of the members by role
	}{{"lone", 1, 0, 1}, {"follower", 3, 1, 2}, {"leader", 3, 0, 1}, {"two", 3, 0, 2}, {"all", 3, 0, 3}} {
		b.Run(test.name, func(b *testing.B) {
			c := startCluster(b, test.size)
			var stops []func()
			for range 4 {
				stops = append(stops, c.load(0))
			}
			for c.keys.Load() < int64(keys) {
				time.Sleep(100 * time.Millisecond)
			}
			for _, stop := range stops {
				stop()
			}
			for b.Loop() {
				victims := c.byRole()[test.from:test.to]
				c.kill(victims...)
				c.start(victims...)
				for _, n := range victims {
					c.write(n, 1)
				}
			}
			c.check(c.nodes...)
		})
	}
}
