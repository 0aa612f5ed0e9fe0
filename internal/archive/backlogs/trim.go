package backlogs

import "google.golang.org/protobuf/proto"

// trim drops the last entries of whichever seeds have the most. So one large crawl cannot push out the backlogs of its collection's watches.
// Spare entries count as their seeds' last. They have been saved once, or a sitemap or feed will name them again.
func trim(entries []*Entry, maxURLs, maxBytes int, isSpare func(*Entry) bool) ([]*Entry, Overflow) {
	var overflow Overflow
	places, counts, bytes := make([]int, len(entries)), map[uint64]int{}, 0
	var urlsAt, bytesAt []int // by the place among the entries of the same seeds
	place := func(i int, e *Entry) {
		places[i] = counts[e.Seeds]
		if counts[e.Seeds]++; places[i] == len(urlsAt) {
			urlsAt, bytesAt = append(urlsAt, 0), append(bytesAt, 0)
		}
		urlsAt[places[i]]++
		bytesAt[places[i]] += proto.Size(e)
	}
	for _, spare := range []bool{false, true} {
		for i, e := range entries {
			if isSpare(e) == spare {
				place(i, e)
			}
		}
	}
	kept, urls := 0, 0
	for ; kept < len(urlsAt) && urls+urlsAt[kept] <= maxURLs && bytes+bytesAt[kept] <= maxBytes; kept++ {
		urls, bytes = urls+urlsAt[kept], bytes+bytesAt[kept]
	}
	rest := entries[:0]
	for i, e := range entries {
		if places[i] < kept {
			rest = append(rest, e)
		} else if overflow.Count++; overflow.Count == 1 {
			overflow.Example = e.Url
		}
	}
	return rest, overflow
}
