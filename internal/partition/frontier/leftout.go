package frontier

// Most links that lie beyond max_depth lead to URLs that the crawl has, or will have, by a shorter way. To
// know whether any is really left out, they enter the seen-set too, with a rank that admits nothing.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Every commit holds the examples.
const maxExamples = 4

// leftOut is the URLs that only max_depth keeps out of the crawl.
type leftOut struct {
	count    int64
	examples []string // never changed in place, since a commit may have them
}

// LeaveOut notes the links of a page that lie beyond max_depth.
func (f *Frontier) LeaveOut(links crawl.Links) {
	if len(links) == 0 {
		return
	}
	f.locked(func() { f.add(tooDeep, crawl.Entry{}, links) })
}

// LeftOut returns how many of the URLs that were given to LeaveOut have not been admitted, and one of them if it remembers any.
func (f *Frontier) LeftOut() (count int64, example string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if examples := f.ranks.leftOut.examples; len(examples) > 0 {
		example = examples[0]
	}
	return f.ranks.leftOut.count, example
}

func (l *leftOut) note(a admission) {
	switch {
	case a.tooDeep != "":
		l.count++
		// The last place is for the latest, since those that come early are the likeliest to be regained.
		l.examples = append(slices.Clip(l.examples[:min(len(l.examples), maxExamples-1)]), a.tooDeep)
	case a.regained:
		l.count = max(l.count-1, 0) // The other half of a split may have counted it.
		l.examples = slices.DeleteFunc(slices.Clone(l.examples), func(url string) bool { return url == a.item.URL })
	}
}
