package worddiff

// A pair is a line of each side, and how many words the two have kept in common.
type pair struct{ a, b, shared int }

// partners returns the lines that belong in one row, in order: each has more of its kept words in the other than in any third.
// The sides must have been marked.
func partners(a, b *side) (best []pair) {
	var all []pair
	inA, inB := a.linesOfKept(), b.linesOfKept()
	for k := range min(len(inA), len(inB)) {
		if last := len(all) - 1; last < 0 || all[last].a != inA[k] || all[last].b != inB[k] {
			all = append(all, pair{a: inA[k], b: inB[k]})
		}
		all[len(all)-1].shared++
	}
	ofA, ofB := make([]pair, len(a.lines)), make([]pair, len(b.lines))
	for _, p := range all {
		if p.shared > ofA[p.a].shared {
			ofA[p.a] = p
		}
		if p.shared > ofB[p.b].shared {
			ofB[p.b] = p
		}
	}
	for _, p := range all {
		if ofA[p.a] == p && ofB[p.b] == p {
			best = append(best, p)
		}
	}
	return best
}

// linesOfKept returns the number of the line of each word that does not differ.
func (s *side) linesOfKept() (numbers []int) {
	for number := range s.lines {
		for _, differs := range s.differs[s.firsts[number]:s.firsts[number+1]] {
			if !differs {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// addRows sets partners beside each other, and the lines between them as they come.
func (d *Diff) addRows(a, b *side) {
	var done pair
	addUntil := func(end pair) {
		for ; done.a < end.a || done.b < end.b; done.a, done.b = min(done.a+1, end.a), min(done.b+1, end.b) {
			row := Row{Differs: true}
			if done.a < end.a {
				row.Before = a.spans(done.a)
			}
			if done.b < end.b {
				row.After = b.spans(done.b)
			}
			d.Rows = append(d.Rows, row)
		}
	}
	for _, p := range partners(a, b) {
		addUntil(p)
		addUntil(pair{a: p.a + 1, b: p.b + 1})
	}
	addUntil(pair{a: len(a.lines), b: len(b.lines)})
}
