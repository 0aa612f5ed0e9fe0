package worddiff

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/growth"
)

// wantSound checks that the rows have both texts, and that the words which are not marked are the same in both.
func wantSound(t *testing.T, before, after string) Diff {
	t.Helper()
	d := Compare(before, after)
	side := func(spansOf func(Row) []Span) (lines, same []string, marked int) {
		for _, row := range d.Rows {
			line := ""
			for _, span := range spansOf(row) {
				line += span.Text
				for _, word := range Words(span.Text) {
					if span.Differs {
						marked++
					} else {
						same = append(same, word)
					}
				}
			}
			lines = append(lines, linesOf(line)...)
		}
		return lines, same, marked
	}
	a, sameInA, removed := side(func(r Row) []Span { return r.Before })
	b, sameInB, added := side(func(r Row) []Span { return r.After })
	if !slices.Equal(a, linesOf(before)) || !slices.Equal(b, linesOf(after)) || !slices.Equal(sameInA, sameInB) || removed != d.Removed || added != d.Added {
		t.Fatalf("%.200q and %.200q: %.500s", before, after, fmt.Sprintf("%+v", d))
	}
	return d
}

func TestADiffHasBothTextsAndMarksAllThatDiffers(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	text := func() (text string) {
		for range r.IntN(1 << r.IntN(11)) {
			text += []string{"a", "b", "é", " ", " ", "\n", "水", "\u3000", "\xff"}[r.IntN(9)]
		}
		return text
	}
	for range 2000 {
		wantSound(t, text(), text())
	}
}

func FuzzCompare(f *testing.F) {
	f.Add("a b\nc", "a\nb 水c")
	f.Fuzz(func(t *testing.T, before, after string) { wantSound(t, before, after) })
}

func TestHundredsOfEditsAreCountedExactly(t *testing.T) {
	for _, between := range []string{" ", "\n"} {
		var before, after []string
		for i := range 5000 {
			if before, after = append(before, fmt.Sprint("w", i)), append(after, fmt.Sprint("w", i)); i%10 == 3 {
				after[i] += "x"
			}
		}
		if d := wantSound(t, strings.Join(before, between), strings.Join(after, between)); d.Added != 500 || d.Removed != 500 {
			t.Errorf("with %q: +%d -%d", between, d.Added, d.Removed)
		}
	}
	if d := wantSound(t, "上限は10です", "上限は15でした"); d.Added != 3 || d.Removed != 2 {
		t.Errorf("%+v", d)
	}
}

func TestWordsAmidARewrittenPageAreNotMarked(t *testing.T) {
	teasers := func(edition string) (text string) {
		for i := range 300 {
			text += fmt.Sprint(edition, i, " news\n")
		}
		return text
	}
	const kept = "The limit is 10\n"
	d := wantSound(t, teasers("a")+kept+teasers("b"), teasers("c")+"more\n"+kept+teasers("d"))
	if d.Added != 601 || d.Removed != 600 || d.Rows[301].Differs {
		t.Errorf("+%d -%d, and the row %+v", d.Added, d.Removed, d.Rows[301])
	}
}

func TestGrowthOfDiffs(t *testing.T) {
	if !growth.Counting(t) {
		return
	}
	growth.Parser{Fragments: "a |b |\n|\x01 |\x01\n|水", Drawn: 100, Parse: func(text string, _ func() bool) {
		Compare(text[:len(text)/2], text[len(text)/2:])
	}}.Check(t)
}

func TestVeryManyLinesMakeABoundedNumberOfRows(t *testing.T) {
	lines := strings.Repeat("x\n", 5*mostLines)
	if d := Compare(lines+"old", lines+"new"); len(d.Rows) != mostLines || d.Added != 1 || d.Removed != 1 {
		t.Errorf("%d rows, with %d words added and %d removed", len(d.Rows), d.Added, d.Removed)
	}
}
