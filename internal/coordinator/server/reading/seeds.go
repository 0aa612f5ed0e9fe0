package reading

// This file gives back a crawl's seeds, so that a client can make another crawl like it.

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/archive/export"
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
		Narrow:  httpapi.OneCrawl,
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
	lists := ledger.Ask(s.cfg.Ledger, (*rules.SeedLists).Kept, c.Record.Lists)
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
		if err := seedlist.Each(ctx, s.cfg.Store, list.Id, n, see); err != nil {
			return err
		}
		known += n
	}
	if known >= count {
		return nil
	}
	archive := s.ExportableOf(c, s.Manifests(caller, c.ID))
	twinned, err := s.seedsWithTwins(ctx, archive)
	if err != nil {
		return err
	}
	return s.cfg.Exports.EachSeed(ctx, archive, func(e *index.Entry) error {
		isListed := slices.ContainsFunc(lists, func(list *wire.SeedListRef) bool { return list.First <= e.Seed && e.Seed < list.First+list.Seeds })
		if e.Hops != "" || e.IsRobots() || e.Seed < int64(len(given)) || isListed {
			return nil
		} else if _, hasTwin := slices.BinarySearch(twinned, e.Seed); e.Failure == string(crawl.FailScheme) || hasTwin && e.Failure != "" { // It was given without a scheme.
			return see(strings.TrimPrefix(e.URL, "https://"))
		}
		return see(e.URL)
	})
}

// seedsWithTwins returns the sorted numbers of the seeds from which a crawl went on to the same URL by http.
// Such a seed was given without a scheme, unless it answered with that redirect.
func (s *Service) seedsWithTwins(ctx context.Context, archive export.Crawl) (seeds []int64, _ error) {
	err := s.cfg.Exports.EachSeed(ctx, archive, func(e *index.Entry) error {
		if rest, isPlain := strings.CutPrefix(e.URL, "http:"); isPlain && e.Hops == string(crawl.HopRedirect) && e.Via == "https:"+rest {
			seeds = append(seeds, e.Seed)
		}
		return nil
	})
	slices.Sort(seeds)
	return seeds, err
}
