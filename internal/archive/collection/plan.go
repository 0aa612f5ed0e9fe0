package collection

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// fanIn trades the parts that a lookup reads against how often each row is stored.
	fanIn = 4
	// maxMerged bounds the memory of a merge, which takes more than fanIn parts while it is behind.
	maxMerged = 32
	// Parts of fewer URLs than leastURLs are all alike, and a merge of more than largeURLs takes seconds.
	leastURLs, largeURLs = 1 << 10, 1 << 18
	// A part of this size is merged no further. That would take hours, or its bits would burden the ledger.
	maxURLs, maxMembers = 1 << 26, 1 << 17
	// struckLife is how long the URLs and titles of a crawl that has left may stay in a table.
	struckLife = 24 * time.Hour
)

// A Merge is some parts that are due to become one table.
type Merge struct {
	Tables []*wire.CollectionTable
	Crawls map[string]*wire.Membership
	urls   int64
}

// IsLarge reports whether small merges should not wait for it.
func (m Merge) IsLarge() bool { return m.urls > largeURLs }

// A candidate is a part that may be merged.
type candidate struct {
	name       string
	urls       int64
	table      *wire.CollectionTable
	membership *wire.Membership
}

// level is the same for parts whose sizes differ by less than fanIn.
func (c candidate) level() int { return max(0, bits.Len64(uint64(c.urls/leastURLs))-1) / 2 }

func (m *Merge) add(c candidate) {
	if m.urls += c.urls; c.table != nil {
		m.Tables = append(m.Tables, c.table)
	} else {
		m.Crawls[c.name] = c.membership
	}
}

// Due returns the merges that are due, those of most parts first. No two have a part in common. It passes over some tables and crawls.
func Due(now time.Time, tables []*wire.CollectionTable, memberships map[string]*wire.Membership, passOver func(name string) bool) (due []Merge) {
	var candidates []candidate
	for _, t := range tables {
		// A crawl counts as one URL more, since it may have none.
		c := candidate{name: t.Name, urls: t.Totals.GetUrls() + t.Totals.GetCrawls(), table: t}
		switch {
		case passOver(t.Name):
		case t.StruckAt != 0 && (t.Urls-t.Totals.GetUrls() >= t.Urls/fanIn || now.Sub(time.Unix(0, t.StruckAt)) > struckLife):
			due = append(due, Merge{Tables: []*wire.CollectionTable{t}, urls: t.Urls})
		case t.Members < maxMembers:
			candidates = append(candidates, c)
		}
	}
	for id, m := range memberships {
		if m.Now != nil && m.Indexed == nil && !m.Now.Unread && !passOver(id) { // Its old rows are struck first, so it is never in two tables.
			candidates = append(candidates, candidate{name: id, urls: m.Now.Urls + 1, membership: m})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.level(), b.level()), cmp.Compare(a.name, b.name))
	})
	for len(candidates) > 0 && candidates[0].urls < maxURLs {
		m, n := Merge{Crawls: map[string]*wire.Membership{}}, 0
		for ; n < min(len(candidates), maxMerged) && candidates[n].level() == candidates[0].level() && (n < fanIn || m.urls+candidates[n].urls <= largeURLs); n++ {
			m.add(candidates[n])
		}
		if candidates = candidates[n:]; n >= fanIn {
			due = append(due, m)
		}
	}
	slices.SortStableFunc(due, func(a, b Merge) int { return len(b.Tables) + len(b.Crawls) - len(a.Tables) - len(a.Crawls) })
	return due
}
