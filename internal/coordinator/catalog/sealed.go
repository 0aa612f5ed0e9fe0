package catalog

// WASAPI's clients ask for the files that were sealed since their last visit. Ids sort by
// time, so most crawls that have such files are simply the newest. A crawl that was
// sealed long after it was made leaves an empty object when it retires, by which it is found too:
//
//	ended/late/DAY/TIME-DIGEST-ID

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	latePrefix = "ended/late/"
	lateAfter  = time.Hour
)

// lateFrom begins the names of the marks from a time on.
func lateFrom(t time.Time) string { return latePrefix + t.UTC().Format("20060102/150405") }

// oldestUnmarked is the least id of a crawl that can have been sealed from a time on, and yet have no mark.
func oldestUnmarked(sealed time.Time) string { return rules.CrawlIDPrefix(sealed.Add(-lateAfter)) }

// lateMark returns the name of a crawl's mark, or "" if it needs none.
func lateMark(id, tenant string, files []*wire.SealedFile) string {
	var last int64
	for _, file := range files {
		last = max(last, file.SealedUnix)
	}
	if last == 0 || id >= oldestUnmarked(time.Unix(last, 0)) {
		return ""
	}
	return fmt.Sprintf("%s-%s-%s", lateFrom(time.Unix(last, 0)), tenantDigest(tenant), id)
}

// SealedBetween calls visit with each crawl of a tenant, or of all, that may have a file that was sealed between
// two times, either of which may be zero. It reads few others from the store. Like Crawls, it gives only the ID of a damaged one.
func (c Catalog) SealedBetween(ctx context.Context, tenant string, from, until time.Time, visit func(ledger.Crawl) error) error {
	query, oldest := ledger.Query{Tenant: tenant, Limit: 1000}, ""
	if until.Unix() > 0 {
		query.Before = rules.CrawlIDPrefix(until.Add(lateAfter)) // ids and seals are dated by different clocks
	}
	if since := c.Ledger.MarkedSince(); since > 0 && from.Unix() > since {
		oldest = oldestUnmarked(from)
	}
	seen := map[string]bool{}
	once := func(found ledger.Crawl) error {
		if seen[found.ID] {
			return nil
		}
		seen[found.ID] = true
		return visit(found)
	}
	newest := func(ctx context.Context, q ledger.Query) ([]ledger.Crawl, string, error) {
		return c.crawlsDownTo(ctx, q, oldest)
	}
	if err := eachCrawl(ctx, query, newest, once); err != nil || oldest == "" {
		return err
	}
	// The ledger comes before the marks, since that is the order in which a crawl moves.
	if err := eachCrawl(ctx, query, c.liveCrawls, once); err != nil {
		return err
	}
	for object, err := range c.Store.List(ctx, latePrefix, lateFrom(from)) {
		if err != nil {
			return err
		}
		id := object.Name[strings.LastIndexByte(object.Name, '-')+1:]
		if seen[id] || query.Before != "" && id >= query.Before || tenant != "" && !strings.Contains(object.Name, tenantDigest(tenant)) {
			continue
		}
		if err := c.visitMarked(ctx, id, once); err != nil {
			return err
		}
	}
	return nil
}

func (c Catalog) visitMarked(ctx context.Context, id string, visit func(ledger.Crawl) error) error {
	found, err := c.Crawl(ctx, id)
	switch {
	case errors.Is(err, ledger.ErrNoCrawl):
		return nil
	case errors.Is(err, pack.ErrDamaged):
		return visit(ledger.Crawl{ID: id})
	case err != nil:
		return err
	}
	return visit(found)
}

func (c Catalog) liveCrawls(ctx context.Context, query ledger.Query) (page []ledger.Crawl, next string, err error) {
	page, more, err := c.Ledger.Crawls(ctx, query)
	if more {
		next = page[len(page)-1].ID
	}
	return page, next, err
}

func eachCrawl(ctx context.Context, query ledger.Query, list func(context.Context, ledger.Query) ([]ledger.Crawl, string, error), visit func(ledger.Crawl) error) error {
	for {
		page, next, err := list(ctx, query)
		for i := 0; err == nil && i < len(page); i++ {
			err = visit(page[i])
		}
		if err != nil || next == "" {
			return err
		}
		query.Before = next
	}
}
