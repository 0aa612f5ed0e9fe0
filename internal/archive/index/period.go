package index

import (
	"errors"
	"strings"
	"time"
)

// A Period is the dates of a block. It includes both its ends, which are the starts of timestamps.
type Period struct{ from, to string }

// PeriodOf takes ends that Stamp has accepted.
func PeriodOf(from, to string) (p Period) {
	p.from, _ = Stamp(from)
	p.to, _ = Stamp(to)
	return p
}

// Has reports whether a time lies in it.
func (p Period) Has(t time.Time) bool {
	stamp := t.UTC().Format(TimeLayout)
	return stamp >= p.from && stamp[:len(p.to)] <= p.to
}

// startOf returns the first moment of a timestamp that may be cut short after any of its parts.
func startOf(stamp string) (time.Time, error) {
	if n := len(stamp); n >= 4 && n%2 == 0 && n <= len(TimeLayout) && strings.Trim(stamp, "0123456789") == "" {
		if t, err := time.Parse(TimeLayout, stamp+"00000101000000"[n:]); err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New("not a time such as 20270131120000, 202701, 2027-01-31 or 2027-01-31T12:00:00Z")
}

// Stamp returns an end of a period as a timestamp, or the start of one. It leaves an open end empty.
func Stamp(text string) (string, error) {
	if t, err := time.Parse(time.RFC3339, text); err == nil {
		text = t.UTC().Format(TimeLayout)
	} else if _, err := time.Parse(time.DateOnly, text); err == nil {
		text = strings.ReplaceAll(text, "-", "")
	} else if text == "" {
		return "", nil
	}
	_, err := startOf(text)
	return text, err
}
