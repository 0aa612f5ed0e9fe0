package cdx

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// MaxBytes ends an answer early, since it stays in memory until its client has read it. A site chooses how long its URLs are.
const MaxBytes = 4 << 20

// A Capture is one line of CDXJ, with its newline.
type Capture struct {
	Line     string
	Original string // the line that is to follow it, if any; it does not count towards the limit

	// These order the captures of one second.
	Time   time.Time
	Offset int64
}

func (c Capture) key() string { return c.Line[:strings.IndexByte(c.Line, ' ')] }
func (c Capture) size() int   { return len(c.Line) + len(c.Original) }

// A Selection keeps those of the captures that it is given which may be in the answer to a query.
type Selection struct {
	Query Query
	kept  []Capture
	bytes int

	admitted, admittedBytes int    // also of those that are no longer kept
	added, addedBytes       int    // those of them that came by Add
	stoppedAt               string // the first key that a walk did not need
}

// Add takes captures in the order of their keys. It reports false once no later one can be in the answer.
func (s *Selection) Add(c Capture) (more bool) {
	q := s.Query
	if inOrder := q.closest.IsZero() && !q.reverse; inOrder && (s.added >= q.limit || s.addedBytes >= MaxBytes) {
		return false
	}
	lines, bytes := s.admitted, s.admittedBytes
	s.Keep(c)
	s.added, s.addedBytes = s.added+s.admitted-lines, s.addedBytes+s.admittedBytes-bytes
	return true
}

// Keep takes captures in any order.
func (s *Selection) Keep(c Capture) {
	q := s.Query
	if q.after.Line != "" && q.compare(c, q.after) <= 0 || !q.admits(c.Line) {
		return
	}
	if c.Original != "" && !q.admits(c.Original) {
		c.Original = ""
	}
	s.kept, s.bytes = append(s.kept, c), s.bytes+c.size()
	if len(s.kept) > 2*q.limit || s.bytes > 2*MaxBytes {
		s.trim()
	}
	s.admitted, s.admittedBytes = s.admitted+1, s.admittedBytes+c.size()
}

func (s *Selection) trim() {
	slices.SortFunc(s.kept, s.Query.compare)
	n := 0
	for s.bytes = 0; n < min(len(s.kept), s.Query.limit) && s.bytes < MaxBytes; n++ {
		s.bytes += s.kept[n].size()
	}
	s.kept = slices.Delete(s.kept, n, len(s.kept))
}

func (q Query) compare(a, b Capture) int {
	order := cmp.Or(strings.Compare(a.key(), b.key()), a.Time.Compare(b.Time), cmp.Compare(a.Offset, b.Offset), strings.Compare(a.Line, b.Line))
	switch {
	case !q.closest.IsZero():
		return cmp.Or(cmp.Compare(q.distance(a), q.distance(b)), order)
	case q.reverse:
		return -order
	}
	return order
}

// distance is in milliseconds, since a time.Duration ends after three centuries.
func (q Query) distance(c Capture) int64 {
	ms := c.Time.UnixMilli() - q.closest.UnixMilli()
	return max(ms, -ms)
}

// Text returns the answer. It may be called once.
func (s *Selection) Text() (text []byte) {
	s.trim()
	for _, c := range s.kept {
		if !s.Query.keeps(c.Line) {
			continue
		}
		text = append(text, s.Query.format(c.Line)...)
		if c.Original != "" {
			text = append(text, s.Query.format(c.Original)...)
		}
	}
	return text
}
