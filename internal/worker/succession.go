package worker

// A worker that is started again ends its predecessor's lease, which would otherwise
// keep that one's hosts from every crawl until it expired. Two things must be certain.
//
// The predecessor is dead. It noted its lease in a file that it kept locked, and this
// process has the lock of that very file under the same running kernel.
//
// No borrower has a request of its open. A worker lends nothing until the ledger knows
// that it lends. If the ledger has that word, the successor waits until any loan has run out.

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// lendingLinger is how long a worker stays known as a lender after a borrower last
// called. It is much longer than a loan, so that the ledger sees few changes.
const lendingLinger = 30 * time.Second

// A Succession links the processes that run one worker, one after the other. It may be zero.
type Succession struct {
	Dead string             // the lease of a process that is certain to have ended
	Note func(lease string) // keeps a lease for the next process
}

// successionAt keeps the lease in the directory's lock, which the caller holds. A copy of
// the directory, or of the whole disk, says nothing of the process that uses the original,
// so the note names the file and the kernel. Only Linux has a name for that.
func successionAt(lock *os.File) Succession {
	var file syscall.Stat_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || syscall.Fstat(int(lock.Fd()), &file) != nil {
		return Succession{}
	}
	place := fmt.Sprintf("%s %d %d ", strings.TrimSpace(string(boot)), file.Dev, file.Ino)
	s := Succession{Note: func(lease string) {
		_, _ = lock.WriteAt([]byte(place+lease+"\n"), 0) // without the note, the lease expires
	}}
	text := make([]byte, 1024)
	n, _ := lock.ReadAt(text, 0)
	if line, _, whole := strings.Cut(string(text[:n]), "\n"); whole && strings.HasPrefix(line, place) {
		s.Dead = line[len(place):]
	}
	return s
}

// bury ends the lease of a process that had died by a time.
func (t *tenure) bury(lease string, died time.Time) {
	request := &wire.LeaveRequest{Lease: lease}
	for until := died.Add(leaseMargin); wait.Sleep(t.ctx, time.Until(until)); {
		until = died.Add(partition.LoanSilence + leaseMargin)
		var reply *wire.LeaveReply
		err := t.insist(func(ctx context.Context, c rpc.LedgerClient) (err error) {
			request.UnlessLending = time.Now().Before(until)
			reply, err = c.Leave(ctx, request)
			return err
		})
		if err != nil || !reply.Refused {
			return
		}
	}
}

// lending keeps wire.Lease.Lending.
type lending struct {
	mu         sync.Mutex
	count      int64 // odd while borrowers may be lent to
	recorded   int64 // the highest count that the ledger has acknowledged
	lastCalled time.Time
}

// ask notes a borrower's call. It may be given time only if the ledger knows, which
// takes a renewal if this is news.
func (l *lending) ask(now time.Time) (known, news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	news = l.count%2 == 0
	l.count, l.lastCalled = l.count|1, now
	return l.recorded == l.count, news
}

// declare returns the count for a renewal.
func (l *lending) declare(now time.Time) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count%2 == 1 && now.Sub(l.lastCalled) > lendingLinger {
		l.count++
	}
	return l.count
}

func (l *lending) acknowledged(count int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recorded = max(l.recorded, count)
}

// lendable is for how long a borrower that calls now may be allowed to have requests open.
func (t *tenure) lendable(now time.Time) time.Duration {
	known, news := t.lending.ask(now)
	if news {
		t.renewNow.raise()
	}
	if !known {
		return 0
	}
	return t.permit.left()
}
