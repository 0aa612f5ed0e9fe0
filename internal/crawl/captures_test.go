package crawl

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/growth"
)

func TestGroupsTakeNoMemoryOfAMatch(t *testing.T) {
	patterns := NewPatterns([]string{strings.Repeat("()", 1900) + strings.Repeat("(?:.?){1000}", 4) + "z"})
	if bytes := growth.Allocated(func() { Matcher{}.Match(patterns, []byte("http://a.test/some/page")) }); bytes > 32<<20 {
		t.Errorf("it took %d MiB", bytes>>20)
	}
}

func checkWithoutCaptures(t *testing.T, pattern, text string) {
	with, err := regexp.Compile(pattern)
	if _, refusal := CheckPatterns([]string{pattern}); err != nil || refusal != nil && len(pattern) > 100 {
		return
	}
	without, err := regexp.Compile(withoutCaptures(pattern))
	if err != nil || without.NumSubexp() > 0 || with.MatchString(text) != without.MatchString(text) {
		t.Fatalf("%q became %q, which differs on %q: %v", pattern, withoutCaptures(pattern), text, err)
	}
}

func TestAPatternMatchesTheSameWithoutItsCaptures(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 1))
	draw := func(parts string, most int) (text string) {
		for all, n := strings.Fields(parts), random.IntN(most); n >= 0; n-- {
			text += all[random.IntN(len(all))]
		}
		return text
	}
	for range 50_000 {
		checkWithoutCaptures(t, draw(`( ) () (a) (?: (?i) (?P<n> (?<m> [ [^ ] - + [:alpha:] \ \Q \E \d \x41 \053 a ? * | :`, 8), draw(`( ) ? : a [ ] -`, 3))
	}
}

func FuzzWithoutCaptures(f *testing.F) {
	f.Add(`[+-[:alpha:](a)]\Q(\E\((?P<n>b)`, "(a")
	f.Fuzz(checkWithoutCaptures)
}
