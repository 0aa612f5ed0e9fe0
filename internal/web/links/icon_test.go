package links

import (
	"math/rand/v2"
	"regexp"
	"testing"
)

func TestAnIconsNameIsFoundWhereItsPatternFindsIt(t *testing.T) {
	pattern := regexp.MustCompile(`(?i)\s(?:title|aria-label|alt)=("[^"]+|'[^']+|[^\s"'>]+)`)
	pieces := []string{" ", "\n", "\t", "\f", "\v", " alt=", " TITLE=", "aria-label", "alt", "=", `"`, "'", ">", "<img", "x", "é", "\xff"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		var markup []byte
		for range random.IntN(12) {
			markup = append(markup, pieces[random.IntN(len(pieces))]...)
		}
		want := append(pattern.FindSubmatchIndex(markup), 0, 0, 0, 0)
		if from, to := findIconName(markup); from != want[2] || to != want[3] {
			t.Fatalf("%q has a name from %d to %d, want %d to %d", markup, from, to, want[2], want[3])
		}
	}
}
