package fetch

import (
	"bytes"
	"fmt"
	"io"
	"math/bits"
	"os"
	"sync"

	"github.com/harborlight/fairshare/internal/sys/scratch"
)

// MemoryBytes is the most that a response holds in memory. A larger one lies in a file.
const MemoryBytes = 512 << 10

// smallBytes is enough for most responses. Buffers double from there, and larger ones than 2 MiB are not kept.
const smallBytes, bufferSizes = 64 << 10, 6

// A response of up to tinyBytes is copied out of its buffer, since thousands of them may wait for the CPU.
const tinyBytes = 2 << 10

// storage lends out the memory and the files that responses are kept in.
type storage struct {
	dir                 string
	buffers             [bufferSizes]sync.Pool // of *[]byte
	inputs, gzipReaders sync.Pool
}

func newStorage(dir string) (*storage, error) {
	if dir != "" {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrSpool, err)
		}
	}
	return &storage{dir: dir}, nil
}

// buffer returns an empty one with room for size bytes.
func (s *storage) buffer(size int) []byte {
	class := bits.Len(uint(max(size-1, 0) / smallBytes))
	if class >= bufferSizes {
		return make([]byte, 0, size)
	}
	if buffer, ok := s.buffers[class].Get().(*[]byte); ok {
		return *buffer
	}
	return make([]byte, 0, smallBytes<<class)
}

// grow moves buffer, which is nil or full, into a larger one.
func (s *storage) grow(buffer []byte) []byte {
	defer s.release(buffer)
	if len(buffer) > smallBytes { // Few get so far, and those may be of any size.
		return append(s.buffer(MemoryBytes), buffer...)
	}
	return append(s.buffer(len(buffer)+1), buffer...)
}

func (s *storage) release(buffer []byte) {
	for class := range s.buffers {
		if cap(buffer) == smallBytes<<class {
			s.buffers[class].Put(new(buffer[:0]))
		}
	}
}

// A spool holds the bytes of a response: those in file, and then those in tail.
// After finish, one of the two holds them all.
type spool struct {
	storage   *storage
	file      *os.File
	fileBytes int64
	tail      []byte
	lean      bool // it goes on in a file with a small buffer, since a copy of its header takes the memory

	reserve func(size int64) error // if set, asked before the file grows
	yield   func()                 // if set, called before each read of a finished spool
}

// fill reads once from r, and returns what that added to the end of tail.
func (s *spool) fill(r io.Reader) ([]byte, error) {
	if len(s.tail) == MemoryBytes || s.lean && len(s.tail) >= smallBytes {
		if err := s.flush(); err != nil {
			return nil, err
		}
		if s.lean {
			s.storage.release(s.tail)
			s.tail = s.storage.buffer(smallBytes)
		}
	} else if len(s.tail) == cap(s.tail) {
		s.tail = s.storage.grow(s.tail)
	}
	old := len(s.tail)
	n, err := r.Read(s.tail[old:cap(s.tail)])
	s.tail = s.tail[:old+n]
	return s.tail[old:], err
}

func (s *spool) flush() (err error) {
	if s.reserve != nil {
		err = s.reserve(int64(len(s.tail)))
	}
	if err == nil && s.file == nil {
		s.file, err = scratch.File(s.storage.dir)
	}
	if err == nil {
		_, err = s.file.Write(s.tail)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	s.fileBytes += int64(len(s.tail))
	s.tail = s.tail[:0]
	return nil
}

// finish drops the last surplus bytes of tail, which are no part of the response.
func (s *spool) finish(surplus int) error {
	s.tail = s.tail[:len(s.tail)-surplus]
	if s.file == nil {
		if buffer := s.tail; len(buffer) <= tinyBytes {
			s.tail = bytes.Clone(buffer)
			s.storage.release(buffer)
		}
		return nil
	}
	err := s.flush()
	s.storage.release(s.tail)
	s.tail = nil
	return err
}

func (s *spool) size() int64 { return s.fileBytes + int64(len(s.tail)) }

// from reads a finished spool from offset on.
func (s *spool) from(offset int64) (r io.Reader) {
	if s.file == nil {
		r = bytes.NewReader(s.tail[offset:])
	} else {
		r = io.NewSectionReader(spoolFile{s.file}, offset, s.fileBytes-offset)
	}
	if s.yield != nil {
		return pacedReader{r, s.yield}
	}
	return r
}

// A pacedReader yields before each read, and keeps reads short.
type pacedReader struct {
	r     io.Reader
	yield func()
}

func (p pacedReader) Read(b []byte) (int, error) {
	p.yield()
	return p.r.Read(b[:min(len(b), smallBytes)])
}

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
	s.storage.release(s.tail)
	s.fileBytes, s.file, s.tail = s.size(), nil, nil
}

// A spoolFile marks its errors, so that they can be told from a body's own
// faults after passing through a decompressor.
type spoolFile struct{ file *os.File }

func (f spoolFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(p, offset)
	if err != nil { // Even EOF: nothing asks for more than was written.
		err = fmt.Errorf("%w: %v", ErrSpool, err)
	}
	return n, err
}
