package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A product is the part of an output that is worth keeping.
type product struct {
	format Format
	at     mark
	sum    uint32 // of the content
	head   []byte // of a WACZ: what comes before the archive
	total  Counts // of a report
	body   []piece
}

// A piece is a run of an output's bytes. Each reader opens it for itself.
type piece struct {
	size int64
	open func() (io.ReadSeeker, error)
}

func bytesPiece(data []byte) piece {
	return piece{int64(len(data)), func() (io.ReadSeeker, error) { return bytes.NewReader(data), nil }}
}

// An Output is one version of one format. It is an io.ReadSeekCloser.
type Output struct {
	Version int64
	// Tag differs between outputs that differ, even if they are of the same
	// version: nodes may run different releases.
	Tag  string
	Size int64

	pieces  []piece
	offset  int64
	current io.Reader // the rest of the piece at offset
	archive io.ReadSeekCloser
	release func()
}

func (o *Output) assemble(ctx context.Context, c Crawl, cat *catalog, p *product) error {
	sum := p.sum
	switch p.format {
	case FormatLog:
		o.add(cat.log.piece(p.at.logBytes))
	case FormatWACZ:
		o.add(bytesPiece(p.head), o.archivePiece(ctx, c, 0, p.at.offset))
	case FormatReport:
		opening, err := openReport(c, p.total)
		if err != nil {
			return err
		}
		o.add(bytesPiece(opening))
		sum = crc32.Update(sum, crc32.IEEETable, opening)
	}
	o.add(p.body...)
	o.Version, o.Tag = p.at.offset, fmt.Sprintf("%d-%08x", p.at.offset, sum)
	return nil
}

func (o *Output) add(pieces ...piece) {
	for _, p := range pieces {
		o.pieces, o.Size = append(o.pieces, p), o.Size+p.size
	}
}

// archivePiece opens the archive only once it is read, which most of a replay
// tool's first requests never do.
func (o *Output) archivePiece(ctx context.Context, c Crawl, start, size int64) piece {
	return piece{size, func() (_ io.ReadSeeker, err error) {
		if o.archive == nil {
			if o.archive, err = c.Open(ctx); err != nil {
				return nil, err
			}
		}
		_, err = o.archive.Seek(start, io.SeekStart)
		return o.archive, err
	}}
}

// Read implements io.Reader.
func (o *Output) Read(p []byte) (int, error) {
	within := o.offset
	for _, piece := range o.pieces {
		if within >= piece.size {
			within -= piece.size
			continue
		}
		if o.current == nil {
			r, err := piece.open()
			if err == nil {
				_, err = r.Seek(within, io.SeekCurrent)
			}
			if err != nil {
				return 0, err
			}
			o.current = r
		}
		n, err := o.current.Read(p[:min(int64(len(p)), piece.size-within)])
		o.offset += int64(n)
		if within+int64(n) == piece.size {
			o.current, err = nil, nil
		} else if err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		return n, err
	}
	return 0, io.EOF
}

// Seek implements io.Seeker.
func (o *Output) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += o.offset
	case io.SeekEnd:
		offset += o.Size
	}
	if offset < 0 {
		return 0, errors.New("seek before the start of the output")
	}
	o.offset, o.current = offset, nil
	return offset, nil
}

// Close lets the cache drop the output. It must be called once.
func (o *Output) Close() error {
	if o.release != nil {
		o.release()
	}
	if o.archive != nil {
		return o.archive.Close()
	}
	return nil
}
