package collection

// No rule can tell a teaser from a short article. So an edition goes only if all that it says is found again in captures that stay.

import "hash/maphash"

const (
	// phraseWords in a row must be found together. A shorter run must be found whole.
	phraseWords = 4
	// maxLostFigures is more than a page's dates and counters have, and less than a table.
	maxLostFigures = 70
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

// A loss is what only one edition is known to have, as hashes.
type loss struct{ phrases, figures map[uint64]bool }

func lossOf(edition wording) loss {
	l := loss{map[uint64]bool{}, map[uint64]bool{}}
	for run := range edition.runs {
		for i, word := range run {
			if i+1 >= min(phraseWords, len(run)) {
				l.phrases[run[max(0, i+1-phraseWords):i+1].hash()] = true
			}
			if word.isFigure && !word.inCode {
				l.figures[word.hash] = true
			}
		}
	}
	return l
}

func (l loss) isNone() bool { return len(l.phrases) == 0 && len(l.figures) <= maxLostFigures }

// findInPage looks across markup and punctuation, since an excerpt leaves those out.
func (l loss) findInPage(page wording) {
	for i, word := range page {
		delete(l.figures, word.hash)
		for first := max(0, i+1-phraseWords); first <= i; first++ {
			delete(l.phrases, page[first:i+1].hash())
		}
	}
}

// findInEdition counts only on what would have to be found again if that one were to go in turn.
func (l loss) findInEdition(edition wording) {
	for run := range edition.runs {
		l.findInPage(run)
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
