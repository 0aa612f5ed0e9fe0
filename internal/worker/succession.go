package worker

// A worker that is started again ends its predecessor's lease, which would otherwise keep
// that one's hosts from every crawl until it expired. It must be certain that the predecessor
// is dead. That is so if the predecessor noted its lease in a file that it kept locked, and
// this process has the lock of that very file under the same running kernel.
// The predecessor's borrowers may be alive: session.Client.EndDeadLease allows for them.

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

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
