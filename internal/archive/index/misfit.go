package index

import (
	"bufio"
	"bytes"
	"io"
)

// slackBytes is by how much a record's stated length may be wrong, without costing the records after it.
// Nothing is looked for any further away, since a page could forge the beginning of a record.
const slackBytes = 128

// A blockReader reads the block of another program's record. If its length is a little wrong, it fails with errMisfit at the next record.
type blockReader struct {
	text    *bufio.Reader
	left    int64
	checked bool
}

func (b *blockReader) Read(p []byte) (int, error) {
	if !b.checked && b.left <= slackBytes {
		if b.checked = true; b.passMisfit() {
			return 0, errMisfit
		}
	}
	room := b.left
	if !b.checked {
		room -= slackBytes
	} else if room == 0 {
		return 0, io.EOF
	}
	n, err := b.text.Read(p[:min(int64(len(p)), room)])
	b.left -= int64(n)
	return n, err
}

func (b *blockReader) passMisfit() bool {
	const seam = "\r\n\r\nWARC/1."
	near, _ := b.text.Peek(int(b.left) + slackBytes + len(seam)) // The next read meets the error again.
	if after := bytes.TrimLeft(near[min(len(near), int(b.left)):], "\r\n"); bytes.HasPrefix([]byte("WARC/"), after[:min(len(after), len("WARC/"))]) {
		return false
	}
	at := bytes.LastIndex(near, []byte(seam))
	if at >= 0 {
		_, _ = b.text.Discard(at + len("\r\n\r\n")) // It has been peeked at.
	}
	return at >= 0
}
