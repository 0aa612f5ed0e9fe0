package partition

import "hash/fnv"

// maxTried bounds the URLs whose tries a head carries, since every commit rewrites it in the ledger.
const maxTried = 128

// tried counts the failed tries of pending URLs, by their digests, for the next holder.
// A URL that finds no room here begins its tries again if the crawl moves.
type tried map[uint64]int32

func digest(url string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(url))
	return h.Sum64()
}

func (m tried) note(t *task) {
	if key := digest(t.item.URL); t.lookup == nil && (len(m) < maxTried || m[key] > 0) {
		m[key] = int32(t.tries)
	}
}

// of leaves at least one try, whatever a head says.
func (m tried) of(url string) int {
	if len(m) == 0 {
		return 0
	}
	return min(int(m[digest(url)]), maxTries-1)
}

func (m tried) forget(t *task) {
	if t.tries > 0 {
		delete(m, digest(t.item.URL))
	}
}
