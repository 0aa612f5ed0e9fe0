// Package worddiff finds the words in which two texts differ, and sets their lines side by side.
//
// It compares lines first, and then the words of each run of lines that differ. So a word that has only moved to the next line does not differ.
// In Chinese, Japanese and Thai, each character counts as a word.
package worddiff

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff/lcs"
)

// passes bounds the work. One pass finds about a hundred differences, and leaves what lies between those as one.
const passes = 20

// mostLines bounds the rows, each of which takes hundreds of bytes. The last line has all the rest of a text.
const mostLines = 20_000

// A Diff is two texts side by side.
type Diff struct {
	Rows           []Row
	Added, Removed int // words
}

// A Row is a line of each text, or of only one.
type Row struct {
	Before, After []Span
	Differs       bool
}

// A Span is a piece of a line.
type Span struct {
	Text    string
	Differs bool
}

// Words yields each word of a text with its offset.
func Words(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		start := 0
		for i, r := range text {
			isSpace, standsAlone := unicode.IsSpace(r), r >= 0xe00 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
			if !isSpace && !standsAlone {
				continue
			}
			if start < i && !yield(start, text[start:i]) {
				return
			}
			if start = i + utf8.RuneLen(r); standsAlone && !yield(i, text[i:start]) {
				return
			}
		}
		if start < len(text) {
			yield(start, text[start:])
		}
	}
}

// Compare takes texts with a line for each paragraph.
func Compare(before, after string) (d Diff) {
	a, b, done := linesOf(before), linesOf(after), 0
	addSame := func(lines []string) {
		for _, line := range lines {
			spans := []Span{{Text: line}}
			d.Rows = append(d.Rows, Row{Before: spans, After: spans})
		}
	}
	for _, edit := range edits(a, b) {
		addSame(a[done:edit.Start])
		d.addDiffering(a[edit.Start:edit.End], b[edit.ReplStart:edit.ReplEnd])
		done = edit.End
	}
	addSame(a[done:])
	return d
}

func linesOf(text string) []string {
	lines := strings.SplitN(text, "\n", mostLines)
	lines[len(lines)-1] = strings.ReplaceAll(lines[len(lines)-1], "\n", " ")
	return slices.DeleteFunc(lines, func(line string) bool { return line == "" })
}

// edits returns the runs of a that other runs replace in b. What only one of them has would use up the passes, so it is set aside first.
func edits(a, b []string) (all []lcs.Diff) {
	sharedA, placesInA := shared(a, b)
	sharedB, placesInB := shared(b, a)
	var next lcs.Diff
	keep := func(inA, inB int) {
		if next.End, next.ReplEnd = inA, inB; next.Start < inA || next.ReplStart < inB {
			all = append(all, next)
		}
		next.Start, next.ReplStart = inA+1, inB+1
	}
	align(sharedA, sharedB, 0, 0, passes, func(i, j int) { keep(placesInA[i], placesInB[j]) })
	keep(len(a), len(b))
	return all
}

// shared returns the members of a list that another has too, and their places.
func shared(list, other []string) (members []string, places []int) {
	has := map[string]bool{}
	for _, member := range other {
		has[member] = true
	}
	for i, member := range list {
		if has[member] {
			members, places = append(members, member), append(places, i)
		}
	}
	return members, places
}

// align calls keep, in order, with the places of each pair that stays. The lists begin at two offsets.
func align(a, b []string, inA, inB, passes int, keep func(inA, inB int)) {
	if len(a) == 0 || len(b) == 0 || passes == 0 {
		return
	}
	i, j := 0, 0
	for _, e := range append(lcs.DiffLines(a, b), lcs.Diff{Start: len(a), End: len(a), ReplStart: len(b), ReplEnd: len(b)}) {
		for ; i < e.Start; i, j = i+1, j+1 {
			keep(inA+i, inB+j)
		}
		if e.End-e.Start < len(a) || e.ReplEnd-e.ReplStart < len(b) {
			align(a[e.Start:e.End], b[e.ReplStart:e.ReplEnd], inA+e.Start, inB+e.ReplStart, passes-1, keep)
		}
		i, j = e.End, e.ReplEnd
	}
}

func (d *Diff) addDiffering(before, after []string) {
	a, b := sideOf(before), sideOf(after)
	for _, edit := range edits(a.words, b.words) {
		d.Removed += a.mark(edit.Start, edit.End)
		d.Added += b.mark(edit.ReplStart, edit.ReplEnd)
	}
	d.addRows(a, b)
}

// A side is a run of one text's lines.
type side struct {
	lines  []string
	firsts []int // by line, and one more: the number of its first word

	// These are by word.
	words   []string
	offsets []int // in its line
	differs []bool
}

func sideOf(lines []string) *side {
	s := &side{lines: lines, firsts: []int{0}}
	for _, line := range lines {
		for offset, word := range Words(line) {
			s.words, s.offsets = append(s.words, word), append(s.offsets, offset)
		}
		s.firsts = append(s.firsts, len(s.words))
	}
	s.differs = make([]bool, len(s.words))
	return s
}

func (s *side) mark(from, until int) (words int) {
	for i := from; i < until; i++ {
		s.differs[i] = true
	}
	return until - from
}

// spans returns the pieces of a line.
func (s *side) spans(number int) (spans []Span) {
	line, done, end := s.lines[number], 0, s.firsts[number+1]
	cut := func(at int, differs bool) {
		if at > done {
			spans, done = append(spans, Span{line[done:at], differs}), at
		}
	}
	for i := s.firsts[number]; i < end; i++ {
		if !s.differs[i] {
			continue
		}
		for cut(s.offsets[i], false); i+1 < end && s.differs[i+1]; {
			i++
		}
		cut(s.offsets[i]+len(s.words[i]), true)
	}
	cut(len(line), false)
	return spans
}
