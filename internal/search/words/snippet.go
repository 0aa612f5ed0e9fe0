package words

import (
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/search/query"
	"github.com/harborlight/fairshare/internal/search/wordbreak"
)

const (
	// A snippet has about snippetBytes, of which leadBytes come before its first mark.
	snippetBytes, leadBytes = 280, 70
	// maxSpots are considered, from the start of a text.
	maxSpots = 2000

	ellipsis = "…"
)

// A spot is where a text has a term, in bytes.
type spot struct{ start, end, term int }

// Snippet returns the passage of a text that has most of a query's terms, or else the text's start, as plain text on one line.
// The marks say where the terms begin and end in the passage, in code points. They are in order, and do not touch.
func Snippet(q *query.Query, text string) (passage string, marks [][2]int) {
	spots := spotsOf(slices.Concat(q.All...), text)
	start := 0
	if spots = spots[richest(spots):]; len(spots) > 0 && spots[0].start > leadBytes {
		start = runeStart(text, spots[0].start-leadBytes)
		lead := text[start:spots[0].start]
		start += max(strings.LastIndexByte(lead, '\n'), strings.IndexByte(lead, ' ')) + 1
	}
	end := len(text)
	if start+snippetBytes < end {
		end = runeStart(text, start+snippetBytes)
		if space := strings.LastIndexAny(text[start:end], " \n"); space > snippetBytes-leadBytes/2 {
			end = start + space
		}
	}
	if start > 0 {
		passage = ellipsis
	}
	offset := func(at int) int { return utf8.RuneCountInString(passage) + utf8.RuneCountInString(text[start:at]) }
	for _, s := range spots {
		if s.start >= end {
			break
		}
		mark := [2]int{offset(s.start), offset(min(s.end, end))}
		if last := len(marks) - 1; last >= 0 && mark[0] <= marks[last][1] {
			marks[last][1] = max(marks[last][1], mark[1])
		} else {
			marks = append(marks, mark)
		}
	}
	if passage += strings.ReplaceAll(text[start:end], "\n", " "); end < len(text) {
		passage += ellipsis
	}
	return strings.Clone(passage), marks
}

func runeStart(text string, at int) int {
	for at > 0 && !utf8.RuneStart(text[at]) {
		at--
	}
	return at
}

// spotsOf returns them in the order of their starts.
func spotsOf(terms []query.Term, text string) (spots []spot) {
	var starts [query.MaxWords]int        // of the latest words
	partial := make([]uint64, len(terms)) // Bit i says that the latest words are a term's first i+1.
	n := 0
	for w := range new(wordbreak.Breaker).Words(text) {
		starts[n%len(starts)] = w.Start
		for t, term := range terms {
			due := partial[t]<<1 | 1
			for partial[t] = 0; due != 0; due &= due - 1 {
				i := bits.TrailingZeros64(due)
				word := w.Folded
				if term.IsPrefix {
					word = word[:min(len(word), len(term.Words[i]))]
				}
				if string(word) != term.Words[i] {
					continue
				} else if i == len(term.Words)-1 {
					spots = append(spots, spot{starts[(n-i)%len(starts)], w.End, t})
				} else {
					partial[t] |= 1 << i
				}
			}
		}
		if n++; len(spots) >= maxSpots {
			break
		}
	}
	slices.SortStableFunc(spots, func(a, b spot) int { return a.start - b.start })
	return spots
}

// richest returns the index of the first spot from which a snippet reaches most terms.
func richest(spots []spot) (best int) {
	most := 0
	for i, first := range spots {
		terms := uint(1) << first.term
		for j := i + 1; j < len(spots) && spots[j].end-first.start < snippetBytes-2*leadBytes; j++ {
			terms |= 1 << spots[j].term
		}
		if n := bits.OnesCount(terms); n > most {
			best, most = i, n
		}
	}
	return best
}
