package backlogs

import (
	"fmt"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A Watch decides which entries of a collection's backlog are a crawl's business.
type Watch struct {
	Seeds uint64 // as in wire.Reach
	// Rules is a digest of the settings that decide which links of a page the crawl follows. It is zero without only_new.
	Rules   uint64
	Scope   *crawl.Scope
	Numbers SeedNumbers
	// Roams says that the scope is any host within some depth. A depth that counts from another crawl's seed then says nothing.
	Roams bool
}

// WatchOf leaves Numbers to the caller.
func WatchOf(spec *crawl.Spec, scope *crawl.Scope) Watch {
	r := archive.ReachOf(spec)
	w := Watch{Seeds: r.Seeds, Scope: scope, Roams: r.Kind == crawl.ScopeAny && spec.Scope.MaxDepth != nil}
	if r.Kind != crawl.ScopePrefix { // Under the other kinds, one more seed does not change where a site's pages lead.
		r.Seeds = 0
	}
	if r.OnlyNew {
		w.Rules = crawl.RetryKey(fmt.Sprint(r.Kind, r.Seeds, r.Include, r.Exclude, r.MaxDepth, r.Embeds, r.LinkedFiles, spec.Politeness.Robots, spec.Politeness.Nofollow))
	}
	return w
}

// Owns reports whether an entry comes from one of the watch's seeds, or whether the entry or its page lies in the watch's scope.
// Patterns and max_depth may still leave it out.
func (w Watch) Owns(e *Entry) bool {
	if _, hasSeed := w.Numbers[e.SeedKey]; hasSeed || e.Seeds == w.Seeds {
		return true
	} else if w.Roams {
		return liesIn(e, func(url string) bool { _, ok := w.Numbers[originKey(url)]; return ok })
	}
	return liesIn(e, w.Scope.Covers)
}

// IsDoneWith reports whether an entry has been saved, and is listed only for the sake of other watches.
func (w Watch) IsDoneWith(e *Entry) bool {
	return e.SavedAt != 0 && !slices.Contains(e.Waiting, w.Rules)
}

// SeedOf returns the number of the seed under which the watch fetches an entry. That decides which cookies the request gets.
// It is the seed that first led to the entry, or else one at its page's origin.
func (w Watch) SeedOf(e *Entry) uint32 {
	if number, has := w.Numbers[e.SeedKey]; has {
		return number
	} else if number, has := w.Numbers[originKey(pageOf(e))]; has || e.Seeds != w.Seeds {
		return number
	}
	return e.Seed
}

func liesIn(e *Entry, scope func(url string) bool) bool {
	return scope(pageOf(e)) || !WayOf(e).IsEmbed() && scope(e.Url)
}

func pageOf(e *Entry) string {
	if e.Page != "" {
		return e.Page
	}
	return e.Via
}

// maxSeedNumbers bounds the keys of SeedNumbers. An entry of a further seed goes by the watch's scope, and by the number that it had.
const maxSeedNumbers = 200_000

// SeedNumbers are the numbers of a crawl's seeds, by the SeedKey of each seed and of its origin. An edit of a schedule changes the numbers, but not the keys.
type SeedNumbers map[uint64]uint32

// SeedKey stands for a seed's URL.
func SeedKey(url string) uint64 { return crawl.RetryKey(url) }

func originKey(url string) uint64 { return SeedKey(weburl.Origin(url) + " origin") }

// Add notes a seed, or a target of its redirects. The first number for each key counts.
func (n SeedNumbers) Add(url string, number uint32) {
	for _, key := range []uint64{SeedKey(url), originKey(url)} {
		if _, has := n[key]; !has && len(n) < maxSeedNumbers {
			n[key] = number
		}
	}
}
