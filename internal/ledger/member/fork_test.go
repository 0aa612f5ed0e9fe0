package member_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// Go tries out pidfds once in a process, with a child that ignores syscall.ForkLock and so could copy the lock of a new log.
func TestGosOwnFirstChildComesBeforeAMemberWritesItsLog(t *testing.T) {
	const fresh = "FAIRSHARE_TEST_FRESH_PROCESS"
	if os.Getenv(fresh) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), fresh+"=1")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	children := func() (usage syscall.Rusage) {
		if err := syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage); err != nil {
			t.Fatal(err)
		}
		return usage
	}
	startAll(t, inProcess(t, 1)...)
	before := children()
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		defer self.Release()
	}
	if children() != before {
		t.Error("that child came after the member had started, and so could have come while it wrote its log")
	}
}
