package catalog

// WASAPI's clients ask for the files that were sealed since their last visit. Ids sort by time, so most
// crawls that have such files are simply those that were made since. The others are found by an empty object
// that each crawl leaves when it retires, and whose name says when it was last sealed:
//
//	ended/soon/DAY/TIME-DIGEST-ID  if that was within lateAfter of its making
//	ended/late/DAY/TIME-DIGEST-ID  otherwise
//
// The first kind are many, but a list needs only those of one lateAfter.

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	soonPrefix, latePrefix = "ended/soon/", "ended/late/"
	lateAfter              = time.Hour
)

// markTime follows a prefix in the names of the marks of a time.
func markTime(t time.Time) string { return t.UTC().Format("20060102/150405") }

// sealedMark returns the name of a crawl's mark, or "" if it has no files.
func sealedMark(id, tenant string, files []*wire.SealedFile) string {
	var last int64
	for _, file := range files {
		last = max(last, file.SealedUnix)
	}
	if last == 0 {
		return ""
	}
	prefix, sealed := soonPrefix, time.Unix(last, 0)
	if id < rules.CrawlIDPrefix(sealed.Add(-lateAfter)) {
		prefix = latePrefix
	}
	return fmt.Sprintf("%s%s-%s-%s", prefix, markTime(sealed), tenantDigest(tenant), id)
}

// SealedBetween calls visit with each crawl of a tenant, or of all, that may have a file that was sealed between
// two times, either of which may be zero. It reads few others from the store. Like Crawls, it gives only the ID of a damaged one.
func (c Catalog) SealedBetween(ctx context.Context, tenant string, from, until time.Time, visit func(ledger.Crawl) error) error {
	query, oldest := ledger.Query{Tenant: tenant, Limit: 1000}, ""
	if until.Unix() > 0 && until.Before(time.Now()) { // A time that is still to come may not fit into an id.
		first := rules.CrawlIDPrefix(until.Add(lateAfter))              // ids and seals are dated by different clocks
		query.Before = first + strings.Repeat("0", idLength-len(first)) // the store is listed only from a whole id
	}
	if since := c.Ledger.MarkedSince(); since > 0 && from.Unix() > since {
		oldest = rules.CrawlIDPrefix(from)
	}
	newest := func(ctx context.Context, q ledger.Query) ([]ledger.Crawl, string, error) {
		return c.crawlsDownTo(ctx, q, oldest)
	}
	if tenant == "" && oldest == "" {
		return c.visitEveryones(ctx, query, visit)
	}
	if err := eachCrawl(ctx, query, newest, visit); err != nil || oldest == "" {
		return err
	}
	// The ledger comes before the marks, since that is the order in which a crawl moves.
	query.Before = min(cmp.Or(query.Before, oldest), oldest)
	seen := map[string]bool{}
	err := eachCrawl(ctx, query, c.liveCrawls, func(found ledger.Crawl) error {
		seen[found.ID] = true
		return visit(found)
	})
	if err != nil {
		return err
	}
	var ids []string
	for prefix, end := range map[string]string{soonPrefix: markTime(from.Add(lateAfter + time.Second)), latePrefix: "~"} {
		for mark, err := range listBoth(ctx, c.Store, prefix, prefix+markTime(from)) {
			if err != nil {
				return err
			}
			if mark >= prefix+end {
				break
			}
			if id := mark[strings.LastIndexByte(mark, '-')+1:]; !seen[id] && id < query.Before && (tenant == "" || strings.Contains(mark, tenantDigest(tenant))) {
				ids = append(ids, id)
			}
		}
	}
	return c.visitMarked(ctx, tenant, newestFirst(ids), visit)
}

// visitEveryones goes through the tenants' lists too. A crawl of an older release whose record
// is missing leaves no trace in the list of all until MarkOldCrawls has come to it.
func (c Catalog) visitEveryones(ctx context.Context, query ledger.Query, visit func(ledger.Crawl) error) error {
	seed, seen := maphash.MakeSeed(), map[uint64]struct{}{} // there may be millions
	err := eachCrawl(ctx, query, c.Crawls, func(found ledger.Crawl) error {
		seen[maphash.String(seed, found.ID)] = struct{}{}
		return visit(found)
	})
	if err != nil {
		return err
	}
	var ids []string
	for mark, err := range listBoth(ctx, c.Store, tenantsPrefix, tenantsPrefix) {
		if err != nil {
			return err
		}
		key := strings.Replace(mark[max(0, len(mark)-idLength-1):], "/", "", 1)
		if !IsID(key) {
			continue
		}
		id := invert(key)
		if _, ok := seen[maphash.String(seed, id)]; !ok && (query.Before == "" || id < query.Before) {
			ids = append(ids, id)
		}
	}
	return c.visitMarked(ctx, "", newestFirst(ids), visit)
}

func (c Catalog) visitMarked(ctx context.Context, tenant string, ids []string, visit func(ledger.Crawl) error) error {
	read := func(ctx context.Context, c Catalog, id string) (ledger.Crawl, error) {
		found, err := c.CrawlOf(ctx, tenant, id)
		return listed(id, found, err)
	}
	for found, err := range c.readEach(ctx, ids, nil, read) {
		if err == nil {
			err = visit(found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c Catalog) liveCrawls(ctx context.Context, query ledger.Query) (page []ledger.Crawl, next string, err error) {
	page, more, err := c.Ledger.Crawls(ctx, query)
	if more {
		next = page[len(page)-1].ID
	}
	return slices.DeleteFunc(page, func(one ledger.Crawl) bool { return c.Ledger.IsKept(one.ID) }), next, err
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
