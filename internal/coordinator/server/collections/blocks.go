package collections

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addBlockRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-block", Access: httpapi.Admin, Method: http.MethodPost, Path: "/v1/blocks", Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Keep some captures out of all your public collections. Their links answer 451, and the files stay as they are"}, s.createBlock)
	httpapi.Add(r, httpapi.Route{ID: "list-blocks", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/blocks",
		Summary: "List blocks"}, s.listBlocks)
	httpapi.Add(r, httpapi.Route{ID: "get-block", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/blocks/{id}",
		Summary: "Get a block, and how many captures it covers"}, s.getBlock)
	httpapi.Add(r, httpapi.Route{ID: "delete-block", Access: httpapi.Admin, Method: http.MethodDelete, Path: "/v1/blocks/{id}", Summary: "Lift a block"}, s.deleteBlock)
	httpapi.Add(r, httpapi.Route{ID: "release-crawl", Access: httpapi.Admin, Method: http.MethodPost, Path: "/v1/crawls/{id}/release",
		Summary: "Let the captures of a crawl that has a session or headers be public, if its collection is"}, s.setReleased(true))
	httpapi.Add(r, httpapi.Route{ID: "withhold-crawl", Access: httpapi.Admin, Method: http.MethodDelete, Path: "/v1/crawls/{id}/release", Summary: "Take a release back"}, s.setReleased(false))
}

// hasWildcard passes over a star within a word, which some sites have in the names of their pictures.
var hasWildcard = regexp.MustCompile(`[^[:alnum:]]\*|\*[^[:alnum:]]`).MatchString

type createBlockInput struct {
	Body api.BlockRequest
}

func (s *Service) createBlock(ctx context.Context, caller httpapi.Caller, in *createBlockInput) (*httpapi.Created[api.Block], error) {
	block, err := checkBlock(in.Body)
	if err != nil {
		return nil, err
	}
	block.Tenant, block.CreatedBy = in.Body.Tenant, caller.Name
	if err := s.aimBlock(ctx, caller, block); err != nil {
		return nil, err
	}
	if in.Body.Match == "" && hasWildcard(block.Url) {
		return nil, httpapi.Invalid("body.url", "a * stands for anything only at the end, or before a domain; if the URL really has one, give match as well")
	}
	if block.Tenant != caller.Tenant {
		if err := caller.MustBe(httpapi.Operator, "block for another tenant"); err != nil {
			return nil, err
		}
		if _, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Tenant, error) { return state.Accounts.Tenant(block.Tenant) }); err != nil {
			return nil, err
		}
	}
	if block, err = s.cfg.Ledger.CreateBlock(ctx, caller.Call, block, caller.Key); err != nil {
		return nil, err
	}
	return &httpapi.Created[api.Block]{Location: "/v1/blocks/" + block.Id, Body: s.describeCovering(ctx, caller.Consistency, block)}, nil
}

// countTime is how long an answer waits for the count of what a block covers.
const countTime = 3 * time.Second

// describeCovering never fails, since the block holds whether or not its captures can be counted.
func (s *Service) describeCovering(ctx context.Context, consistency ledger.Consistency, block *wire.Block) api.Block {
	const mostCollections, capturesPerCall = 1000, 1000
	ctx, cancel := context.WithTimeout(ctx, countTime)
	defer cancel()
	collections, err := ledger.Read(ctx, s.cfg.Ledger, consistency, func(state *rules.State) ([]ledger.Collection, error) {
		return state.Collections.List(block.Tenant, "", mostCollections), nil
	})
	coverage, all := public.NewCoverage(block), err == nil && len(collections) < mostCollections
	var readers []*collection.Reader
	for _, c := range collections {
		captures := s.cfg.Archives.Captures(c)
		readers, all = append(readers, captures), coverage.Add(ctx, captures) && all
	}
	alike := coverage.Lookalikes(ctx, readers, ledger.Ask(s.cfg.Ledger, (*rules.Accounts).Blocks, block.Tenant))
	s.cfg.Limiters.Charge(block.Tenant, httpapi.Reads, httpapi.CallsPerLookup+2*len(collections)+(coverage.LookedAt+alike.LookedAt)/capturesPerCall)
	shown := describeBlock(block)
	shown.Coverage = &api.Coverage{Captures: coverage.Captures(), CountedAll: all, Examples: append([]string{}, coverage.Examples...), MayHaveMore: !all || alike.IsPart}
	shown.Lookalikes, shown.LookalikeCount = alike.Likeliest()
	return shown
}

// aimBlock gives a block its tenant, and takes one of the archive's own links for the page that it shows.
func (s *Service) aimBlock(ctx context.Context, caller httpapi.Caller, block *wire.Block) error {
	if cited, isOwn, err := s.cited(ctx, caller, block.Url); err != nil {
		return err
	} else if isOwn {
		if cited.URL == "" {
			return httpapi.Invalid("body.url", "that address of the archive shows no page of a site; to take down a whole collection, make it private")
		} else if cmp.Or(block.Tenant, cited.Tenant) != cited.Tenant || !caller.Sees(cited.Tenant) {
			return httpapi.Invalid("body.url", "that link leads to a collection of another tenant")
		}
		block.Tenant, block.Url = cited.Tenant, cited.URL
	}
	if block.Tenant == "" && caller.Operator {
		own, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Collection, error) {
			return state.Collections.List(caller.Tenant, "", 1), nil
		})
		all, failure := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Collection, error) { return state.Collections.List("", "", 1), nil })
		if err = cmp.Or(err, failure); err != nil {
			return err
		} else if len(own) < len(all) {
			return httpapi.Invalid("body.url", "the operator has no collection that this could cover; give the page's link in the archive, or name its tenant")
		}
	}
	block.Tenant = cmp.Or(block.Tenant, caller.Tenant)
	return nil
}

