package pipeline

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"sync"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/scratch"
)

// A recordFile collects one response's records: in memory up to a limit, and beyond that in a file in dir
// that has no name. A large body that goes into its record as it is stays in the response's spool instead.
type recordFile struct {
	dir         string
	memoryBytes int64
	memory      *bytes.Buffer
	file        *os.File
	toFile      *bufio.Writer
	body        *io.SectionReader // unless nil, it belongs at bodyAt among the bytes in memory
	bodyAt      int64
	checksums   pack.Splitter // of all the records, if they are large
	entries     []byte
}

var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *recordFile) isLarge() bool { return r.file != nil || r.body != nil }

// Splice implements warc.Splicer.
func (r *recordFile) Splice(body *io.SectionReader) {
	if at := int64(r.memory.Len()); !r.isLarge() && at+body.Size() > r.memoryBytes {
		r.body, r.bodyAt = body, at
		r.checksums.Write(r.memory.Bytes())
	}
}

func (r *recordFile) Write(p []byte) (int, error) {
	if r.memory == nil { // only now, so that a page holds no buffer while it waits
		r.memory = recordBuffers.Get().(*bytes.Buffer)
	}
	switch {
	case r.body != nil:
		ofBody := min(int64(len(p)), max(0, r.bodyAt+r.body.Size()-r.checksums.Size()))
		r.memory.Write(p[ofBody:])
		return r.checksums.Write(p)
	case r.file != nil:
	case int64(r.memory.Len()+len(p)) <= r.memoryBytes:
		return r.memory.Write(p)
	default:
		if err := r.spill(); err != nil {
			return 0, err
		}
	}
	return r.toFile.Write(p)
}

func (r *recordFile) spill() error {
	file, err := scratch.File(r.dir)
	if err != nil {
		return err
	}
	r.file, r.toFile = file, bufio.NewWriterSize(io.MultiWriter(file, &r.checksums), 64<<10)
	_, err = r.memory.WriteTo(r.toFile)
	return err
}

// finish takes the entry of the records that have been written.
func (r *recordFile) finish(entry *index.Entry) error {
	r.entries = entry.Append(make([]byte, 0, 256))
	if r.file == nil {
		return nil
	}
	return r.toFile.Flush()
}

// ReadAt implements io.ReaderAt for large records, once they are finished.
func (r *recordFile) ReadAt(p []byte, offset int64) (read int, _ error) {
	if r.file != nil {
		return r.file.ReadAt(p, offset)
	}
	before, after := r.memory.Bytes()[:r.bodyAt], r.memory.Bytes()[r.bodyAt:]
	read = copy(p, before[min(offset, r.bodyAt):])
	if at := offset + int64(read) - r.bodyAt; read < len(p) && at < r.body.Size() {
		n, err := r.body.ReadAt(p[read:], at)
		if read += n; read < len(p) && at+int64(n) < r.body.Size() {
			return read, err
		}
	}
	if at := offset + int64(read) - r.bodyAt - r.body.Size(); read < len(p) {
		read += copy(p[read:], after[min(at, int64(len(after))):])
	}
	if read < len(p) {
		return read, io.EOF
	}
	return read, nil
}

func (r *recordFile) close() {
	if r.memory != nil {
		r.memory.Reset()
		recordBuffers.Put(r.memory)
	}
	if r.file != nil {
		r.file.Close()
	}
}
