package frontier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	storeTimeout = time.Minute
	readTries    = 4 // bad reads from the store before an object counts as damaged
	maxOpenFiles = 32

	// An object that the loader has asked the store for this often is downloaded.
	missesToDownload = 8
)

// ErrLost means that state which was never committed cannot be read back. The
// last commit is intact, so the frontier can be opened again.
var ErrLost = errors.New("uncommitted frontier state was lost")

// An object in the store holds tables, or blocks of the backlog.
type object struct {
	name string
	size int64

	// Guarded by the frontier's lock.
	named     bool // a commit has named it
	committed bool
	misses    int
}

// An extent is a checksummed run of bytes in an object.
type extent struct {
	offset, length int64
	crc            uint32
}

func extentOf(data []byte, offset int) extent {
	return extent{int64(offset), int64(len(data) - offset), checksum(data[offset:])}
}

// upload stores data as o, which must not yet be visible to other goroutines.
func (j *job) upload(o *object, data []byte) error {
	return j.wait(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if err := store.Write(ctx, j.f.cfg.Store, o.name, data); err != nil {
			return fmt.Errorf("upload %s: %w", o.name, err)
		}
		// If the disk is failing, whoever needs the copy will find out.
		_ = j.pool.cache.add(o, bytes.NewReader(data))
		return nil
	})
}

// download copies o into the cache, at the pool's rate.
func (j *job) download(o *object) error {
	j.pool.downloads.Add(1)
	j.pool.warming.Add(1)
	defer j.pool.warming.Add(-1)
	j.f.warming.Add(1)
	defer j.f.warming.Add(-1)
	return j.wait(func(ctx context.Context) error {
		for left := o.size; left > 0; left -= warmQuantumBytes {
			if err := j.pool.warm.WaitN(ctx, int(min(left, warmQuantumBytes))); err != nil {
				return err
			}
		}
		err := j.get(ctx, o, 0, o.size, func(r io.Reader) error { return j.pool.cache.add(o, r) })
		if isMissing(err) {
			return nil // It is for readStore to try again, and to judge.
		}
		return err
	})
}

// downloadSmall is for an object that costs no more to read than one of its blocks. It waits for no rate, and needs no disk.
func (j *job) downloadSmall(o *object) error {
	err := j.wait(func(ctx context.Context) error {
		return j.get(ctx, o, 0, o.size, func(r io.Reader) error { return j.pool.cache.add(o, r) })
	})
	if isMissing(err) || errors.Is(err, errDisk) {
		return nil
	}
	return err
}

func (j *job) get(ctx context.Context, o *object, offset, length int64, consume func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	r, err := j.f.cfg.Store.Get(ctx, o.name, offset, length)
	if err != nil {
		return fmt.Errorf("read %s: %w", o.name, err)
	}
	defer r.Close()
	j.f.downloadedBytes.Add(length)
	return consume(r)
}

func isMissing(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF)
}

// read returns the bytes of adjacent extents, verified, in buffer's memory.
func (j *job) read(buffer []byte, o *object, extents ...extent) ([]byte, error) {
	j.pace()
	if err := j.ctx.Err(); err != nil {
		return nil, err
	}
	first, last := extents[0], extents[len(extents)-1]
	length := int(last.offset + last.length - first.offset)
	buffer = slices.Grow(buffer[:0], length)[:length]

	file, err := j.open(o)
	if err != nil {
		return nil, err
	}
	if file != nil {
		if _, err := file.ReadAt(buffer, first.offset); err == nil && intact(buffer, extents) {
			return buffer, nil
		}
		j.closeFiles()
		j.pool.cache.drop(o)
	}
	return buffer, j.readStore(buffer, o, extents)
}

func intact(data []byte, extents []extent) bool {
	for _, e := range extents {
		if checksum(data[:e.length]) != e.crc {
			return false
		}
		data = data[e.length:]
	}
	return true
}

// open returns the local copy of o, or nil if the job should ask the store.
func (j *job) open(o *object) (*os.File, error) {
	if file := j.files[o]; file != nil {
		return file, nil
	}
	file := j.pool.cache.open(o)
	if small := o.size <= recordBlockBytes; file == nil && (j.bulk || small) {
		fetch := j.download
		if !j.bulk {
			fetch = j.downloadSmall
		}
		if err := fetch(o); err != nil {
			return nil, err
		}
		file = j.pool.cache.open(o)
	}
	if file == nil {
		j.f.noteMiss(o)
		return nil, nil
	}
	if len(j.files) == maxOpenFiles {
		j.closeFiles()
	}
	j.files[o] = file
	return file, nil
}

func (j *job) closeFiles() {
	for _, file := range j.files {
		file.Close()
	}
	clear(j.files)
}

// readStore bypasses the cache, so that a bad disk is never taken for a bad object.
func (j *job) readStore(buffer []byte, o *object, extents []extent) error {
	get := func(ctx context.Context) ([]byte, error) {
		return buffer, j.get(ctx, o, extents[0].offset, int64(len(buffer)), func(r io.Reader) error {
			_, err := io.ReadFull(r, buffer)
			return err
		})
	}
	verify := func(data []byte) error {
		if !intact(data, extents) {
			return fmt.Errorf("read %s: wrong checksum", o.name)
		}
		return nil
	}
	return j.readVerified(get, verify, func(err error) error { return j.f.unreadable(o, err) })
}

// readVerified repeats a read until its bytes pass, or it can tell that the object is damaged. A bad connection
// is never taken for that: what is wrong with an object is wrong in the same way each time.
func (j *job) readVerified(get func(context.Context) ([]byte, error), verify func([]byte) error, damaged func(error) error) error {
	return j.wait(func(ctx context.Context) error {
		wrong := map[uint32]bool{} // the checksums seen, with 0 for a missing object
		for try := 1; ; try++ {
			data, err := get(ctx)
			switch {
			case isMissing(err):
				data = nil
			case err != nil:
				return err
			default:
				err = verify(data)
			}
			if err == nil {
				return nil
			}
			wrong[checksum(data)] = true
			switch {
			case try == readTries && len(wrong) > 1:
				if garbled := j.f.cfg.Garbled; garbled != nil {
					garbled()
				}
				return err
			case try == readTries:
				return damaged(err)
			case !wait.Sleep(ctx, wait.Backoff(try, minBackoff, maxBackoff)):
				return ctx.Err()
			}
		}
	})
}

// unreadable returns the error for an object that is missing or malformed.
func (f *Frontier) unreadable(o *object, cause error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !o.committed {
		return fmt.Errorf("%w: object %s: %v", ErrLost, o.name, cause)
	}
	return fmt.Errorf("%w: object %s: %v", ErrDamaged, o.name, cause)
}

func (f *Frontier) noteMiss(o *object) {
	f.mu.Lock()
	defer f.mu.Unlock()
	o.misses++
	if o.misses >= missesToDownload {
		o.misses, f.wanted = 0, o
		f.merger.wake()
	}
}
