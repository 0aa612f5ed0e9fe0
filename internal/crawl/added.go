package crawl

import "strconv"

// AddedAt is a detail of a seed that was added to a crawl: the number of the first seed that came with it.
const AddedAt Detail = 50

// WasAddedAfter reports whether the entry is a seed that was added by a later call than the seed of that number.
func (e Entry) WasAddedAfter(seed int64) bool {
	first, _ := strconv.ParseInt(e.Details.Get(AddedAt), 10, 64) // Zero stands for a seed that was not added.
	return seed < first
}
