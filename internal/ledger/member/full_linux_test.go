package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/sys/aside"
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

// Only root can make a small disk.
func TestALoneCoordinatorWritesAndStartsAgainOnADiskThatOthersKeepFull(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	n := c.nodes[0]
	c.must(os.Mkdir(n.Member.Dir, 0o700))
	if err := unix.Mount("disk", n.Member.Dir, "tmpfs", 0, "size=300m"); err != nil {
		t.Skip("cannot mount a disk:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(n.Member.Dir, unix.MNT_DETACH) }) // It goes with the last process that uses it.
	other, err := os.Create(filepath.Join(n.Member.Dir, "other"))
	c.must(err)
	defer other.Close()
	fill := func() {
		for block := make([]byte, 1<<20); ; {
			if _, err := other.Write(block); err != nil {
				return
			}
		}
	}
	c.start(n)
	c.eventually("it to keep some room", func() bool {
		info, err := os.Stat(filepath.Join(n.Member.Dir, "ledger", "reserve"))
		return err == nil && aside.Of(info) > 0
	})
	fill()
	c.write(n, 500)
	if strings.Contains(n.log(), "is full") {
		t.Error("it has run out of room")
	}
	c.signal(unix.SIGTERM, n)
	c.awaitExit(n)
	fill()
	c.start(n)
	c.check(n)
}
