package pack

import (
	"hash/crc32"

	"github.com/harborlight/fairshare/internal/wire"
)

// Join returns the same run of an archive in fewer spans, and so fewer reads: those that lie
// side by side in an object, as their entries do too, become one, of up to SpanBytes.
func Join(spans []*wire.Span) []*wire.Span {
	var joined []*wire.Span
	for _, span := range spans {
		n := len(joined)
		if n == 0 || !spansAdjoin(joined[n-1], span) {
			joined = append(joined, span)
			continue
		}
		first := joined[n-1]
		joined[n-1] = &wire.Span{Start: first.Start, Ref: JoinRefs(first.Ref, span.Ref), Continued: span.Continued}
		if first.Entries != nil {
			joined[n-1].Entries = JoinRefs(first.Entries, span.Entries)
		}
	}
	return joined
}

func spansAdjoin(a, b *wire.Span) bool {
	return Adjoin(a.Ref, b.Ref) && a.Start+a.Ref.Length == b.Start && a.Ref.Length+b.Ref.Length <= SpanBytes &&
		(a.Entries == nil && b.Entries == nil || Adjoin(a.Entries, b.Entries))
}

// Adjoin reports whether section b begins where a ends.
func Adjoin(a, b *wire.Ref) bool {
	return a != nil && b != nil && a.Object == b.Object && a.Offset+a.Length == b.Offset
}

// JoinRefs returns two sections that adjoin as one.
func JoinRefs(a, b *wire.Ref) *wire.Ref {
	return &wire.Ref{Object: a.Object, Offset: a.Offset, Length: a.Length + b.Length, Crc: shift(a.Crc, b.Length) ^ b.Crc}
}

// shift returns what some bytes' checksum adds to that of the whole when n more bytes
// follow them. A CRC is a polynomial with x⁰ in its top bit, and each byte multiplies it by x⁸.
func shift(crc uint32, n int64) uint32 {
	for power := uint32(1 << (31 - 8)); n > 0; n, power = n>>1, multiply(power, power) {
		if n&1 == 1 {
			crc = multiply(crc, power)
		}
	}
	return crc
}

// multiply works modulo the checksum's polynomial.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}
