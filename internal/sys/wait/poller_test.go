package wait

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// With runtime.Gosched in the place of Yield, the reader waits for Go's next look at the network, 10 ms on.
func TestWorkThatYieldsLetsAResponseBeRead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := must(NewPoller())
	defer p.Close()
	p.created = p.created.Add(-time.Hour)
	for range 20 {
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
			t.Error("the work went on, and the response was not read")
		}
		socket.Close()
		site.Close()
	}
	p.Close()
	p.polled.Store(0)
	p.Yield() // it must not block
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
