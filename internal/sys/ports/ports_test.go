package ports

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

const host = "127.0.0.1"

func TestReservedPortsAreNobodyElses(t *testing.T) {
	r, err := Reserve(host, 4)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Release()
	for first := r.First - 3; first < r.First+4; first++ {
		if other, err := reserveAt(host, first, 4); err == nil {
			other.Release()
			t.Errorf("ports from %d were reserved over those from %d", first, r.First)
		}
	}
}

func TestReservedPortsCanBeBoundWhileProcessesAreStarted(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var forkers sync.WaitGroup
	defer forkers.Wait()
	defer stop()
	for range 2 {
		forkers.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // only the fork matters
			}
		})
	}
	for range 2000 {
		r, err := Reserve(host, 1)
		if err != nil {
			t.Fatal(err)
		}
		if listener, err := net.Listen("tcp", address(host, r.First)); err != nil {
			t.Error(err)
		} else {
			listener.Close()
		}
		r.Release()
	}
}
