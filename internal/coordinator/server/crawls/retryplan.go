package crawls

// This file finds a retry's seeds in the old crawl's archive.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxRetryBytes bounds a retry's seeds in the ledger, and likewise its scope.
	maxRetryBytes = httpapi.MaxBodyBytes / 4
	// maxPlannedBytes bounds the seeds that a plan keeps. The archive is read again for each group that did not fit.
	maxPlannedBytes = 8 << 20
)

// The kinds of a retry's seeds, in their order. See crawl.Retry.
const (
	guestSeed = iota
	fileSeed
	linkSeed
	givenSeed
)

// A seedGroup is what a run of a retry's seeds have in common.
type seedGroup struct {
	kind  int
	depth uint32 // zero in a crawl without max_depth
}

type retryPlan struct {
	server *Service
	now    time.Time
	choice retryChoice
	crawls []ledger.Crawl // the old one, the one that that retries, and so on
	asked  [][]uint64     // for each but the last, the sorted crawl.RetryKey of the seeds of which it has a record
	short  *crawl.Scope   // nil unless the old scope is too large for the ledger. It is then the part that is there

	ways   retryWays
	counts map[seedGroup]int64
	seeds  map[seedGroup][]string // the first of them
}

// planRetry returns the spec of a crawl's retry. It has no seeds if they are too many for the ledger.
func (s *Service) planRetry(ctx context.Context, consistency ledger.Consistency, old ledger.Crawl, choice retryChoice) (spec crawl.Spec, p *retryPlan, err error) {
	spec, p = old.Spec, &retryPlan{server: s, now: time.Now(), choice: choice, counts: map[seedGroup]int64{}, seeds: map[seedGroup][]string{}}
	spec.Retry, spec.SeedList, spec.Seeds = old.Spec.NextRetry(old.ID), "", nil
	if err := p.findCrawls(ctx, consistency, old); err != nil {
		return spec, nil, err
	}
	if spec.Retry.Scope, err = p.findScope(ctx); err != nil {
		return spec, nil, err
	}
	var urls, size int64
	controls := retryControls{}
	err = p.eachSeed(ctx, func(url string, group seedGroup) error {
		urls, size, p.counts[group] = urls+1, size+int64(len(url)), p.counts[group]+1
		if controls.want(url); size <= maxPlannedBytes {
			p.seeds[group] = append(p.seeds[group], url)
		}
		return nil
	})
	if err != nil {
		return spec, nil, err
	} else if urls == 0 {
		return spec, nil, fmt.Errorf("%w: no URL of the crawl failed, was cut short or got an error that may pass; to ask again after another answer, such as 404, name the URLs", ledger.ErrConflict)
	}
	if urls > seedfile.MaxSeeds {
		return spec, nil, httpapi.Invalid("body", "a retry may have at most %d URLs", seedfile.MaxSeeds)
	}
	if spec.Retry.Served, err = p.findServed(ctx, controls); err != nil {
		return spec, nil, err
	}
	spec.Retry.Ways, spec.Retry.Referers, spec.Retry.Scoped = p.ways.byOrigin, p.ways.referers, urls
	if p.describeSeeds(&spec); urls > crawl.MaxInlineSeeds || size > maxRetryBytes || p.short != nil {
		spec.Seeds = nil
	}
	return spec, p, nil
}

func (p *retryPlan) groups() []seedGroup {
	return slices.SortedFunc(maps.Keys(p.counts), func(a, b seedGroup) int { return cmp.Or(a.kind-b.kind, cmp.Compare(a.depth, b.depth)) })
}

