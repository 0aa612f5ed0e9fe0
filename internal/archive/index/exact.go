package index

import (
	"fmt"
	"hash/crc32"
)

// ExactDigits is the length of an exact timestamp.
const ExactDigits = len(TimeLayout) + 9

// ExactTimestamp tells the entry from all others of its URL that would replay differently: it is the timestamp, and nine digits of a
// checksum. It depends on no other capture, so a cited link keeps its meaning when those come or go.
func (e *Entry) ExactTimestamp() string {
	if e.Status/100 == 3 { // Where a redirect leads is in no digest.
		return e.stampWith(e.Status, e.Digest, e.Time.UnixMilli(), e.Offset)
	}
	return e.stampWith(e.Status, e.Digest)
}

// HasTimestamp reports whether an exact timestamp names the entry. Links to redirects that were cited before format 12 have the short checksum.
func (e *Entry) HasTimestamp(exact string) bool {
	return exact == e.ExactTimestamp() || exact == e.stampWith(e.Status, e.Digest)
}

func (e *Entry) stampWith(facts ...any) string {
	return fmt.Sprintf("%s%09d", e.Time.UTC().Format(TimeLayout), crc32.ChecksumIEEE(fmt.Append(nil, facts...))%1e9)
}
