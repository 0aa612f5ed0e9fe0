package export

import (
	"bufio"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"sync"
)

const (
	blockBytes = 128 << 10

	// maxLineBytes is beyond any line: a record's fields are cut at maxFieldBytes.
	maxLineBytes = 1 << 20
)

// A spill is bytes that one goroutine appends and any may read from any offset.
// Whole blocks lie compressed and checksummed in a file, so a small one needs none.
type spill struct {
	files *fileSet
	file  *os.File
	size  int64  // for the writer alone, like sum
	sum   uint32 // CRC-32

	mu   sync.Mutex
	ends []int64 // of the blocks in the file
	rest []byte  // after them
}

// Write keeps all of p even when it fails, and the next call tries the disk again.
func (s *spill) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	s.sum = crc32.Update(s.sum, crc32.IEEETable, p)
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.rest = append(s.rest, p...); len(s.rest) >= blockBytes; {
		if err := s.writeBlock(); err != nil {
			return len(p), err
		}
	}
	return len(p), nil
}

func (s *spill) writeBlock() error {
	if s.file == nil {
		if err := s.files.create(s); err != nil {
			return err
		}
	}
	block := s.files.cache.encoder.EncodeAll(s.rest[:blockBytes], nil)
	if err := s.files.reserve(s, int64(len(block))); err != nil {
		return err
	}
	start := s.startOf(len(s.ends))
	if _, err := s.file.WriteAt(block, start); err != nil {
		return err
	}
	s.ends = append(s.ends, start+int64(len(block)))
	s.rest = s.rest[:copy(s.rest, s.rest[blockBytes:])]
	return nil
}

func (s *spill) startOf(block int) int64 {
	if block == 0 {
		return 0
	}
	return s.ends[block-1]
}

// block appends the content of a block to buffer.
func (s *spill) block(buffer []byte, i int) ([]byte, error) {
	s.mu.Lock()
	if i >= len(s.ends) {
		defer s.mu.Unlock()
		return append(buffer, s.rest[(i-len(s.ends))*blockBytes:]...), nil
	}
	start, end := s.startOf(i), s.ends[i]
	s.mu.Unlock()
	stored := make([]byte, end-start)
	if _, err := s.file.ReadAt(stored, start); err != nil {
		return nil, fmt.Errorf("read the export cache: %w", err)
	}
	return s.files.cache.decoder.DecodeAll(stored, buffer)
}

// reader returns the first size bytes, which must have been written.
func (s *spill) reader(size int64) *io.SectionReader {
	return io.NewSectionReader(&spillReader{spill: s, index: -1}, 0, size)
}

func (s *spill) piece(size int64) piece {
	return piece{size, func() (io.ReadSeeker, error) { return s.reader(size), nil }}
}

// lines yields the lines in the first size bytes, each valid until the next.
func (s *spill) lines(size int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		lines := s.scanner(size)
		for lines.Scan() && lines.Err() == nil {
			if !yield(lines.Bytes(), nil) {
				return
			}
		}
		if lines.Err() != nil {
			yield(nil, lines.Err())
		}
	}
}

func (s *spill) scanner(size int64) *bufio.Scanner {
	lines := bufio.NewScanner(s.reader(size))
	lines.Buffer(nil, maxLineBytes)
	return lines
}

// A spillReader remembers the block that it read last.
type spillReader struct {
	spill *spill
	index int
	block []byte
}

func (r *spillReader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if index := int(at / blockBytes); index != r.index {
			r.index = -1
			if r.block, err = r.spill.block(r.block[:0], index); err != nil {
				return n, err
			}
			r.index = index
		}
		n += copy(p[n:], r.block[at%blockBytes:])
	}
	return n, nil
}
