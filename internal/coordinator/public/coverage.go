package public

import (
	"context"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/wire"
)

// A count looks at so many captures, and names so many of their URLs.
const maxCounted, maxExamples = 200_000, 5

// A Coverage counts the captures that one block covers, by the same rule that hides them from readers.
// A capture that several collections have counts once.
type Coverage struct {
	Examples []string // the first URLs
	LookedAt int      // captures, covered or not

	block   *wire.Block
	rules   *blockList
	covered map[index.Place]bool
	traits  traits
}

// NewCoverage has counted nothing yet.
func NewCoverage(block *wire.Block) *Coverage {
	return &Coverage{block: block, rules: newBlockList([]*wire.Block{block}), covered: map[index.Place]bool{}, traits: newTraits()}
}

// Captures returns the count so far.
func (v *Coverage) Captures() int { return len(v.covered) }

// Add counts a collection's captures, and reports whether it has seen all of them.
func (v *Coverage) Add(ctx context.Context, captures *collection.Reader) (all bool) {
	for _, start := range keyStartsOf(v.block) {
		for c, err := range captures.Scan(ctx, start, start+"\x7f", false) {
			if v.LookedAt++; err != nil || ctx.Err() != nil || v.LookedAt > maxCounted {
				return false
			} else if !v.rules.coversEntry(&c.Entry) {
				continue
			}
			v.covered[index.Place{Crawl: strings.Clone(c.Crawl), Offset: c.Offset}] = true
			v.traits.add(&c.Entry)
			if len(v.Examples) < maxExamples && !slices.Contains(v.Examples, c.URL) {
				v.Examples = append(v.Examples, c.URL)
			}
		}
	}
	lost, err := captures.Recordless(ctx)
	return err == nil && len(lost) == 0
}

// keyStartsOf returns how the keys of the captures begin that a block may cover.
func keyStartsOf(b *wire.Block) []string {
	page, _, hasQuery := strings.Cut(urlwords.Barest(b.Url), "?")
	key := strings.TrimSuffix(index.URLPrefix(page), " ")
	host := strings.TrimSuffix(spell(page).domain, ",")
	switch {
	case b.Match == "domain":
		return []string{host + ")", host + ",", host + ":"}
	case b.Match == "host":
		return []string{host + ")", host + ":"}
	}
	starts := []string{key + " ", key + "?", key + ";", key + "/;"}
	if b.Match == "prefix" && !hasQuery {
		starts = []string{key}
	}
	// Other spellings of a letter beyond ASCII lie anywhere in its folder. That comes last, since a count may stop early.
	if at := wideByte.FindStringIndex(key); at != nil {
		starts = append(starts, key[:strings.LastIndexByte(key[:at[0]], '/')+1])
	}
	return starts
}
