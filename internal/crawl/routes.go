package crawl

import (
	"slices"
)

// SeedRoutes are the routes that a crawl's seeds name.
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
		return nil
	}
	document := e.URL
	if int(e.Seed) < len(r.seeds) {
		document, _ = ParseSeed(r.seeds[e.Seed]) // It may have redirected to this page.
	}
	return r.byDocument[document]
}
