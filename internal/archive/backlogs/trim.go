package backlogs

import "google.golang.org/protobuf/encoding/protowire"

// trim drops the last entries of whichever seeds have the most. So one large crawl cannot push out the backlogs of its collection's watches.
// Spare entries count as their seeds' last. They have been saved once, or a sitemap or feed will name them again.
// It overwrites the list.
func trim(list List, maxURLs, maxBytes int, isSpare func(*Entry) bool) (List, Overflow) {
	count := 0
	for range list.encoded() {
		count++
	}
	if count <= maxURLs && len(list) <= maxBytes {
		return list, Overflow{}
	}
	type summary struct {
		seeds        uint64
		bytes, place int // the place is among the entries of the same seeds
		spare        bool
	}
	entries := make([]summary, 0, count)
	for raw := range list.encoded() {
		e := raw.decode()
		entries = append(entries, summary{seeds: e.GetSeeds(), bytes: len(raw), spare: e == nil || isSpare(e)})
	}
	counts := map[uint64]int{}
	var urlsAt, bytesAt []int // by place
	for _, spare := range []bool{false, true} {
		for i := range entries {
			if e := &entries[i]; e.spare == spare {
				e.place = counts[e.seeds]
				if counts[e.seeds]++; e.place == len(urlsAt) {
					urlsAt, bytesAt = append(urlsAt, 0), append(bytesAt, 0)
				}
				urlsAt[e.place]++
				bytesAt[e.place] += e.bytes
			}
		}
	}
	kept, urls, bytes := 0, 0, 0
	for ; kept < len(urlsAt) && urls+urlsAt[kept] <= maxURLs && bytes+bytesAt[kept] <= maxBytes; kept++ {
		urls, bytes = urls+urlsAt[kept], bytes+bytesAt[kept]
	}
	var overflow Overflow
	rest := list[:0]
	for raw := range list.encoded() {
		if entries[0].place < kept {
			rest = protowire.AppendBytes(rest, raw)
		} else if overflow.Count++; overflow.Count == 1 {
			overflow.Example = raw.decode().GetUrl()
		}
		entries = entries[1:]
	}
	return rest, overflow
}
