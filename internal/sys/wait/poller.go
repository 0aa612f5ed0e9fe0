package wait

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// PollInterval is the longest that computing should keep the network waiting.
const PollInterval = time.Millisecond

// A Poller makes computing give way to the network.
//
// Go asks which sockets are ready only when it has nothing else to run, or else
// every 10 to 20 ms, and a goroutine that calls runtime.Gosched is something to run. So
// on a busy core each response lies unread for that long, with its slot held. Whoever
// calls Yield waits for a descriptor of its own instead: it goes on when all others
// have run and the network has been polled, and no sooner, but leaves no time idle.
//
// A nil Poller is for simulations, which have no sockets.
type Poller struct {
	reader, writer *os.File // the ends of a pipe
	raw            syscall.RawConn
	created        time.Time
	polled         atomic.Int64 // nanoseconds after created
}

// NewPoller returns a Poller, which holds two descriptors until Close.
func NewPoller() (*Poller, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("poller: %w", err)
	}
	p := &Poller{reader: reader, writer: writer, created: time.Now()}
	p.raw, err = reader.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close makes Yield return at once from now on.
func (p *Poller) Close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }

// IsDue reports whether Yield would wait.
func (p *Poller) IsDue() bool {
	return p != nil && time.Since(p.created)-time.Duration(p.polled.Load()) >= PollInterval
}

// Yield lets the network go first, unless it has just had its turn. Long work
// calls it at least every millisecond, and never under a lock that requests need.
func (p *Poller) Yield() {
	if !p.IsDue() {
		return
	}
	var token [1]byte
	written := false
	// The pipe is not read before the wait, or there would be none. It fails only once it is closed.
	_ = p.raw.Read(func(fd uintptr) (done bool) {
		if !written {
			_, err := p.writer.Write(token[:])
			written = true
			return err != nil
		}
		_, _ = syscall.Read(int(fd), token[:])
		return true
	})
	runtime.Gosched() // for those that the same poll has woken
	p.polled.Store(int64(time.Since(p.created)))
}
