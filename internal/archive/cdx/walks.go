package cdx

import (
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// A Walk is a range of an index's keys, and the order in which to read it.
type Walk struct {
	From, Until string
	Backward    bool
	ranked      bool // no key is better than one before it
}

// Walks returns the ranges that have a query's captures, each with the best first where that is possible.
// So the newest of a front page's 35,000 captures, or the nearest to a time, costs no more than the oldest.
func (q Query) Walks() []Walk {
	from, until := q.Keys()
	prefix := from
	if q.IsExact() {
		const digits = len(index.TimeLayout)
		from, until = prefix+q.from[:min(len(q.from), digits)], prefix+q.to[:min(len(q.to), digits)]+"~"
	}
	switch {
	case q.resume != "" && q.reverse:
		return []Walk{{from, q.resume + "\x00", true, true}}
	case q.resume != "":
		return []Walk{{q.resume, until, false, true}}
	case q.closest.IsZero():
		return []Walk{{from, until, q.reverse, true}}
	case !q.IsExact():
		return []Walk{{from, until, false, false}}
	}
	middle := until
	if q.closest.Before(time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)) {
		middle = min(max(from, prefix+q.closest.Format(index.TimeLayout)), until)
	}
	// The time's own second has captures on both sides of it.
	after := min(middle+"\x00", until)
	return []Walk{{from, middle, true, true}, {middle, after, false, false}, {after, until, false, true}}
}

// Begin comes before a walk's captures are kept. What it returns is given each key in turn, and reports whether the answer needs no more of them.
func (s *Selection) Begin(w Walk) (enough func(key string) bool) {
	lines, bytes, last := s.admitted, s.admittedBytes, ""
	mostLines, mostBytes := s.Query.limit, MaxBytes
	if q := &s.Query; q.closest.IsZero() { // A part ends early, so that it has room for all the captures of its last key.
		q.limit, mostLines, mostBytes = q.wanted, min(q.wanted, usualLines), MaxBytes/4
	}
	return func(key string) bool {
		full := w.ranked && key != last && (s.admitted-lines >= mostLines || s.admittedBytes-bytes >= mostBytes)
		if last = key; full {
			s.stoppedAt = key
		}
		return full
	}
}

// Rest comes after Text. It returns the query for the next part of the answer, if there is one.
func (s *Selection) Rest() (_ Query, more bool) {
	rest := s.Query
	rest.wanted, rest.resume = rest.wanted-s.admitted, strings.Clone(s.stoppedAt)
	if s.trim(); len(s.kept) < s.admitted { // One second has more captures than a part has room for.
		last := s.kept[len(s.kept)-1]
		rest.wanted, rest.resume, rest.after = s.Query.wanted-len(s.kept), index.ByURL+last.key()+" "+last.Time.Format(index.TimeLayout), last
	}
	return rest, rest.closest.IsZero() && rest.wanted > 0 && !rest.isFull() && rest.resume != ""
}

// IsRest reports whether the query is for a later part of an answer.
func (q Query) IsRest() bool { return q.resume != "" }
