package archive

// A saved page spares a later crawl its request only if what it leads to was looked after too.

import (
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// ReachOf returns what of a crawl's settings decides where its pages lead.
func ReachOf(spec *crawl.Spec) *wire.Reach {
	rules := &spec.Scope
	r := &wire.Reach{
		Kind: rules.Kind, Seeds: digestOf(spec.Seeds...) + digestOf(spec.SeedList), MaxDepth: math.MaxInt32, Embeds: rules.Embeds, OnlyNew: spec.OnlyNew != nil,
		LinkedFiles: rules.TakesLinkedFiles(), Manner: mannerOf(spec),
	}
	if r.Kind == crawl.ScopePrefix && !slices.ContainsFunc(spec.Seeds, func(seed string) bool { return strings.Count(seed, "/") > len("///") }) {
		r.Kind = crawl.ScopeHost
	}
	if rules.MaxDepth != nil {
		r.MaxDepth = min(r.MaxDepth, int64(*rules.MaxDepth))
	}
	for _, pattern := range rules.Include {
		r.Include = append(r.Include, digestOf(pattern))
	}
	for _, pattern := range rules.Exclude {
		r.Exclude = append(r.Exclude, digestOf(pattern))
	}
	return r
}

// mannerOf is a digest of the settings by which a crawl can get pages that another crawl of the same scope has missed.
// Warnings advise to change them. It leaves out secrets, which users renew too often for that: see wire.BacklogEntry.refused.
func mannerOf(spec *crawl.Spec) uint64 {
	return digestOf(fmt.Sprintln(
		spec.Politeness.Robots, spec.Politeness.Nofollow == crawl.RobotsIgnore, spec.Scope.SkipTraps,
		spec.UserAgent, slices.Sorted(maps.Keys(spec.Headers)), spec.SharesCookies(), spec.VerifyTLS == nil || *spec.VerifyTLS,
	))
}

// digestOf is the same for any order.
func digestOf(texts ...string) (sum uint64) {
	for _, text := range texts {
		h := fnv.New64a()
		h.Write([]byte(text))
		sum += h.Sum64()
	}
	return sum
}

// Coverage is how far an ended crawl was meant to go, and what it has left out.
type Coverage struct {
	reach *wire.Reach
	// Cut says that a limit or a cancel has kept it from URLs, of which its index has no entry. CutEmbeds says that those may be embeds.
	Cut, CutEmbeds             bool
	outside, excluded, tooDeep bool
	missed                     bool // a site, or a rule that it obeyed, has kept it from some URL
	unlisted                   bool // no backlog has what has gone wrong in it
}

// Coverage needs a manifest that has a Reach.
func (m Manifest) Coverage() Coverage {
	end := m.Head.GetPosition()
	skipped := func(reasons ...crawl.Skip) (n int64) {
		for _, why := range reasons {
			n += end.GetSkips()[string(why)]
		}
		return n
	}
	stopped := skipped(crawl.StopBytes, crawl.StopSeconds)
	c := Coverage{
		reach: m.Reach, CutEmbeds: end.GetDiscovered() > end.GetSaved()+end.GetFailed()+stopped,
		outside: skipped(crawl.SkipScope) > 0, excluded: skipped(crawl.SkipExcluded) > 0, tooDeep: skipped(crawl.SkipDepth) > 0,
		unlisted: m.Head.GetBacklogMark() == "",
		missed:   len(end.GetWarnings()) > 0 || end.GetFailed()+skipped(crawl.SkipNofollow, crawl.FailRobots) > 0,
	}
	c.Cut = c.CutEmbeds || stopped+skipped(crawl.FailHostPages, crawl.FailHostBytes, crawl.FailDomainPages, crawl.FailDomainBytes, crawl.FailLinkedFiles, crawl.SkipBacklog) > 0
	c.Cut = c.Cut || m.Head.GetBacklogMark() == wire.PartlyListed
	return c
}

// Covers reports whether the crawl has followed as much from a page at one depth as a later crawl would at another.
// What it has left unsaved is found from the seeds, so it does not count against a crawl that has the same.
func (c Coverage) Covers(depth uint32, later *wire.Reach, laterDepth uint32) bool {
	own := c.reach
	lacksAny := func(all, some []uint64) bool {
		return slices.ContainsFunc(some, func(pattern uint64) bool { return !slices.Contains(all, pattern) })
	}
	kinds := []string{crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain, crawl.ScopeAny}
	otherSeeds, further := own.GetSeeds() != later.Seeds, later.MaxDepth-int64(laterDepth)
	switch {
	case later.Embeds && !own.GetEmbeds(), c.excluded && lacksAny(later.Exclude, own.GetExclude()), (c.Cut || c.unlisted) && otherSeeds:
		return false
	case c.missed && own.GetManner() != later.Manner:
		return false
	case further <= 0:
		return true
	case depth > laterDepth && c.GoesDeeperThan(later): // The backlog may have the page's links too deep for the later crawl.
		return false
	case depth > laterDepth && c.Cut && later.MaxDepth <= crawl.MaxRankedDepth: // Likewise, since this is a shorter way.
		return false
	case c.tooDeep && own.GetMaxDepth()-int64(depth) < further:
		return false
	}
	narrower := slices.Index(kinds, own.GetKind()) < slices.Index(kinds, later.Kind) || own.GetKind() == crawl.ScopePrefix && otherSeeds
	narrower = narrower || later.LinkedFiles && !own.GetLinkedFiles()
	return !c.outside || !narrower && !lacksAny(own.GetInclude(), later.Include)
}

// ReachedDepth reports whether max_depth has left any link out.
func (c Coverage) ReachedDepth() bool { return c.tooDeep }

// IsRunOf reports whether the crawl had only_new, and the seeds of a later one.
func (c Coverage) IsRunOf(later *wire.Reach) bool {
	return c.reach.GetOnlyNew() && c.reach.Seeds == later.Seeds
}

// GoesDeeperThan compares max_depth.
func (c Coverage) GoesDeeperThan(later *wire.Reach) bool {
	return c.reach.GetMaxDepth() > later.MaxDepth
}

// Precedes reports whether the crawl has taken up all that a later one would of the crawls before it.
func (c Coverage) Precedes(later *wire.Reach) bool {
	c.Cut, c.unlisted, c.missed, c.outside, c.excluded, c.tooDeep = false, false, false, true, true, true // Its skips leave out those crawls' pages.
	return c.reach.GetOnlyNew() && c.Covers(0, later, 0)
}

// IsCutShorterThan reports whether the crawl was cut, and its scope has also left out links that a later crawl would follow.
func (c Coverage) IsCutShorterThan(later *wire.Reach) bool {
	isCut := c.Cut
	c.Cut, c.unlisted = false, false
	return isCut && !c.Covers(0, later, 0)
}