func (p *retryPlan) describeSeeds(spec *crawl.Spec) {
	groups := p.groups()
	shallowest := slices.MinFunc(groups, func(a, b seedGroup) int { return cmp.Compare(a.depth, b.depth) }).depth
	if limit := spec.Scope.MaxDepth; limit != nil {
		if spec.Retry.Surveyed = toSurvey(p.crawls[0], spec.Retry.Of); len(spec.Retry.Surveyed) > 0 || p.choice != nil {
			shallowest = 0 // A survey begins at the old seeds, and a later retry may want a shallower URL than those chosen.
		}
		spec.Scope.MaxDepth, spec.Retry.Uncut = new(max(*limit-int(shallowest), 0)), !wasCutShort(p.crawls[0])
		spec.Retry.Lead = leadOver(p.crawls[0], spec.Retry.Of, int(shallowest))
	}
	for _, group := range groups {
		spec.Seeds = append(spec.Seeds, p.seeds[group]...)
		if spec.Scope.MaxDepth != nil {
			spec.Retry.Depths = append(spec.Retry.Depths, crawl.SeedDepth{Seeds: p.counts[group], Depth: group.depth - shallowest})
		}
		switch group.kind {
		case guestSeed:
			spec.Retry.Guests += p.counts[group]
		case fileSeed:
			spec.Retry.Files += p.counts[group]
			fallthrough
		case linkSeed:
			spec.Retry.Links += p.counts[group]
		}
	}
}

// leadOver returns crawl.Retry.Lead, for a retry whose shallowest seed lay at that depth in the old crawl.
func leadOver(old ledger.Crawl, retried []string, shallowest int) map[string]int {
	leads := map[string]int{old.ID: shallowest}
	for _, seeds := range old.Spec.Retry.Depths {
		leads[old.ID] = min(leads[old.ID], shallowest-int(seeds.Depth))
	}
	for id, lead := range old.Spec.Retry.Lead {
		if slices.Contains(retried, id) {
			leads[id] = lead + shallowest
		}
	}
	return leads
}

// toSurvey returns crawl.Retry.Surveyed.
func toSurvey(old ledger.Crawl, retried []string) []string {
	ids := slices.DeleteFunc(slices.Clone(old.Spec.Retry.Surveyed), func(id string) bool { return !slices.Contains(retried, id) })
	noted := old.Head.GetPosition().GetShallower()
	_, tooMany := noted[crawl.OtherRetryKeys]
	if _, unread := noted[crawl.UnreadRetryKeys]; tooMany || unread {
		ids = append(ids, old.ID)
	}
	return ids
}

func wasCutShort(c ledger.Crawl) bool {
	at := c.Head.GetPosition()
	return c.Spec.Retry.WasCutShort() || at.GetSkips()[string(crawl.SkipDepth)] > 0 || slices.ContainsFunc(at.GetWarnings(), isOfDepth)
}

func isOfDepth(w *wire.Warning) bool { return w.Code == string(crawl.WarnDepthLimit) }

func (p *retryPlan) archiveOf(c ledger.Crawl) export.Crawl {
	return p.server.cfg.Archives.ExportableOf(c, p.server.cfg.Archives.NeededManifests(httpapi.ReaderOf(c.Record.Tenant, ledger.Latest), c.ID))
}

