package index

import (
	"math"
	"slices"
	"strings"
	"time"
)

// An Extent is the captures of some site and dates.
type Extent struct {
	Site        []string // the beginnings of keys of the kind ByURL; nil for all
	From, Until int64    // in Unix milliseconds. It ends just before Until
}

// IsAll reports whether it leaves nothing out.
func (x Extent) IsAll() bool {
	return x.Site == nil && x.From == math.MinInt64 && x.Until == math.MaxInt64
}

// HasKey reports whether a key of the kind ByURL is of its site.
func (x Extent) HasKey(key string) bool {
	return x.Site == nil || slices.ContainsFunc(x.Site, func(beginning string) bool { return strings.HasPrefix(key, beginning) })
}

// HasTime reports whether a time is within its dates.
func (x Extent) HasTime(t time.Time) bool { return x.From <= t.UnixMilli() && t.UnixMilli() < x.Until }

// Beginnings returns a new list of what its keys begin with.
func (x Extent) Beginnings() []string {
	if x.Site == nil {
		return []string{ByURL}
	}
	return slices.Clone(x.Site)
}
