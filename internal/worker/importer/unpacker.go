package importer

// This file lets package zip read at any offset of a stream that can only be unpacked from its start.

import (
	"bytes"
	"io"
)

// An unpacker reads a stream at any offset. It begins again to go back, but keeps the pass that it has left.
// A ZIP within a ZIP is listed by one pass and read by the other, so a series of those does not begin again for each.
type unpacker struct {
	open           func() (io.Reader, error)
	content, other *counter
}

func (u *unpacker) ReadAt(p []byte, offset int64) (int, error) {
	reaches := func(pass *counter) bool { return pass != nil && pass.n <= offset }
	if !reaches(u.content) || reaches(u.other) && u.other.n > u.content.n {
		u.content, u.other = u.other, u.content
	}
	if !reaches(u.content) {
		u.content = nil // Its window is free before the next is made.
		content, err := u.open()
		if err != nil {
			return 0, err
		}
		u.content = &counter{Reader: content}
	}
	if _, err := io.CopyN(io.Discard, u.content, offset-u.content.n); err != nil {
		return 0, err
	}
	n, err := io.ReadFull(u.content, p)
	if err == io.ErrUnexpectedEOF {
		err = io.EOF
	}
	return n, err
}

// A skimmed stream has been read once, and its first and last bytes have been kept. They suffice to list a ZIP,
// so its unpacker need not go back, which would mean unpacking every layer around the ZIP again.
type skimmed struct {
	rest       unpacker
	head, tail []byte
	size       int64
}

// skim reads content to its end. Open gives the same bytes again.
func skim(content io.Reader, open func() (io.Reader, error)) (*skimmed, error) {
	s := &skimmed{rest: unpacker{open: open}}
	_, err := io.Copy(s, content)
	return s, err
}

func (s *skimmed) Write(p []byte) (int, error) {
	s.head = append(s.head, p[:min(len(p), sniffBytes-len(s.head))]...)
	if len(s.tail) > 2*maxDirectoryBytes {
		s.tail = append(s.tail[:0], s.tail[len(s.tail)-maxDirectoryBytes:]...)
	}
	s.tail, s.size = append(s.tail, p...), s.size+int64(len(p))
	return len(p), nil
}

func (s *skimmed) ReadAt(p []byte, offset int64) (int, error) {
	if tailAt := s.size - int64(len(s.tail)); offset >= tailAt {
		return bytes.NewReader(s.tail).ReadAt(p, offset-tailAt)
	} else if offset+int64(len(p)) <= int64(len(s.head)) {
		return bytes.NewReader(s.head).ReadAt(p, offset)
	}
	return s.rest.ReadAt(p, offset)
}

// forget frees the kept bytes once the ZIP is listed, since each of its parts still refers to the stream.
func (s *skimmed) forget() { s.head, s.tail = nil, nil }
