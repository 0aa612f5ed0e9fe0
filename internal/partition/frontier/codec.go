package frontier

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
)

func checksum(b []byte) uint32 { return pack.Checksum(0, b) }

// appendBlock appends plain, compressed for speed: a block is rewritten by
// several merges, on the core that also fetches.
func appendBlock(data, plain []byte) []byte {
	data = slices.Grow(data, s2.MaxEncodedLen(len(plain)))
	//lint:ignore SA1019 Stored frontiers are in S2, so its successor would be a second format.
	return data[:len(data)+len(s2.Encode(data[len(data):cap(data)], plain))]
}

// expandBlock undoes appendBlock, in buffer's memory.
func expandBlock(buffer, stored []byte) ([]byte, error) {
	if n, err := s2.DecodedLen(stored); err != nil || n > maxBlockBytes {
		return nil, s2.ErrCorrupt
	}
	return s2.Decode(buffer[:cap(buffer)], stored)
}

func appendInt[T int | int64 | uint32 | uint64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

func appendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendBytes[T ~string | ~[]byte](b []byte, v T) []byte {
	return append(appendInt(b, len(v)), v...)
}

// appendText writes s as what it adds to a prefix of base.
func appendText(b []byte, s, base string) []byte {
	shared := min(crawl.SharedPrefix(s, base), math.MaxUint8)
	return appendBytes(append(b, byte(shared)), s[shared:])
}

// The flags of an encoded entry. The bits above them hold a tag, whose meaning depends on where the entry lies.
const (
	sameVia     = 1 << iota // as the previous entry
	sameDetails             // likewise
	ownDetails              // they follow. An entry with neither flag is from before format 7
	tagUnit
)

// appendEntry writes e as it differs from previous, which may be empty.
func appendEntry[Tag ~uint8](b []byte, e, previous *crawl.Entry, tag Tag) []byte {
	flags := int(tag) * tagUnit
	if e.Via == previous.Via {
		flags |= sameVia
	}
	if e.Details == previous.Details {
		flags |= sameDetails
	} else {
		flags |= ownDetails
	}
	b = appendInt(appendText(b, e.URL, previous.URL), flags)
	if flags&sameVia == 0 {
		b = appendText(b, e.Via, e.URL)
	}
	if flags&ownDetails != 0 {
		b = appendBytes(b, e.Details)
	}
	return appendInt(appendInt(appendBytes(b, e.Path), e.Depth), e.Seed)
}

// A decoder reads what the append functions wrote. After malformed input it
// is bad and returns zeros, so that callers check once, at the end.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) require(ok bool) {
	if !ok {
		d.rest, d.bad = nil, true
	}
}

func (d *decoder) uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	d.require(n > 0)
	if d.bad {
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) upTo(limit int64) int64 {
	v := d.uint()
	d.require(limit >= 0 && v <= uint64(limit))
	if d.bad {
		return 0
	}
	return int64(v)
}

// count reads a number of URLs or bytes, small enough that sums cannot overflow.
func (d *decoder) count() int64 { return d.upTo(1 << 40) }

// length reads the length of a list whose elements take a byte or more each.
func (d *decoder) length() int { return int(d.upTo(int64(len(d.rest)))) }

func (d *decoder) uint32() uint32 { return uint32(d.upTo(math.MaxUint32)) }

func (d *decoder) bool() bool { return d.upTo(1) == 1 }

// fixed returns the next n bytes without copying them.
func (d *decoder) fixed(n int) []byte {
	d.require(n <= len(d.rest))
	if d.bad {
		return make([]byte, n)
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) bytes() []byte { return d.fixed(d.length()) }

func (d *decoder) key() key { return keyAt(d.fixed(keyBytes)) }

func (d *decoder) text(base string) string {
	shared := int(d.fixed(1)[0])
	d.require(shared <= len(base))
	if d.bad {
		return ""
	}
	return base[:shared] + string(d.bytes())
}

func (d *decoder) entry(previous *crawl.Entry) (_ crawl.Entry, tag uint8) {
	e := crawl.Entry{URL: d.text(previous.URL), Via: previous.Via, Details: previous.Details}
	flags := d.upTo((math.MaxUint8+1)*tagUnit - 1)
	if flags&sameVia == 0 {
		e.Via = d.text(e.URL)
	}
	if flags&ownDetails != 0 {
		e.Details = crawl.Details(d.bytes())
	}
	e.Path = string(d.bytes())
	e.Depth, e.Seed = d.uint32(), d.uint32()
	if flags&(sameDetails|ownDetails) == 0 {
		return upgradeEntry(e, flags&sameVia == 0)
	}
	return e, uint8(flags / tagUnit)
}

// upgradeEntry reads an entry from before format 7, which had no details and no tags. A charset followed a space in Via, or
// in the URL of a page of the backlog, and a key of the scope was written as a URL.
func upgradeEntry(e crawl.Entry, ownVia bool) (_ crawl.Entry, tag uint8) {
	if key, ok := strings.CutPrefix(e.URL, scopeKeySalt); ok {
		return crawl.Entry{URL: key}, uint8(scopeKey)
	}
	if via, charset, _ := strings.Cut(e.Via, " "); ownVia {
		e = e.InCharset(charset)
		e.Via = via
	}
	if url, charset, ok := strings.Cut(e.URL, " "); ok {
		e = e.InCharset(charset)
		e.URL = url
	}
	return e, 0
}
