package server

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
)

type retryInput struct {
	CrawlPath
	Body *api.CrawlPatch
}

func (s *Server) retryCrawl(ctx context.Context, caller Caller, in *retryInput) (*created[api.Crawl], error) {
	patch := *cmp.Or(in.Body, new(api.CrawlPatch))
	if err := s.runCheck(ctx, caller, func() error { return checkPatch(patch) }); err != nil {
		return nil, err
	}
	var c api.Crawl
	err := s.runCharged(ctx, caller, uploadWork, func() (err error) {
		c, err = s.RetryCrawl(ctx, caller, in.ID, patch, caller.Key)
		return err
	})
	return &created[api.Crawl]{Location: "/v1/crawls/" + c.ID, Body: c}, err
}

// RetryCrawl makes a crawl of the URLs that went wrong in one that has ended. It belongs to the same tenant.
func (s *Server) RetryCrawl(ctx context.Context, caller Caller, id string, patch api.CrawlPatch, idempotencyKey string) (api.Crawl, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	old, err := s.owned(ctx, caller, id)
	if err != nil {
		return api.Crawl{}, err
	}
	if !crawl.State(old.Record.State).Ended() {
		return api.Crawl{}, fmt.Errorf("%w: the crawl is %s; wait until it has ended", ledger.ErrConflict, old.Record.State)
	}
	if old.Spec.IsImport() {
		return api.Crawl{}, rules.ErrImport
	}
	spec, counts, err := s.planRetry(ctx, old)
	if err != nil {
		return api.Crawl{}, err
	}
	tenant, err := s.cfg.Ledger.Tenant(ctx, old.Record.Tenant)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) { // The operator is no tenant, and has no bounds.
		return api.Crawl{}, err
	}
	spec = tenant.Bound(spec) // They may be tighter than when the old crawl ended.
	if patch.ApplyTo(&spec); spec.Collection != old.Spec.Collection {
		return api.Crawl{}, errRetryMoved(old.ID)
	}
	if err := s.cfg.Catalog.CheckBase(ctx, old.Record.Tenant, spec.Base()); errors.As(err, new(*ledger.BoundError)) {
		spec.DedupAgainst = "" // It has been deleted.
	}
	if spec.Collection == "" { // It may have had one.
		spec.OnlyNew, spec.DedupAgainst = nil, spec.Base()
	}
	if idempotencyKey != "" {
		idempotencyKey += "\x00" + id
	}
	if spec.Seeds == nil {
		seeds, w := io.Pipe()
		defer seeds.Close()
		reading, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		go func() {
			err := s.writeRetrySeeds(ctx, w, old, counts)
			if err != nil {
				fail(err) // or it would pass for a fault of the list's text
			}
			w.CloseWithError(err)
		}()
		list, err := s.storeSeeds(reading, old.Record.Tenant, seedlist.Archived{Reader: seeds}, uploadTimeout)
		if err != nil {
			return api.Crawl{}, cmp.Or(context.Cause(reading), err)
		}
		defer s.closeSeedList(ctx, list.ID)
		spec.SeedList = list.ID
	}
	submitting, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.CreateCrawl(submitting, Caller{Tenant: old.Record.Tenant, Role: caller.Role, Name: caller.Name}, spec, idempotencyKey)
}

// The kinds of a retry's seeds, in their order. See crawl.Retry.
const (
	guestSeed = iota
	linkSeed
	givenSeed
	seedKinds
)

// planRetry returns the spec of a crawl's retry, and how many seeds of each kind it needs. It has none if they are too many for the ledger.
func (s *Server) planRetry(ctx context.Context, old ledger.Crawl) (_ crawl.Spec, counts [seedKinds]int64, _ error) {
	spec := old.Spec
	spec.Retry, spec.SeedList = old.Spec.NextRetry(old.ID), ""
	var seeds [seedKinds][]string
	var urls, size int
	depth := math.MaxInt
	err := s.eachRetrySeed(ctx, old, spec.Retry.Seeds, func(way crawl.Entry, kind int) error {
		urls, size, counts[kind] = urls+1, size+len(way.URL), counts[kind]+1
		if urls <= crawl.MaxInlineSeeds {
			seeds[kind] = append(seeds[kind], way.URL)
		}
		depth = min(depth, strings.Count(way.Path, string(crawl.HopLink)))
		return nil
	})
	if err == nil && urls == 0 {
		err = fmt.Errorf("%w: no URL of the crawl failed, was cut short or got an error that may pass", ledger.ErrConflict)
	}
	spec.Seeds, spec.Retry.Guests, spec.Retry.Links = slices.Concat(seeds[:]...), counts[guestSeed], counts[linkSeed]
	if urls > crawl.MaxInlineSeeds || size > maxBodyBytes/4 {
		spec.Seeds = nil
	}
	if limit := spec.Scope.MaxDepth; limit != nil {
		spec.Scope.MaxDepth = new(max(*limit-depth, 0)) // Seeds have no depth of their own.
	}
	return spec, counts, err
}

// writeRetrySeeds writes a retry's seeds, one kind after the other.
func (s *Server) writeRetrySeeds(ctx context.Context, w io.Writer, old ledger.Crawl, counts [seedKinds]int64) error {
	lines := bufio.NewWriter(w)
	for wanted, count := range counts {
		if count == 0 {
			continue
		}
		err := s.eachRetrySeed(ctx, old, nil, func(way crawl.Entry, kind int) (err error) {
			if kind == wanted {
				_, err = lines.WriteString(way.URL + "\n")
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return lines.Flush()
}

// eachRetrySeed calls see with each URL to be retried, and its kind. A seed is followed by one for each of its routes, except those that the known seeds name at that very URL.
func (s *Server) eachRetrySeed(ctx context.Context, old ledger.Crawl, known []string, see func(way crawl.Entry, kind int) error) error {
	c, err := s.exportable(ctx, Caller{Tenant: old.Record.Tenant}, old.ID)
	if err != nil {
		return err
	}
	routes, knownRoutes := old.Spec.SeedRoutes(), (&crawl.Spec{Retry: crawl.Retry{Seeds: known}}).SeedRoutes()
	pages := map[string]bool{}
	return s.cfg.Exports.EachToRetry(ctx, c, func(e *index.Entry) error {
		way := e.Way()
		if e.Scripted != "" { // Only its page can make that request again.
			way = crawl.Entry{URL: strings.Clone(e.Via), Path: way.Path[:max(0, len(way.Path)-1)], Seed: way.Seed}
			if pages[way.URL] {
				return nil
			}
			if len(pages) < crawl.MaxInlineSeeds { // Beyond that, the frontier drops the repeats.
				pages[way.URL] = true
			}
		}
		switch retry := &old.Spec.Retry; {
		case retry.WasSeed(way):
			err, own := see(way, givenSeed), knownRoutes.Of(crawl.Entry{URL: way.URL})
			for _, route := range routes.Of(way) {
				if err == nil && !slices.Contains(own, route) {
					err = see(crawl.Entry{URL: way.URL + route}, givenSeed)
				}
			}
			return err
		// It does not run a tenant's patterns, and so takes any link for one that they have let in.
		case retry.IsGuest(way), len(old.Spec.Scope.Include) > 0:
			return see(way, guestSeed)
		}
		return see(way, linkSeed)
	})
}
