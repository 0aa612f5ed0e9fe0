package cli

// This file lets a later run take up a download.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"github.com/harborlight/fairshare/internal/api/client"
)

// fetchInto downloads to a path, and returns the length. It continues what an earlier run with the same id has left.
func fetchInto(ctx context.Context, c *client.Client, d client.Download, path, id string) (int64, error) {
	file, whole, err := openOutput(path, id)
	if err != nil {
		return 0, err
	}
	if file != os.Stdout {
		defer file.Close()
	}
	meter := newMeter(os.Stderr)
	defer meter.clear()
	d.To, d.Progress, d.Preparing = file, meter.showDownload, meter.showPreparation
	if whole == nil {
		return c.Download(ctx, d)
	}
	p := &part{file: file}
	switch {
	case d.SkipDamaged:
	case d.Format == "warc" && !d.Originals:
		d.Offset = soundBytes(file)
	default:
		p.openNote()
		defer p.note.Close()
		d.To, d.Offset, d.Tag, d.Began = p, p.bytes, p.tag, func(tag string) { p.tag = tag }
	}
	n, err := p.fill(ctx, c, d)
	if errors.Is(err, client.ErrChanged) {
		d.Offset, d.Tag, p.bytes, p.sum = 0, "", 0, 0
		n, err = p.fill(ctx, c, d)
	}
	if p.note != nil && (err == nil || n == 0) {
		_ = os.Remove(p.note.Name()) // One that is left does no harm.
	}
	if err == nil {
		return n, whole()
	} else if n == 0 {
		err = errors.Join(err, os.Remove(file.Name()))
	}
	return n, err
}

// A part is a file that is being downloaded. A note beside it has the version's tag, and a checksum of what has
// been written, since a power cut may keep that from the disk. Without a fitting note, a download begins anew.
type part struct {
	file, note *os.File
	tag        string
	bytes      int64
	sum        uint32
}

const noteFormat = "%d %d %q\n"

// openNote also finds out how much of the file can be kept.
func (p *part) openNote() {
	p.note, _ = os.OpenFile(p.file.Name()+".tag", os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o666) // If nil, its methods fail.
	var noted part
	if _, err := fmt.Fscanf(p.note, noteFormat, &noted.bytes, &noted.sum, &noted.tag); err != nil || noted.tag == "" {
		return
	}
	sum := crc32.NewIEEE()
	if _, err := io.CopyN(sum, p.file, noted.bytes); err == nil && sum.Sum32() == noted.sum {
		p.tag, p.bytes, p.sum = noted.tag, noted.bytes, noted.sum
	}
}

func (p *part) Write(data []byte) (int, error) {
	n, err := p.file.Write(data)
	p.bytes, p.sum = p.bytes+int64(n), crc32.Update(p.sum, crc32.IEEETable, data[:n])
	_, _ = p.note.WriteAt(fmt.Appendf(nil, noteFormat, p.bytes, p.sum, p.tag), 0) // Only a later run needs it.
	return n, err
}

func (p *part) fill(ctx context.Context, c *client.Client, d client.Download) (int64, error) {
	_, err := p.file.Seek(d.Offset, io.SeekStart)
	if err = errors.Join(err, p.file.Truncate(d.Offset)); err != nil {
		return d.Offset, err
	}
	return c.Download(ctx, d)
}
