package rendering

// A page is also rendered if it gives its class's scripts something that no page of the class has given in vain, such as
// {"comments": 3} after pages with {"comments": 0}. None of this is committed: a new holder renders a few pages more.

import "github.com/harborlight/fairshare/internal/crawl"

// A givenValues has what the rendered pages of a class have given their scripts, by name and by value.
// A value is true once a page that gave it has found nothing.
type givenValues map[uint16]map[uint16]bool

// isOpen reports whether a value may yet lead to something. A name with too many values is no choice among a few.
func (g givenValues) isOpen(name, value uint16) bool {
	isInVain, isKnown := g[name][value]
	return !isInVain && (isKnown || len(g[name]) < maxValues && (g[name] != nil || len(g) < crawl.MaxNames))
}

func (g givenValues) wants(names crawl.Names) bool {
	for name, value := range names.Given() {
		if g.isOpen(name, value) {
			return true
		}
	}
	return false
}

// judgeGiven counts a page that has had its last load. A find does not open again what has been given in vain.
func (cs *classes) judgeGiven(c *class, names crawl.Names, found bool) {
	for name, value := range names.Given() {
		if !c.given.isOpen(name, value) {
			continue
		} else if c.given == nil {
			c.given = givenValues{}
		}
		if c.given[name] == nil {
			c.given[name], cs.names = map[uint16]bool{}, cs.names+2
		}
		if _, isKnown := c.given[name][value]; !isKnown {
			cs.names++
		}
		c.given[name][value] = !found
	}
}
