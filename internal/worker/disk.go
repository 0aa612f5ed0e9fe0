package worker

import (
	"crypto/rand"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/scratch"
	"github.com/harborlight/fairshare/internal/wait"
)

const (
	// A disk is well if it takes diskProbeBytes. One response may fail on a disk that
	// does, by being larger than what is free, and that is no reason to move any crawl.
	diskProbeBytes = 8 << 20
	diskProbeGap   = 2 * time.Second
)

// diskHealth is what a worker knows of its own disk. It costs nothing until a write fails.
type diskHealth struct {
	doubt signal                    // a write has failed
	since atomic.Pointer[time.Time] // the first of the probes that have failed in a row
}

func (h *diskHealth) failing() time.Duration {
	if since := h.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// watchDisk tests the disk after a write has failed, and until it works again: once
// the leader has taken the crawls away, nothing else would find that out.
func (t *tenure) watchDisk() {
	h := &t.diskHealth
	for h.failing() > 0 || h.doubt.await(t.ctx, time.Time{}) {
		if err := probeDisk(spoolDir(t.cfg.Dir)); err == nil {
			h.since.Store(nil)
		} else if h.since.CompareAndSwap(nil, new(time.Now())) {
			t.log.Warn("this worker's disk is full or failing", "error", err)
		}
		if !wait.Sleep(t.ctx, diskProbeGap) {
			return
		}
	}
}

func probeDisk(dir string) error {
	file, err := scratch.File(dir)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, diskProbeBytes) // a file system may compress zeros away
	return errors.Join(err, file.Close())
}
