package crawl

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/growth"
)

func TestCostlyPatternsAreRefusedBeforeTheyAreParsed(t *testing.T) {
	for _, texts := range [][]string{
		{`^\pL{900}`}, {`[\P{Greek}]`}, {`\\\pL`}, {`(?i)[\x{42}-\x{1E942}]`}, {"(?i)[B-\U0001E942]"},
		{"(?:" + strings.Repeat("ab", 1500) + "){1000}"}, {"(?:" + strings.Repeat("(?:ab)*", 500) + "){1000}"},
		slices.Repeat([]string{strings.Repeat("(?i)", 1000)}, 20),
	} {
		allocated := growth.Meter()
		_, err := CheckPatterns(texts)
		if err == nil || allocated() > 4<<20 {
			t.Errorf("%.30s: %v, after allocating %d KiB", texts[0], err, allocated()>>10)
		}
	}
	if i, err := CheckPatterns([]string{`\\pL`, `(?i)\.pdf$`, `%C3%A9`, `\x41`}); err != nil {
		t.Errorf("pattern %d: %v", i, err)
	}
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestCompiledPatternsKeepToTheCache(t *testing.T) {
	const limit = 8 << 20
	before, matcher := liveBytes(), Matcher{Cache: NewPatternCache(limit)}
	for i := range 20 {
		texts := slices.Repeat([]string{fmt.Sprintf("^%d[acegikmoqsuwyACEGIKMOQSUWY02468]{900}$", i)}, 50)
		if _, err := CheckPatterns(texts); err != nil {
			t.Fatal(err)
		}
		if !matcher.Match(NewPatterns(texts), fmt.Appendf(nil, "%d%s", i, strings.Repeat("a", 900))) {
			t.Fatal("no match")
		}
	}
	if grown := liveBytes() - before; grown > limit {
		t.Errorf("the cache keeps %d KiB", grown>>10)
	}
	runtime.KeepAlive(matcher)
}

// BenchmarkCheckPatterns times the costliest list that is accepted.
func BenchmarkCheckPatterns(b *testing.B) {
	texts := slices.Repeat([]string{"(?i)[" + strings.Repeat(`A-\777`, 680) + "]"}, maxListBytes/maxPatternBytes)
	for b.Loop() {
		if _, err := CheckPatterns(texts); err != nil {
			b.Fatal(err)
		}
	}
}

// A pattern that was nested just as deeply as the parser allows was once accepted, and then did not compile.
func TestWhateverIsAcceptedCompiles(t *testing.T) {
	for depth := 995; depth < 1005; depth++ {
		texts := []string{strings.Repeat("(", depth) + "a" + strings.Repeat(")", depth)}
		_, err := CheckPatterns(texts)
		if err == nil && !(Matcher{}).Match(NewPatterns(texts), []byte("a")) {
			t.Errorf("%d groups deep, it does not match", depth)
		}
	}
}

func TestPatternsAreBoundedAsTheLedgerStoresThem(t *testing.T) {
	for character, fits := range map[string]bool{"a": true, "<": false, "\x01": false} {
		_, err := CheckPatterns(slices.Repeat([]string{"[" + strings.Repeat(character, 4000) + "]"}, 16))
		if (err == nil) != fits {
			t.Errorf("%q: %v", character, err)
		}
	}
}
