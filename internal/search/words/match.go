package words

import (
	"math"
	"slices"
)

// A Sight says whether the one who searches may see a document.
type Sight uint8

// The sights.
const (
	// Hidden documents have no effect on the matches, nor on their scores.
	Hidden Sight = iota
	// Doubtful documents can match, and the caller then decides on them. They have no effect on the scores of others.
	Doubtful
	Shown
)

// A Match is a document that a query finds. A greater score is better, also between tables.
type Match struct {
	Doc   int
	Score float64
}

// Matches returns all of each table, in the order of their numbers. It may ask for the sight of every document, so that must be quick.
func (p *Postings) Matches(sight func(table, doc int) Sight) [][]Match {
	rarities := p.rarities(sight)
	matches := make([][]Match, len(p.tables))
	for table, lists := range p.lists {
		at := make([]int, len(lists))
		docs := p.fewest(lists)
		matches[table] = make([]Match, 0, len(docs))
		for _, doc := range docs {
			if score := p.score(lists, at, doc, rarities); score > 0 && sight(table, int(doc)) != Hidden {
				matches[table] = append(matches[table], Match{int(doc), score})
			}
		}
	}
	return matches
}

// rarities returns BM25's inverse document frequency of each term that is wanted, among the documents that are shown.
func (p *Postings) rarities(sight func(table, doc int) Sight) []float64 {
	having := make([]float64, len(p.terms)-len(p.query.None))
	if len(having) == 1 {
		return []float64{1}
	}
	shown := 0.0
	for table, t := range p.tables {
		isShown := make([]bool, t.Docs)
		for doc := range isShown {
			if isShown[doc] = sight(table, doc) == Shown; isShown[doc] {
				shown++
			}
		}
		for term := range having {
			for _, doc := range p.lists[table][term].docs {
				if isShown[doc] {
					having[term]++
				}
			}
		}
	}
	for term, n := range having {
		having[term] = math.Log(1 + (shown-n+0.5)/(n+0.5))
	}
	return having
}

// fewest returns the documents of the group of terms that has fewest.
func (p *Postings) fewest(lists []list) []int32 {
	var best []list
	least := math.MaxInt
	for _, group := range p.query.All {
		n := 0
		for _, l := range lists[:len(group)] {
			n += len(l.docs)
		}
		if n < least {
			best, least = lists[:len(group)], n
		}
		lists = lists[len(group):]
	}
	docs := best[0].docs
	for _, l := range best[1:] {
		docs = union(docs, l.docs)
	}
	return docs
}

func union(a, b []int32) []int32 {
	both := make([]int32, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0] < a[0] {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	return slices.Compact(append(append(both, a...), b...))
}

// score returns zero if a document does not match. It takes documents in order, and keeps its index in each list in at.
func (p *Postings) score(lists []list, at []int, doc int32, rarities []float64) (score float64) {
	term := 0
	for _, group := range p.query.All {
		has := false
		for end := term + len(group); term < end; term++ {
			l := &lists[term]
			if at[term] = l.seek(at[term], doc); l.has(at[term], doc) {
				has, score = true, score+rarities[term]*float64(l.weights[at[term]])
			}
		}
		if !has {
			return 0
		}
	}
	for ; term < len(lists); term++ {
		if at[term] = lists[term].seek(at[term], doc); lists[term].has(at[term], doc) {
			return 0
		}
	}
	return score
}
