package worker

import (
	"os"
	"runtime"
	"testing"
)

func TestOnlyTheSameLockProvesThatALeaseIsDead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems leave the lease to expire")
	}
	claim := func(dir string) (Succession, *os.File) {
		lock, err := claimDir(dir)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { lock.Close() })
		return successionAt(lock), lock
	}
	dir, copied := t.TempDir(), t.TempDir()
	first, lock := claim(dir)
	first.Note("w0.a-longer-one")
	first.Note("w0.last")
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if twin, _ := claim(copied); first.Dead != "" || twin.Dead != "" {
		t.Errorf("a new directory ends the lease %q, and the copy of a live one %q", first.Dead, twin.Dead)
	}
	lock.Close()
	if next, _ := claim(dir); next.Dead != "w0.last" {
		t.Errorf("the successor ends the lease %q", next.Dead)
	}
}