// findCrawls goes back from the old crawl, since a retry may have ended before it had asked for all its seeds.
func (p *retryPlan) findCrawls(ctx context.Context, consistency ledger.Consistency, c ledger.Crawl) error {
	for p.crawls = []ledger.Crawl{c}; c.Spec.IsRetry(); p.crawls = append(p.crawls, c) {
		var asked []uint64
		err := p.server.cfg.Exports.EachSeed(ctx, p.archiveOf(c), func(e *index.Entry) error {
			asked = append(asked, crawl.RetryKey(e.URL))
			return nil
		})
		if err != nil {
			return err
		}
		slices.Sort(asked)
		p.asked = append(p.asked, asked)
		c, err = p.server.cfg.Catalog.At(consistency).Needed(ctx, "", c.Spec.Retry.Of[len(c.Spec.Retry.Of)-1])
		if errors.Is(err, ledger.ErrNoCrawl) { // An older release has deleted it for good.
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// writeSeeds writes all of them, one group after the other.
func (p *retryPlan) writeSeeds(ctx context.Context, w io.Writer) error {
	lines := bufio.NewWriter(w)
	for _, wanted := range p.groups() {
		var err error
		if kept := p.seeds[wanted]; int64(len(kept)) == p.counts[wanted] {
			for _, url := range kept {
				_, err = lines.WriteString(seedfile.Line(url)) // An error stays.
			}
		} else {
			err = p.eachSeed(ctx, func(url string, group seedGroup) (err error) {
				if group == wanted {
					_, err = lines.WriteString(seedfile.Line(url))
				}
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	return lines.Flush()
}

// eachSeed calls see with each URL to be retried: the chosen ones, or else the old crawl's failures, and the earlier ones that no retry has come to.
func (p *retryPlan) eachSeed(ctx context.Context, see func(url string, group seedGroup) error) error {
	knownRoutes := (&crawl.Spec{Retry: crawl.Retry{Seeds: p.crawls[0].Spec.GivenSeeds()}}).SeedRoutes()
	pages, pick := map[string]bool{}, p.choice.begin(p.server.cfg.Exports)
	for i, c := range p.crawls {
		routes, expired := c.Spec.SeedRoutes(), &expiredLinks{exports: p.server.cfg.Exports, archive: p.archiveOf(c), now: p.now}
		err := pick.each(ctx, p.archiveOf(c), func(e *index.Entry) error {
			p.ways.note(&c.Spec, e)
			way := e.Way()
			if e.Scripted != "" || !e.NeedsRetry() && e.Name() != e.URL && e.IsEmbed() && e.Via != "" || expired.isDead(e) { // Only its page can make that request again.
				var err error
				if way, err = expired.pageOf(ctx, e); err != nil {
					return err
				}
				if pages[way.URL] {
					return nil
				}
				if len(pages) < crawl.MaxInlineSeeds { // Beyond that, the frontier drops the repeats.
					pages[way.URL] = true
				}
			}
			if p.choice == nil && hasKey(p.asked[:i], crawl.RetryKey(way.URL)) {
				return nil
			}
			group := p.groupOf(c, way)
			err := see(way.URL, group)
			if group.kind != givenSeed {
				return err
			}
			// A seed is followed by one for each of its routes, except those that the given seeds name at that very URL.
			own := knownRoutes.Of(crawl.Entry{URL: way.URL})
			for _, route := range routes.Of(way) {
				if err == nil && !slices.Contains(own, route) {
					err = see(way.URL+route, group)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return pick.end()
}

func hasKey(sorted [][]uint64, key uint64) bool {
	return slices.ContainsFunc(sorted, func(keys []uint64) bool {
		_, found := slices.BinarySearch(keys, key)
		return found
	})
}

// groupOf places a URL that has gone wrong in one of the crawls.
func (p *retryPlan) groupOf(c ledger.Crawl, way crawl.Entry) seedGroup {
	group := seedGroup{kind: linkSeed}
	switch retry := &c.Spec.Retry; {
	case retry.WasSeed(way):
		group.kind = givenSeed
	case retry.IsGuest(way):
		group.kind = guestSeed
	case way.IsLinkedFile(), retry.WasLinkedFile(way):
		group.kind = fileSeed
	}
	if limit := p.crawls[0].Spec.Scope.MaxDepth; limit != nil {
		depth := way.Depth + c.Spec.Retry.DepthOf(way.Seed)
		if best, ok := c.Head.GetPosition().GetShallower()[crawl.RetryKey(way.URL)]; ok {
			depth = min(depth, best)
		}
		above := *cmp.Or(c.Spec.Scope.MaxDepth, limit) - *limit // Each retry counts from its shallowest seed.
		group.depth = uint32(max(int(depth)-max(above, 0), 0))
	}
	return group
}
