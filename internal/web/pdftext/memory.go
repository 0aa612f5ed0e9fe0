package pdftext

import (
	"context"
	"sync"

	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// MostMemory is the most that PDFium ever gets for one PDF.
	MostMemory = 256 << 20
	// usualMemory is enough for most PDFs. Only one at a time may have more, and the others wait for that one.
	usualMemory = 32 << 20
)

// memories gives each instance of PDFium its memory.
type memories struct {
	large *semaphore.Weighted

	mu   sync.Mutex // is held while an instance is made, since the library does not say for whom it allocates
	next *instanceMemory
}

func newMemories() *memories { return &memories{large: semaphore.NewWeighted(1)} }

// Allocate implements experimental.MemoryAllocator.
func (m *memories) Allocate(_, _ uint64) experimental.LinearMemory { return m.next }

// with calls instantiate, whose instance gets a memory of up to limit bytes. The caller must release that.
func (m *memories) with(limit int, instantiate func() error) (*instanceMemory, error) {
	mapped, err := unix.Mmap(-1, 0, limit, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.next = &instanceMemory{mapped: mapped, large: m.large}
	if err := instantiate(); err != nil {
		m.next.release()
		return nil, err
	}
	return m.next, nil
}

// An instanceMemory grows in place, and takes only the pages that are touched. On Go's heap, each growth would leave a copy as garbage.
type instanceMemory struct {
	mapped      []byte
	large       *semaphore.Weighted
	isLarge     bool
	isExhausted bool
}

// Reallocate implements experimental.LinearMemory.
func (m *instanceMemory) Reallocate(size uint64) []byte {
	if size > uint64(len(m.mapped)) {
		m.isExhausted = true
		return nil
	}
	if size > usualMemory && !m.isLarge {
		_ = m.large.Acquire(context.Background(), 1) // That context never ends. The holder has a limit of time.
		m.isLarge = true
	}
	return m.mapped[:size:size]
}

// Free does nothing, since an instance that is being killed may still be running.
func (*instanceMemory) Free() {}

// release is for an instance that has stopped for good.
func (m *instanceMemory) release() {
	_ = unix.Munmap(m.mapped) // It fails only for what is not mapped.
	if m.isLarge {
		m.large.Release(1)
	}
}
