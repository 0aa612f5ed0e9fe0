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

// A recordFile collects one response's records: in memory up to pack.LargeBytes, and
// beyond that in a file in dir that has no name.
type recordFile struct {
	dir       string
	memory    *bytes.Buffer
	file      *os.File
	toFile    *bufio.Writer
	checksums pack.Splitter // of the records in the file
	entries   []byte
}

var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *recordFile) Write(p []byte) (int, error) {
	if r.memory == nil { // only now, so that a page holds no buffer while it waits
		r.memory = recordBuffers.Get().(*bytes.Buffer)
	}
	if r.file == nil && r.memory.Len()+len(p) <= pack.LargeBytes {
		return r.memory.Write(p)
	}
	if r.file == nil {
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

// finish adds the entry of the records that have been written.
func (r *recordFile) finish(entry *index.Entry) error {
	r.entries = entry.Append(make([]byte, 0, 256))
	if r.file == nil {
		return nil
	}
	return r.toFile.Flush()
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
