package growth

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

// A Parser is anything that works on a stranger's text.
type Parser struct {
	// Starts bring it into each of its states, and Fragments are the words of its format. A \x01 stands for a number that rises,
	// and a \x02 in a start for a word that grows with the text.
	// The members of both lie between bars. End follows every text.
	Starts, Fragments, End string
	// Parse gives proceed to a parser that can be cancelled.
	Parse func(text string, proceed func() bool)
	// Most is the length of the longest text that it can be given, if that is less than a megabyte.
	Most int
	// Drawn is how many mixtures are tried, if the usual number would take too long.
	Drawn int
}

// A shape is a start, a run of one fragment, a joint, and a run of another.
type shape struct{ start, first, joint, second string }

func (s shape) text(size int) string {
	var text strings.Builder
	repeat := func(fragment string, until int) {
		for n := 0; fragment != "" && text.Len() < until; n++ {
			text.WriteString(strings.ReplaceAll(fragment, "\x01", strconv.Itoa(n)))
		}
	}
	text.WriteString(strings.ReplaceAll(s.start, "\x02", strings.Repeat("a", size/4)))
	repeat(s.first, size/2)
	text.WriteString(s.joint)
	repeat(s.second, size)
	return text.String()
}

const drawnShapes = 1500

// shapes are each fragment after each start, and a seeded draw of mixtures.
func (p Parser) shapes() (all []shape) {
	starts, fragments := strings.Split(p.Starts, "|"), strings.Split(p.Fragments, "|")
	for _, start := range starts {
		for _, fragment := range fragments {
			all = append(all, shape{start, fragment, "", fragment})
		}
	}
	random := rand.New(rand.NewPCG(7, 56))
	draw := func(n int) (text string) {
		for range n {
			text += fragments[random.IntN(len(fragments))]
		}
		return text
	}
	for i := range cmp.Or(p.Drawn, drawnShapes) {
		s := shape{starts[random.IntN(len(starts))], draw(1 + random.IntN(3)), draw(random.IntN(3)), draw(1 + random.IntN(2))}
		if i%2 == 0 {
			s.second = s.first
		}
		all = append(all, s)
	}
	return all
}

type cost struct{ steps, bytes int }

func (p Parser) cost(s shape, size int) (c cost) {
	text := s.text(size) + p.End
	before := *steps
	c.bytes = Allocated(func() { p.Parse(text, func() bool { return true }) })
	c.steps = *steps - before
	return c
}

// outgrows allows for slices that have just doubled, and for what a pool has lost.
func (large cost) outgrows(small cost, size int) bool {
	return large.steps > 6*small.steps+4*size || large.bytes > 8*small.bytes+32*size
}

// maxStepsOnceCancelled is for each byte of the text. It allows a few passes, but none of the work that those find.
const maxStepsOnceCancelled = 100

// Check feeds a parser texts of n and 4n bytes, and fails if work or allocation grows faster than those, or goes on long once
// it is cancelled. It needs Counting. A cost may grow faster until a bound on one part is reached, so only large texts decide.
func (p Parser) Check(t *testing.T) {
	large := 256 << 10
	if p.Most > 0 {
		large = p.Most / 4
	}
	small := min(large, 2<<10)
	for _, s := range p.shapes() {
		name := fmt.Sprintf("%q, then %q..., %q and %q...", s.start, s.first, s.joint, s.second)
		if p.cost(s, 4*small).outgrows(p.cost(s, small), small) {
			if one, four := p.cost(s, large), p.cost(s, 4*large); four.outgrows(one, large) {
				t.Fatalf("%s: %d bytes cost %+v, and four times as many %+v", name, large, one, four)
			}
		}
		cancelledAt, text := -1, s.text(4*small)+p.End
		p.Parse(text, func() bool {
			if cancelledAt < 0 {
				cancelledAt = *steps
			}
			return false
		})
		if cancelledAt >= 0 && *steps-cancelledAt > maxStepsOnceCancelled*len(text) {
			t.Fatalf("%s: %d bytes took %d steps once they were cancelled", name, len(text), *steps-cancelledAt)
		}
	}
}