// cited does not tell another tenant's private collection from none.
func (s *Service) cited(ctx context.Context, caller httpapi.Caller, url string) (_ public.Citation, isOwn bool, _ error) {
	cited, ok := s.cfg.Public.Cited(url)
	if !ok || !cited.Elsewhere {
		return cited, ok, nil
	}
	c, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Collection, error) {
		return state.Collections.Get(cited.Tenant, cited.Collection)
	})
	if errors.Is(err, ledger.ErrNotFound) {
		return cited, false, nil
	}
	access := c.Record.GetAccess()
	return cited, caller.Sees(cited.Tenant) || access == api.AccessPublic || access == api.AccessUnlisted, err
}

// checkBlock refuses a block that could cover nothing, since its maker would believe that it does.
func checkBlock(r api.BlockRequest) (*wire.Block, error) {
	block := &wire.Block{From: *cmp.Or(r.From, new("")), To: *cmp.Or(r.To, new("")), Reason: r.Reason, Created: time.Now().UnixNano()}
	scheme, rest, ok := strings.Cut(strings.TrimSpace(r.URL), "://")
	if !ok || strings.ContainsAny(scheme, "/?") {
		scheme, rest = "https", strings.TrimSpace(r.URL)
	}
	if domain, ok := strings.CutPrefix(rest, "*."); ok && cmp.Or(r.Match, "domain") == "domain" {
		rest, r.Match = domain, "domain"
	} else if prefix, ok := strings.CutSuffix(rest, "*"); ok && r.Match != "exact" {
		rest, r.Match = prefix, cmp.Or(r.Match, "prefix")
	}
	url, err := weburl.Normalize(scheme + "://" + rest)
	if err != nil || strings.Contains(weburl.Host(url), "*") {
		return nil, httpapi.Invalid("body.url", "%.100q is not an http or https URL, like https://example.org/page", r.URL)
	}
	block.Url, block.Match = url, cmp.Or(r.Match, "exact")
	from, err := index.Stamp(block.From)
	if err != nil {
		return nil, httpapi.Invalid("body.from", "%v", err)
	}
	to, err := index.Stamp(block.To)
	if err != nil {
		return nil, httpapi.Invalid("body.to", "%v", err)
	}
	if from[:min(len(from), len(to))] > to {
		return nil, httpapi.Invalid("body.to", "it lies before from")
	}
	return block, nil
}

func describeBlock(b *wire.Block) api.Block {
	asked := api.BlockRequest{URL: b.Url, Match: b.Match, From: httpapi.Optional(b.From), To: httpapi.Optional(b.To), Reason: b.Reason, Tenant: b.Tenant}
	return api.Block{ID: b.Id, BlockRequest: asked, CreatedAt: httpapi.TimeOf(b.Created), CreatedBy: b.CreatedBy}
}

func (s *Service) listBlocks(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.BlockList], error) {
	if err := s.cfg.Ledger.Sync(ctx, caller.Consistency); err != nil {
		return nil, err
	}
	list := api.BlockList{Blocks: []api.Block{}}
	for _, block := range ledger.Ask(s.cfg.Ledger, (*rules.Accounts).Blocks, caller.ListsFor("")) {
		list.Blocks = append(list.Blocks, describeBlock(block))
	}
	return httpapi.ReplyWith(list, nil)
}

func (s *Service) ownedBlock(ctx context.Context, caller httpapi.Caller, id string) (*wire.Block, error) {
	block, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (*wire.Block, error) { return state.Accounts.Block(id) })
	if err != nil || !caller.Sees(block.Tenant) {
		return nil, cmp.Or(err, ledger.ErrNoBlock)
	}
	return block, nil
}

func (s *Service) getBlock(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*httpapi.Reply[api.Block], error) {
	block, err := s.ownedBlock(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.describeCovering(ctx, caller.Consistency, block), nil)
}

func (s *Service) deleteBlock(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*struct{}, error) {
	block, err := s.ownedBlock(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		state.Accounts.DeleteBlock(t, block)
		return nil
	})
}

func (s *Service) setReleased(released bool) func(context.Context, httpapi.Caller, *httpapi.CrawlPath) (*httpapi.Reply[api.Crawl], error) {
	return func(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*httpapi.Reply[api.Crawl], error) {
		c, err := s.cfg.Owned.Crawl(ctx, caller, in.ID)
		if errors.Is(err, ledger.ErrNoCrawl) {
			if c, err = s.cfg.Catalog.At(caller.Consistency).Needed(ctx, caller.ListsFor(""), in.ID); err == nil && !ledger.Ask(s.cfg.Ledger, (*rules.Collections).LeavesCaptures, c) {
				err = ledger.ErrNoCrawl
			}
		}
		if err == nil {
			caller.Call.OnCrawlOf(c.Record.Tenant)
			err = s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
				state.Accounts.SetReleased(t, c.ID, released)
				return nil
			})
		}
		return httpapi.ReplyWith(s.cfg.Crawls.Answer(c, err))
	}
}
