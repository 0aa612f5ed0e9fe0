// Package filelock keeps two processes from using one directory.
package filelock

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// ErrHeld means that the lock was not to be had in time.
var ErrHeld = errors.New("another process holds it")

// Take takes a lock that lasts until every process that has the file open,
// children included, has closed it or died. It waits a little, because a process
// that has just been killed takes a moment to let go.
func Take(ctx context.Context, path string, patience time.Duration) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return f, nil
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			if time.Now().Before(deadline) && ctx.Err() == nil {
				continue
			}
			err = ErrHeld
		}
		f.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
}
