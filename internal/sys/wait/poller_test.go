package wait

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// With runtime.Gosched in the place of Yield, the reader waits for Go's next look at the network, 10 ms on.
//
// That look is taken by a thread of Go's own. If the kernel stops it just after it has found the response, the reader
// waits for it whatever Yield does. That happens in about one round of a million on busy cores, so two may be late.
func TestWorkThatYieldsLetsAResponseBeRead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const pollers, rounds, mayBeLate = 50, 20, 2 // many pollers, so that a fault in the first round of each is too much
	late := 0
	for range pollers {
		late += lateRounds(t, rounds)
	}
	if late > mayBeLate {
		t.Errorf("in %d rounds of %d the work went on, and the response was not read", late, pollers*rounds)
	}
}

// lateRounds counts the rounds in which yielding to a new Poller leaves a response unread.
func lateRounds(t *testing.T, rounds int) (late int) {
	p := must(NewPoller())
	defer p.Close()
	p.created = p.created.Add(-time.Hour)
	for range rounds {
		socket, site, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		var calls atomic.Int32 // the first comes before the reader waits, the second after
		go must(socket.SyscallConn()).Read(func(uintptr) bool { return calls.Add(1) == 2 })
		for calls.Load() == 0 {
			runtime.Gosched()
		}
		must(site.WriteString("HTTP"))
		for range 2 { // one poll may wake us before the reader
			p.polled.Store(0)
			p.Yield()
		}
		if calls.Load() != 2 {
			late++
		}
		socket.Close()
		site.Close()
	}
	p.Close()
	p.polled.Store(0)
	p.Yield() // it must not block
	return late
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
