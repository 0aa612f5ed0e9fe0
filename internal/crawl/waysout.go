package crawl

// A seed that links only to other sites is warned of. With seed lists, only the frontier knows whether those are in scope, and it
// hears of links one by one. So such a seed's links count down to the last, and the first also names the seed.

import (
	"strconv"
	"strings"
)

// AsOnlyWaysOut marks the unchecked links among a seed's.
func (l Links) AsOnlyWaysOut(seed string) Links {
	left := 0
	for link := range l.Each() {
		if (Entry{}).MayLose(link) {
			left++
		}
	}
	var marked LinksBuilder
	for link := range l.Each() {
		if (Entry{}).MayLose(link) {
			link.Details = link.Details.With(WayOut, strconv.Itoa(left)+" "+seed)
			left, seed = left-1, ""
		}
		marked.AddLink(link)
	}
	return marked.Links()
}

// DeadEnds finds the seeds of which all ways out are refused. The zero value is ready to use.
type DeadEnds struct {
	seed string
	next int
}

// Refused takes the links that are out of scope, in their order. It returns a seed once it has had all of that's, and otherwise "".
func (d *DeadEnds) Refused(link Link) (seed string) {
	count, seed, isMarked := strings.Cut(link.Details.Get(WayOut), " ")
	if !isMarked {
		return ""
	}
	switch left, _ := strconv.Atoi(count); { // Only AsOnlyWaysOut writes it.
	case seed != "":
		d.seed, d.next = strings.Clone(seed), left-1
	case left == d.next:
		d.next--
	default:
		*d = DeadEnds{}
	}
	if d.next > 0 {
		return ""
	}
	seed, d.seed = d.seed, ""
	return seed
}
