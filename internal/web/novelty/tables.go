package novelty

// Results and statistics are tables whose words never change, and whose URLs may have no number. A filtered list may show new
// counts too, but that leads on to ever more filters, and a table is the end of its way.

// tableReach is how far from a fresh page a table may lie. It bounds what a trap gains by passing for one.
const tableReach = 4

// isNewTable reports whether a page leads hardly any further, and has the words of an earlier one with other figures.
func (t *Tracker) isNewTable(p *page) bool {
	if p.own.length > tableReach || p.own.basis != byNothing || p.at.tokens != 0 {
		return false
	}
	var named, bare int
	var all uint64
	for block, numbers := range p.figures.pairs() {
		if block == 0 {
			bare++
		} else if numbers&figureClass == dateFigure || t.marks.has(p.key(counterKey, uint64(block))) {
			continue
		} else {
			named++
		}
		all += mix(uint64(block), uint64(numbers))
	}
	const mostStray = 2 // Scripts and links to other sites count as bare numbers.
	if named == 0 && bare <= mostStray {
		return false
	}
	words := p.key(tableKey, uint64(p.template))
	knownWords, newFigures := !t.marks.add(words), t.marks.add(mix(words, all))
	return knownWords && newFigures && t.isNarrow(p)
}

// noteCounters takes the blocks with numbers on a seed for those that all its site's pages have.
func (t *Tracker) noteCounters(p *page) {
	for block := range p.figures.pairs() {
		t.marks.keep(p.key(counterKey, uint64(block)))
	}
}
