package growth

import (
	"sync"
	"testing"
)

func TestWhatAPoolHasIsNotCountedAgain(t *testing.T) {
	const size = 1 << 20
	pool := sync.Pool{New: func() any { return new([size]byte) }}
	bytes := Allocated(func() {
		for range 2000 {
			pool.Put(pool.Get())
		}
	})
	// A goroutine that moves to another processor finds an empty pool there.
	if bytes > 100*size || bytes < size && !detectsRaces() {
		t.Errorf("%d bytes", bytes)
	}
}
