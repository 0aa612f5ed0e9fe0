package collection

// No rule can tell a teaser from a short article. So an edition goes only if all that it says is found again in captures that stay.

import (
	"hash/maphash"
	"slices"
)

const (
	// phraseWords in a row must be found together. A shorter run must be found whole.
	phraseWords = 4
	// maxLostValues is more than a page's dates, counters and tokens have, and less than a table.
	maxLostValues = 70
	// teaserValues covers a teaser's date, byline, id and picture.
	teaserValues = 25
)

// hash is the same whatever the figures are.
func (w wording) hash() (sum uint64) {
	for _, word := range w {
		if word.isFigure {
			word.hash = 0
		}
		sum = maphash.Comparable(wordSeed, [2]uint64{sum, word.hash})
	}
	return sum
}

// A loss is what only one edition is known to have.
type loss struct {
	phrases map[uint64]bool // by their hashes
	excess  int             // of its lost values, over those that may go
	figures int             // that readers saw, for which no teaser makes room
}

// lossOf counts only on those phrases of the next edition that would have to be found again if that were to go in turn.
func lossOf(edition, next wording) *loss {
	l := &loss{map[uint64]bool{}, lostValues(edition, next) - maxLostValues, lostFigures(edition, next)}
	for run := range edition.runs {
		for end := min(phraseWords, len(run)); end <= len(run); end++ {
			l.phrases[run[max(0, end-phraseWords):end].hash()] = true
		}
	}
	for run := range next.runs {
		l.findPhrases(run)
	}
	return l
}

// lostValues counts the figures, tokens and words of short runs that the next edition lacks. As in a table, those mean
// something only after the words that stand before them. So it also counts each stretch in which those differ.
func lostValues(edition, next wording) (lost int) {
	alone, placed := map[uint64]int{}, map[uint64]int{}
	for i, word := range next {
		alone[word.hash]++
		placed[next.place(i)]++
	}
	isShort, counted := false, -phraseWords
	for i, word := range edition {
		if word.beginsRun {
			isShort = edition[i:].firstRun() < phraseWords
		}
		if !isShort && !word.isFigure {
			continue
		}
		place := edition.place(i)
		alone[word.hash]--
		if placed[place]--; alone[word.hash] < 0 || placed[place] < 0 && i >= counted+phraseWords {
			lost, counted = lost+1, i
		}
	}
	return lost
}

// place is a hash of a word and those before it.
func (w wording) place(i int) (sum uint64) {
	for _, word := range w[max(0, i+1-phraseWords) : i+1] {
		sum = maphash.Comparable(wordSeed, [2]uint64{sum, word.hash})
	}
	return sum
}

// lostFigures counts the different figures in an edition's visible text that the next one has nowhere.
func lostFigures(edition, next wording) int {
	lost := map[uint64]bool{}
	for _, word := range edition {
		if word.isFigure && !word.inCode {
			lost[word.hash] = true
		}
	}
	for _, word := range next {
		delete(lost, word.hash)
	}
	return len(lost)
}

func (l *loss) isNone() bool {
	return len(l.phrases) == 0 && l.excess <= 0 && l.figures <= maxLostValues
}

// allowTeaser is for each link to a saved page that the next edition lacks.
func (l *loss) allowTeaser() { l.excess -= teaserValues }

// findInPage looks across markup and punctuation, since an excerpt leaves those out.
func (l *loss) findInPage(page wording) {
	l.findPhrases(page)
	l.findPhrases(slices.DeleteFunc(page, func(w word) bool { return w.inCode }))
}

func (l *loss) findPhrases(w wording) {
	for i := range w {
		for first := max(0, i+1-phraseWords); first <= i; first++ {
			delete(l.phrases, w[first:i+1].hash())
		}
	}
}

// lacksNotice reports whether the editions before and after one share a sentence that it lacks, as they would a paywall's.
// It may then be the only one with a picture or a film.
func lacksNotice(before, edition, after wording) bool {
	notices := map[uint64]bool{}
	for run := range before.runs {
		if len(run) >= phraseWords && !run[0].inCode {
			notices[run.hash()] = true
		}
	}
	for run := range edition.runs {
		delete(notices, run.hash())
	}
	for run := range after.runs {
		if notices[run.hash()] {
			return true
		}
	}
	return false
}
