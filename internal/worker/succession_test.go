package worker

import (
	"os"
	"runtime"
	"testing"
	"time"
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
		t.Errorf("a new directory buries %q, and the copy of a live one %q", first.Dead, twin.Dead)
	}
	lock.Close()
	if next, _ := claim(dir); next.Dead != "w0.last" {
		t.Errorf("the successor buries %q", next.Dead)
	}
}

func TestNothingIsLentUntilTheLedgerKnows(t *testing.T) {
	var l lending
	now := time.Now()
	for range 2 {
		before := l.declare(now)
		if known, news := l.ask(now); before%2 == 1 || known || !news {
			t.Fatalf("count %d; at the first call, known is %v and news %v", before, known, news)
		}
		l.acknowledged(before)
		if known, _ := l.ask(now); known {
			t.Fatal("an earlier renewal let it lend")
		}
		l.acknowledged(l.declare(now.Add(lendingLinger)))
		if known, news := l.ask(now); !known || news {
			t.Fatal("it may not lend, although the ledger knows")
		}
		now = now.Add(2 * lendingLinger)
	}
}
