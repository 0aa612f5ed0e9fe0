package member_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACoordinatorOutlastsAFullDisk(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			n := c.byRole()[0]
			c.write(n, 10)
			var usual unix.Rlimit
			c.must(unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, nil, &usual))
			c.must(unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil)) // Every write to a file fails from now on.
			c.eventually("it to stop serving", func() bool {
				return !c.tryWrite(n) && (!n.alive() || strings.Contains(n.status().Waiting, unix.EFBIG.Error()))
			})
			if !n.alive() {
				t.Fatal("the coordinator has exited")
			}
			c.check(slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other == n })...)
			c.must(unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, &usual, nil))
			c.check(c.nodes...)
		})
	}
}
