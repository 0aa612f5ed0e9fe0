package public

// This file has the front page of a collection that lists sites. A site's record gives only its URL and its description.
// Its date comes from the captures, by the lookup that replay uses, and never from what the ledger knows of its crawls.

import (
	"context"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

const sitesListed, parallelLookups, maxSiteWords = 50, 8, 256

// siteCost is that of passing one.
const siteCost = time.Microsecond

// A shownSite is all that the public learns of a site.
type shownSite struct {
	URL, Title             string
	Descriptions, Subjects []string
	Others                 map[string][]string // the rest of its metadata
	Last                   *listing            // nil if no capture is shown

	seed string // normalised
}

// opensOnSites is false for the list of the newest pages, whose parameters are q and cursor.
func (r *request) opensOnSites() bool {
	asked := r.URL.Query()
	return !asked.Has("q") && !asked.Has("cursor") && r.hasSites()
}

func (r *request) hasSites() bool {
	_, listed := ledger.Ask2(r.cfg.Ledger, (*rules.Sites).Count, r.collection.Id)
	return listed > 0
}

func (r *request) showSites(ctx context.Context) error {
	wanted, after := r.URL.Query().Get("sites"), r.URL.Query().Get("after")
	if len([]rune(wanted)) > maxSiteWords {
		return badRequest("Give fewer words.")
	}
	sites, err := r.findSites(ctx, wanted, after)
	if err != nil {
		return err
	}
	next := ""
	if len(sites) > sitesListed {
		sites, next = sites[:sitesListed], site.Order(sites[sitesListed-1].URL)
	}
	lookups, ctx := contain.WithContext(ctx)
	lookups.SetLimit(parallelLookups)
	for i := range sites {
		lookups.Go(func() error { return r.findLastCapture(ctx, &sites[i]) })
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	return r.showOfCollection(http.StatusOK, "sites", fields{
		"Metadata": r.metadata(), "Tenant": r.collection.Tenant, "Searchable": r.collection.Search != api.SearchOff, "Words": wanted, "After": after, "Sites": sites, "Next": next,
	})
}

// findSites returns one more than a page has, if there are that many. It passes over those whose URLs are blocked for all times, as every list does.
func (r *request) findSites(ctx context.Context, wanted, after string) (sites []shownSite, _ error) {
	asked := site.WordsOf(wanted)
	for found := range ledger.SiteRecords(r.cfg.Ledger, r.collection.Id, after) {
		size := time.Duration(len(found.Record.Metadata) + len(found.Record.Url))
		if err := r.account.pay(ctx, siteCost+size*time.Duration(len(asked))*byteCost); err != nil {
			return nil, err
		} else if found.Record.Unlisted || !asked.AreIn(found.Record) {
			continue
		}
		r.account.owed.Add(int64(listedCost))
		s, err := site.Of(found.Record)
		if err != nil {
			return nil, err
		}
		seed, err := crawl.ParseSeed(s.URL)
		if err != nil {
			return nil, err
		} else if r.blocks.sightOf(seed) != words.Hidden {
			sites = append(sites, describeSite(s, seed))
		}
		if len(sites) > sitesListed {
			break
		}
	}
	return sites, nil
}

func describeSite(s site.Site, seed string) shownSite {
	others := textsOf(s.Metadata)
	shown := shownSite{URL: s.URL, Title: s.Title(), Descriptions: others["description"], Subjects: others["subject"], Others: others, seed: seed}
	delete(others, "description")
	delete(others, "subject")
	if titles := others["title"]; len(titles) > 1 {
		others["title"] = titles[1:]
	} else {
		delete(others, "title")
	}
	return shown
}

// findLastCapture passes over errors, so that a site which has gone leads to what it last showed.
func (r *request) findLastCapture(ctx context.Context, s *shownSite) error {
	c, err := r.choose(ctx, index.Named(s.seed), time.Now(), func(c *collection.Capture) (bool, error) {
		listed, err := r.isListed(c)
		return listed && c.Worth() > index.Missing, err
	})
	if err == errNotArchived {
		return nil
	} else if err == nil {
		s.Last = new(r.listingOf(c, c.ExactTimestamp()))
	}
	return err
}
