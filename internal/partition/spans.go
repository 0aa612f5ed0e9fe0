package partition

import (
	"encoding/binary"

	"github.com/harborlight/fairshare/internal/wire"
)

// A spanList holds spans in about 27 bytes each, where the messages take 250. A polite crawl gets a span
// each second for half an hour before it is sealed, and a worker may hold a thousand such crawls.
// The encoding is never stored or sent. The zero value is empty.
type spanList struct {
	data  []byte
	count int
	last  spanContext
}

// A spanContext is what the next span is encoded against.
type spanContext struct {
	end                   int64
	object, entriesObject string
}

const (
	spanContinued = 1 << iota
	spanHasEntries
)

// with returns the list followed by more spans. The list itself stays valid, but only one longer one can be made of it.
func (l spanList) with(spans []*wire.Span) spanList {
	for _, s := range spans {
		var flags byte
		if s.Continued {
			flags |= spanContinued
		}
		if s.Entries != nil {
			flags |= spanHasEntries
		}
		l.data = binary.AppendVarint(append(l.data, flags), s.Start-l.last.end)
		l.data = appendRef(l.data, s.Ref, &l.last.object)
		if s.Entries != nil {
			l.data = appendRef(l.data, s.Entries, &l.last.entriesObject)
		}
		l.count, l.last.end = l.count+1, s.Start+s.Ref.Length
	}
	return l
}

// appendRef writes only what the object's name adds to the previous one.
func appendRef(data []byte, ref *wire.Ref, previous *string) []byte {
	shared := 0
	for shared < min(len(ref.Object), len(*previous)) && ref.Object[shared] == (*previous)[shared] {
		shared++
	}
	*previous = ref.Object
	for _, n := range [...]int64{ref.Offset, ref.Length, int64(shared), int64(len(ref.Object) - shared)} {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return binary.LittleEndian.AppendUint32(append(data, ref.Object[shared:]...), ref.Crc)
}

// all returns the spans as new messages.
func (l spanList) all() []*wire.Span {
	spans, rest := make([]*wire.Span, l.count), l.data
	var last spanContext
	for i := range spans {
		flags := rest[0]
		distance, n := binary.Varint(rest[1:])
		s := &wire.Span{Start: last.end + distance, Continued: flags&spanContinued != 0}
		s.Ref, rest = cutRef(rest[1+n:], &last.object)
		if flags&spanHasEntries != 0 {
			s.Entries, rest = cutRef(rest, &last.entriesObject)
		}
		spans[i], last.end = s, s.Start+s.Ref.Length
	}
	return spans
}

func cutRef(data []byte, previous *string) (_ *wire.Ref, rest []byte) {
	next := func() int64 {
		value, n := binary.Uvarint(data)
		data = data[n:]
		return int64(value)
	}
	ref := &wire.Ref{Offset: next(), Length: next()}
	shared, added := next(), next()
	*previous = (*previous)[:shared] + string(data[:added])
	ref.Object, ref.Crc = *previous, binary.LittleEndian.Uint32(data[added:])
	return ref, data[added+4:]
}
