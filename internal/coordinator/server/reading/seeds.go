package reading

// This file gives back a crawl's seeds, so that a client can make another crawl like it.

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addSeedsRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "download-seeds", Method: http.MethodGet, Path: "/v1/crawls/{id}/seeds", Access: httpapi.Reader,
		Shows:   httpapi.ShowsTopic(rules.TopicCrawls),
		Summary: "Download a crawl's seeds, as a text that can be uploaded as a seed list",
		Details: "Of a seed list that has been deleted, it has the seeds that the crawl has come to."}, s.downloadSeeds)
}

func (s *Service) downloadSeeds(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*huma.StreamResponse, error) {
	c, err := s.cfg.Owned.WholeCrawl(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	} else if c.Spec.IsImport() {
		return nil, rules.ErrImport
	}
	return stream(func(w http.ResponseWriter, r *http.Request) {
		attach(w, "text/plain; charset=utf-8", s.stemOf(r, caller, c.ID)+"-seeds.txt")
		s.deliver(w, r, func(w http.ResponseWriter) error {
			lines := bufio.NewWriter(w)
			err := s.eachSeed(r.Context(), caller, c, func(seed string) error {
				_, err := lines.WriteString(seedfile.Line(crawl.WithoutPassword(seed)))
				return err
			})
			if err != nil {
				return err
			}
			return lines.Flush()
		})
	}), nil
}

// eachSeed takes each seed from the crawl's settings or its lists. It reads the archive only for those whose lists are gone.
func (s *Service) eachSeed(ctx context.Context, caller httpapi.Caller, c ledger.Crawl, see func(string) error) error {
	lists := slices.DeleteFunc(slices.Clone(c.Record.Lists), func(list *wire.SeedListRef) bool { return !ledger.Ask(s.cfg.Ledger, (*rules.SeedLists).Has, list.Id) })
	given := c.Spec.Seeds
	if len(lists) > 0 && lists[0].First == 0 { // The settings then repeat the list's first seed.
		given = nil
	}
	for _, seed := range given {
		spelt, _ := crawl.SpellSeed(seed) // A URL may contain line breaks.
		if err := see(spelt); err != nil {
			return err
		}
	}
	count, known := c.SeedCount(), int64(len(given))
	for _, list := range lists {
		n := min(list.Seeds, count-list.First) // A retry's list goes on with its scope.
		if err := s.eachListed(ctx, list.Id, n, see); err != nil {
			return err
		}
		known += n
	}
	if known >= count {
		return nil
	}
	return s.cfg.Exports.EachSeed(ctx, s.ExportableOf(c, s.Manifests(caller, c.ID)), func(e *index.Entry) error {
		isListed := slices.ContainsFunc(lists, func(list *wire.SeedListRef) bool { return list.First <= e.Seed && e.Seed < list.First+list.Seeds })
		if e.Hops != "" || e.IsRobots() || e.Seed < int64(len(given)) || isListed {
			return nil
		} else if e.Failure == string(crawl.FailScheme) { // It was given without a scheme, and only so does it work.
			return see(strings.TrimPrefix(e.URL, "https://"))
		}
		return see(e.URL)
	})
}

// eachListed calls see with the first n seeds of a list.
func (s *Service) eachListed(ctx context.Context, id string, n int64, see func(string) error) error {
	for first := int64(0); first < n; {
		part, err := seedlist.Read(ctx, s.cfg.Store, id, first)
		if err != nil {
			return err
		}
		seeds, err := seedlist.Decode(part)
		for i := 0; err == nil && i < len(seeds) && first < n; i, first = i+1, first+1 {
			err = see(seeds[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
