package fixity

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A draft is an object as it should be, which exists only as a store reads it. Each piece comes from whichever side has
// it sound, and the upload fails if none has. Between the pieces it keeps the bytes that it replaces. So it can make no copy worse.
type draft struct {
	ctx    context.Context
	object archive.Object
	old    *side // whose copy it replaces; nil if that is absent
	other  *side // it may be nil
	main   *side // for twins
	size   int64

	mu     sync.Mutex
	recent [2]chunk // a small object is read once, however often the store asks
	lost   archive.Object
}

type chunk struct {
	offset int64
	data   []byte
}

// soundPiece tries each side once. It returns nil if none has the piece.
func soundPiece(ctx context.Context, p archive.Piece, ref *wire.Ref, sides ...*side) []byte {
	for _, s := range sides {
		if s != nil && ref != nil {
			if data, err := s.get(ctx, ref); err == nil && p.IsSound(data) {
				return data
			}
		}
	}
	return nil
}

// measure trusts the other side, unless that could cut off the records of another file.
func (d *draft) measure() error {
	d.size = d.object.End()
	for i, s := range []*side{d.other, d.old} {
		if s != nil && (i == 0 && !d.object[len(d.object)-1].Last || d.object[0].Shared) {
			size, err := s.size(d.ctx, d.object)
			if d.size = max(d.size, size); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadAt implements io.ReaderAt.
func (d *draft) ReadAt(p []byte, offset int64) (read int, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for read < len(p) {
		c, err := d.chunkAt(offset + int64(read))
		if err != nil {
			return read, err
		}
		read += copy(p[read:], c.data[offset+int64(read)-c.offset:])
	}
	return read, nil
}

func (d *draft) chunkAt(at int64) (c chunk, err error) {
	for _, c := range d.recent {
		if c.offset <= at && at < c.offset+int64(len(c.data)) {
			return c, nil
		}
	}
	o := d.object
	switch i := sort.Search(len(o), func(i int) bool { return o[i].Offset+o[i].Length > at }); {
	case i < len(o) && o[i].Offset <= at:
		if c = (chunk{o[i].Offset, soundPiece(d.ctx, o[i], o[i].Ref, d.other, d.old)}); c.data == nil {
			c.data = soundPiece(d.ctx, o[i], o[i].Twin, d.main)
		}
		if c.data == nil && d.old != nil && d.other != nil {
			c.data = combinedPiece(d.ctx, o[i], d.old, d.other)
		}
		if c.data == nil {
			d.lost, err = o[i:i+1], fmt.Errorf("no sound copy of %s at %d can be read", o.Name(), c.offset)
		}
	case i < len(o):
		c, err = d.between(at, o[i].Offset)
	case at < d.size:
		c, err = d.between(at, d.size)
	default:
		err = io.EOF
	}
	if err == nil {
		d.recent = [2]chunk{c, d.recent[0]}
	}
	return c, err
}

// between reads bytes whose checksum is not known here, and so reads them twice.
func (d *draft) between(at, end int64) (c chunk, err error) {
	ref := &wire.Ref{Object: d.object.Name(), Offset: at, Length: min(end-at, pack.SpanBytes)}
	err = fmt.Errorf("no copy of %s is whole", ref.Object)
	for _, s := range []*side{d.old, d.other} {
		if s == nil {
			continue
		}
		first, failure := s.get(d.ctx, ref)
		second, again := s.get(d.ctx, ref)
		if failure == nil && again == nil && bytes.Equal(first, second) {
			return chunk{at, first}, nil
		} else if failure == nil || again == nil {
			return c, fmt.Errorf("%s: %w", ref.Object, pack.ErrGarbled)
		} else if !isLacking(again) && s.answers(d.ctx) != nil {
			return c, again
		}
	}
	return c, err
}
