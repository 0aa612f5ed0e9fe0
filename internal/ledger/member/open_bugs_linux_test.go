package member_test

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestACoordinatorOutlastsAFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	n := c.nodes[0]
	c.write(n, 10)
	c.must(unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)) // Every write to a file fails from now on.
	c.eventually("it to stop serving", func() bool { return !c.tryWrite(n) && (!n.alive() || n.status().Waiting != "") })
	var breach error
	if !n.alive() {
		breach = errors.New("the coordinator has exited")
	}
	c.kill(n)
	c.start(n)
	c.check(n)
	knownbug.Shows(t, "H11 (a full disk)", breach)
}

func TestTwoCoordinatorsOfThreeOutlastARestartOfOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	a, b := c.nodes[0], c.nodes[1]
	c.kill(c.nodes[2])
	c.write(a, 1)
	c.kill(b)
	c.start(b)
	var breach error
	c.eventually("it to serve, or to wait for the third", func() bool {
		if a.status().Unled && strings.Contains(b.status().Waiting, "no answer from c.") {
			breach = errors.New("the ledger waits for the third")
		}
		return breach != nil || b.status().Serving
	})
	knownbug.Shows(t, "H11 (a restart while one coordinator is gone)", breach)
}
