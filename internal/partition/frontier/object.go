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
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	storeTimeout = time.Minute
	readTries    = 4 // bad reads from the store before an object counts as damaged
	maxOpenFiles = 32

	maxObjectBytes = 1 << 32 // an index has no room for larger offsets

	// aheadBytes are downloaded after a block that a bulk job misses, while it reads piecewise.
	aheadBytes = 256 << 10
)

// ErrLost means that state which was never committed cannot be read back. The
// last commit is intact, so the frontier can be opened again.
var ErrLost = errors.New("uncommitted frontier state was lost")

// An object in the store holds tables, a shelf, or blocks of the backlog.
type object struct {
	name string
	size int64

	shelf        *wire.Shelf // if it is one
	shelvedBytes int64       // in the objects on it

	// Guarded by the frontier's lock.
	named     bool // a commit has named it
	committed bool
	shelved   bool // its shelf keeps it from now on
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
		_ = j.pool.cache.add(j, o.whole(), bytes.NewReader(data))
		return nil
	})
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
	if j.pool.cache == nil {
		return buffer, j.readStore(buffer, o, extents)
	}

	file, err := j.open(span{o, first.offset, first.offset + int64(length)})
	if err != nil {
		return nil, err
	}
	if file != nil {
		if _, err := file.ReadAt(buffer, first.offset); err == nil && intact(buffer, extents) {
			return buffer, nil
		}
		j.closeFiles()
		j.pool.cache.drop(j.f, o)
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

// An openFile stays readable if it is evicted.
type openFile struct {
	*os.File
	cached *cachedFile
}

// open returns a local file that has s, or nil if the job should ask the store.
func (j *job) open(s span) (*os.File, error) {
	open := j.files[s.object.name]
	cached := j.pool.cache.find(j, s, open.cached)
	if cached == nil {
		wanted := s
		if j.bulk && j.piecewise {
			wanted.end += aheadBytes
		} else if j.bulk {
			wanted = s.object.whole()
		}
		if err := j.download(wanted); err != nil {
			return nil, err
		}
		if cached = j.pool.cache.find(j, s, nil); cached == nil {
			return nil, nil
		}
	}
	if cached == open.cached {
		return open.File, nil
	}
	if open.File != nil || len(j.files) == maxOpenFiles {
		j.closeFiles()
	}
	file, err := os.Open(cached.path)
	if err != nil {
		j.pool.cache.remove(cached)
		return nil, nil
	}
	j.files[s.object.name] = openFile{file, cached}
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
