package crawls

// This file finds a retry's scope in the old crawl's archive. The lists that that crawl had may be gone by now.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
)

// maxKnownKeyBytes bounds what eachSeedBeyond remembers. A seed that it yields twice does no harm.
const maxKnownKeyBytes = 2 << 20

var errLargeScope = errors.New("the scope is too large for the ledger")

// findScope returns the URLs that widen the scope of the given seeds to the one that the old crawl had at its end. It sets p.short if they are too many.
func (p *retryPlan) findScope(ctx context.Context) ([]string, error) {
	old := p.crawls[0]
	scope, err := crawl.NewScope(old.Spec.Scope, nil)
	if err != nil {
		return nil, err
	}
	for _, seed := range slices.Concat(old.Spec.GivenSeeds(), old.Spec.Retry.Scope) {
		if url, err := crawl.ParseSeed(seed); err == nil {
			scope = scope.Widen(url)
		}
	}
	urls, err := p.widen(ctx, scope, slices.Clone(old.Spec.Retry.Scope))
	if errors.Is(err, errLargeScope) {
		p.short = scope
		return old.Spec.Retry.Scope, nil
	}
	return urls, err
}

// widen adds to the URLs of a scope those that it lacks.
func (p *retryPlan) widen(ctx context.Context, scope *crawl.Scope, urls []string) ([]string, error) {
	var ways []crawl.Entry
	size := 0
	err := p.eachSeedBeyond(ctx, scope, func(way crawl.Entry) error {
		if size += len(way.URL) + len(way.Via); size > 8*maxRetryBytes {
			return errLargeScope
		}
		ways = append(ways, way)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(ways, func(a, b crawl.Entry) int { return len(a.Path) - len(b.Path) }) // A redirect can be saved after its target.
	size = textBytes(urls)
	for _, way := range ways {
		wider := scope.Widen(way.URL)
		if wider == scope || way.Path != "" && scope.MovesToFolder(way.Via, way.URL) {
			continue
		}
		if size += len(way.URL); size > maxRetryBytes {
			return nil, errLargeScope
		}
		scope, urls = wider, append(urls, way.URL)
	}
	return urls, nil
}

// writeScope writes the URLs that p.short lacks. It judges redirects as a crawl with lists does.
func (p *retryPlan) writeScope(ctx context.Context, w io.Writer) error {
	lines, listed := bufio.NewWriter(w), p.short.WithLists()
	err := p.eachSeedBeyond(ctx, p.short, func(way crawl.Entry) (err error) {
		if _, err := crawl.ParseSeed(way.URL); err != nil { // A site has supplied it, and a list would be refused for it.
			return nil
		}
		if way.Path == "" || !listed.MovesToFolder(way.Via, way.URL) && !listed.StaysOnPlatform(way.Via, way.URL) {
			_, err = lines.WriteString(seedfile.Line(way.URL))
		}
		return err
	})
	return cmp.Or(err, lines.Flush())
}

// eachSeedBeyond calls see with the users' seeds, and their targets, that a scope does not cover.
func (p *retryPlan) eachSeedBeyond(ctx context.Context, scope *crawl.Scope, see func(crawl.Entry) error) error {
	keys, keyBytes := map[string]bool{}, 0
	seeIfNew := func(way crawl.Entry) error {
		key := scope.SeedKey(way.URL)
		if keys[key] || scope.Covers(way.URL) {
			return nil
		}
		if keyBytes += len(key); keyBytes > maxKnownKeyBytes {
			keys, keyBytes = map[string]bool{}, 0
		}
		keys[key] = way.Path == ""
		return see(way)
	}
	for _, c := range p.crawls {
		err := p.server.cfg.Exports.EachSeed(ctx, p.archiveOf(c), func(e *index.Entry) error {
			way := e.Way()
			if !c.Spec.Retry.WasSeed(way) {
				return nil
			}
			way.Via = strings.Clone(e.Via)
			return seeIfNew(way)
		})
		if err == nil && !c.Spec.IsRetry() && mayLackSeeds(c) {
			err = p.eachListed(ctx, c, seeIfNew)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayLackSeeds is false if a crawl's archive has a record of each of its seeds.
func mayLackSeeds(c ledger.Crawl) bool {
	at := c.Head.GetPosition()
	return at.GetSeedsRead() < c.SeedCount() || at.GetDiscovered() > at.GetSaved()+at.GetFailed() ||
		at.GetSkips()[string(crawl.StopBytes)]+at.GetSkips()[string(crawl.StopSeconds)] > 0
}

// eachListed calls see with the seeds in those of a crawl's lists that still exist.
func (p *retryPlan) eachListed(ctx context.Context, c ledger.Crawl, see func(crawl.Entry) error) error {
	for _, list := range ledger.Ask(p.server.cfg.Ledger, (*rules.SeedLists).Kept, c.Record.Lists) {
		err := seedlist.Each(ctx, p.server.cfg.Store, list.Id, list.Seeds, func(seed string) error {
			if url, err := crawl.ParseSeed(seed); err == nil {
				return see(crawl.Entry{URL: url})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
