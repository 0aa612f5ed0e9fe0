package crawl

import (
	"iter"
	"slices"
	"strings"
)

// SeedEntry returns the entry of a seed that SpellSeed has spelt, and that has this number in its crawl.
func SeedEntry(seed string, number uint32) Entry {
	url, route := SplitRoute(seed)
	if !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://") {
		return Entry{URL: "https://" + url, Seed: number, Details: Details("").With(SchemeGuessed, "1")}.WithRoute(route)
	}
	return Entry{URL: url, Seed: number}.WithRoute(route)
}

// SeedEntries is SeedEntry for seeds that are numbered from first on. Neighbours that name routes in one document become one entry.
func SeedEntries(seeds []string, first uint32) []Entry {
	return slices.AppendSeq(make([]Entry, 0, len(seeds)), EachSeedEntry(seeds, first))
}

// EachSeedEntry yields SeedEntries one by one, for a caller that has too many seeds to make them all at once.
func EachSeedEntry(seeds []string, first uint32) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var last Entry
		for i, seed := range seeds {
			e := SeedEntry(seed, first+uint32(i))
			if last.URL == e.URL {
				if joined := last.WithRoute(e.Details.Get(Routes)); joined != last {
					last = joined
					continue
				}
			}
			if i > 0 && !yield(last) {
				return
			}
			last = e
		}
		if len(seeds) > 0 {
			yield(last)
		}
	}
}

// maxRoutesBytes bounds the routes that one entry carries.
const maxRoutesBytes = 4 * MaxURLBytes

// Routes returns those that seeds name in the entry's document.
func (e Entry) Routes() []string {
	return strings.FieldsFunc(e.Details.Get(Routes), func(r rune) bool { return r == ' ' })
}

// WithRoute returns the entry with one more route, if it has room for that.
func (e Entry) WithRoute(route string) Entry {
	route = strings.ReplaceAll(route, " ", "%20")
	if route != "" && len(e.Details.Get(Routes))+len(route) < maxRoutesBytes && !slices.Contains(e.Routes(), route) {
		e.Details = e.Details.With(Routes, strings.Join(append(e.Routes(), route), " "))
	}
	return e
}

// SeedRoutes are the routes that the seeds in a crawl's spec name. Entries carry routes too, but not those
// that were queued before format 7, nor those of a retry that only its first crawl's seeds name.
type SeedRoutes struct {
	seeds      []string
	byDocument map[string][]string // as the frontier spells it
}

// SeedRoutes returns the routes of the crawl's own seeds, and in a retry also of those that the first crawl was given.
func (s *Spec) SeedRoutes() SeedRoutes {
	r := SeedRoutes{seeds: s.Seeds, byDocument: map[string][]string{}}
	for _, seed := range slices.Concat(s.Retry.Seeds, s.Seeds) {
		if _, route := SplitRoute(seed); route != "" {
			if document, err := ParseSeed(seed); err == nil {
				r.byDocument[document] = append(r.byDocument[document], route)
			}
		}
	}
	return r
}

// Of returns the routes to be rendered in e's document, if that is a seed or a seed's target.
func (r SeedRoutes) Of(e Entry) []string {
	if !e.IsSeed() || len(r.byDocument) == 0 {
		return e.Routes()
	}
	document := e.URL
	if int(e.Seed) < len(r.seeds) {
		document, _ = ParseSeed(r.seeds[e.Seed]) // It may have redirected to this page.
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.byDocument[document], e.Routes()))))
}
