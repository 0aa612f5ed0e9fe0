package index

import (
	"math"
	"time"
)

// An Extent is the captures of some site and dates.
type Extent struct {
	Site        Site
	From, Until int64 // in Unix milliseconds. It ends just before Until
}

// IsAll reports whether it leaves nothing out.
func (x Extent) IsAll() bool {
	return x.Site.IsAll() && x.From == math.MinInt64 && x.Until == math.MaxInt64
}

// HasTime reports whether a time is within its dates.
func (x Extent) HasTime(t time.Time) bool { return x.From <= t.UnixMilli() && t.UnixMilli() < x.Until }
