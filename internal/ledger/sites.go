package ledger

// This file lists and changes a collection's sites. Each step takes only a few, so that 50,000 of them hold up nothing else.

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Site is a site of a collection, and what became of its last crawls.
type Site = rules.Site

// A SiteQuery selects a page of a collection's sites.
type SiteQuery struct {
	Collection string // its id
	Words      string // each must be in the URL or the metadata, in upper or lower case
	Cursor     string // a SitePage's Next
	Limit      int
}

// A SitePage has sites in the order of site.Order.
type SitePage struct {
	Sites []Site
	Total int    // of the collection's sites, whatever the words
	Next  string // empty after the last page
}

// ListSites answers from what this coordinator has now. Call Sync first, or look the collection up with Read.
func ListSites(l *Ledger, q SiteQuery) (page SitePage) {
	page.Total, _ = Ask2(l, (*rules.Sites).Count, q.Collection)
	words := site.WordsOf(q.Words)
	for found := range SiteRecords(l, q.Collection, q.Cursor) {
		if !words.AreIn(found.Record) {
			continue
		} else if n := len(page.Sites); n > 0 && n >= q.Limit {
			page.Next = site.Order(page.Sites[n-1].Record.Url)
			break
		}
		if whole, err := View2(l, func(s *rules.Sites) (Site, error) { return s.Get(q.Collection, found.ID) }); err == nil {
			page.Sites = append(page.Sites, whole)
		}
	}
	return page
}

// SiteRecords yields the sites of a collection that follow a cursor, with only their ids and records.
func SiteRecords(l *Ledger, collection, cursor string) iter.Seq[Site] {
	const step = 256
	return func(yield func(Site) bool) {
		for after := cursor; ; {
			some := View(l, func(s *rules.Sites) []Site { return s.After(collection, after, step) })
			for _, one := range some {
				if !yield(one) {
					return
				}
			}
			if len(some) < step {
				return
			}
			after = site.Order(some[step-1].Record.Url)
		}
	}
}

// A SiteEdit is what a user changes of a collection's sites in one transaction.
type SiteEdit struct {
	Collection *wire.CollectionRecord
	By         string // the name of a token
	Changes    []rules.SiteChange
	// Key, unless it is empty, is an idempotency key with what is asked for. It is noted with Made, which is a new id.
	Key, Made string
	// First, unless it is nil, is decided in the same transaction.
	First func(*rules.State, *rules.Tx) error
}

func siteRequest(collection *wire.CollectionRecord, key string) string {
	return requestDigest("sites/"+collection.Id, key)
}

// SitesOfKey returns the Made of the edit that has used a key, or "".
func SitesOfKey(l *Ledger, call *Call, collection *wire.CollectionRecord, key string) string {
	return l.recall(call, siteRequest(collection, key))
}

// EditSites is rules.Sites.Change, unless the edit's key has been used.
func EditSites(ctx context.Context, l *Ledger, call *Call, e SiteEdit) error {
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		_, err := s.Requests.Once(t, siteRequest(e.Collection, e.Key), e.Collection.Tenant, e.Made, func() error {
			if e.First != nil {
				if err := e.First(s, t); err != nil {
					return err
				}
			}
			return s.Sites.Change(t, e.Collection, e.By, e.Changes)
		})
		return err
	})
}

// NewSiteID returns an id for a site that is to be added.
func NewSiteID() string { return newID() }

// dropLeftoverSites deletes the sites of deleted collections, and the shared schedules that have no sites any more.
func (term *Term) dropLeftoverSites(ctx context.Context) error {
	for pause := time.Second; wait.Sleep(ctx, pause); {
		ids := Ask(term.Ledger, (*rules.Sites).Leftovers, rules.SitesPerTxn)
		if pause = time.Second; len(ids) == 0 {
			continue
		}
		err := updateEach(ctx, term, ids, len(ids), func(s *rules.State, t *rules.Tx, id string) { s.Sites.DropLeftover(t, id) })
		if errors.Is(err, ErrDeposed) {
			return err
		} else if err == nil {
			pause = runInterval / 4
		}
	}
	return ctx.Err()
}
