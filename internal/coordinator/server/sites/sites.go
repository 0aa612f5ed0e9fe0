package sites

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// SitePath names a site. It is exported because huma reads only such embedded fields.
type SitePath struct {
	httpapi.CollectionPath
	Site string `path:"site"`
}

func describe(in *wire.CollectionRecord, s ledger.Site) (api.Site, error) {
	own, err := site.Of(s.Record)
	shown := api.Site{
		ID: s.ID, URL: own.URL, Metadata: own.Metadata, Scope: own.Scope, Limits: own.Limits, Politeness: s.NextSpec(own.Spec()).Politeness,
		Every: own.Every, Listed: own.Listed, Paused: own.Paused || s.Schedule.Record.GetPaused(), Watch: editWatch(in).ruleOf(own.Pages()), Schedule: httpapi.Optional(s.Schedule.ID),

		LastCrawl: httpapi.Optional(s.Last.GetCrawl()), State: crawl.State(s.Last.GetState()), FinishedAt: httpapi.OptionalTime(s.Last.GetFinished()),
		Pages: s.Last.GetPages(), Bytes: s.Last.GetBytes(), Problems: []crawl.WarningCode{}, SharedCrawl: s.Last.GetShared(),
		LastGoodCrawl: httpapi.Optional(s.Good.GetCrawl()), LastGoodAt: httpapi.OptionalTime(s.Good.GetFinished()),
	}
	shown.NextRunAt, shown.LastRun = httpapi.RunsOf(s.Schedule)
	for _, code := range s.Last.GetWarnings() {
		shown.Problems = append(shown.Problems, crawl.WarningCode(code))
	}
	return shown, err
}

// find returns one of the caller's sites, and its collection.
func (s *Service) find(ctx context.Context, caller httpapi.Caller, path SitePath) (in *wire.CollectionRecord, found ledger.Site, err error) {
	found, err = ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Site, error) {
		c, err := state.Collections.Get(path.Owner(caller), path.Name)
		if err != nil {
			return ledger.Site{}, err
		}
		in = c.Record
		return state.Sites.Get(in.Id, path.Site)
	})
	return in, found, err
}

// Site returns one of the caller's sites.
func (s *Service) Site(ctx context.Context, caller httpapi.Caller, path SitePath) (api.Site, error) {
	in, found, err := s.find(ctx, caller, path)
	if err != nil {
		return api.Site{}, err
	}
	return describe(in, found)
}

func (s *Service) getSite(ctx context.Context, caller httpapi.Caller, in *SitePath) (*httpapi.Reply[api.Site], error) {
	return httpapi.ReplyWith(s.Site(ctx, caller, *in))
}

// Sites returns a page of a collection's sites.
func (s *Service) Sites(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath, q api.SiteQuery) (page api.SitePage, _ error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, path)
	if err != nil {
		return page, err
	}
	var found ledger.SitePage
	if q.URL == "" {
		found = ledger.ListSites(s.cfg.Ledger, ledger.SiteQuery{Collection: c.Record.Id, Words: q.Words, Cursor: q.Cursor, Limit: q.Limit})
	} else if url, err := crawl.SpellSeed(q.URL); err != nil {
		return page, httpapi.Invalid("query.url", "%v", err)
	} else if q.Words+q.Cursor != "" {
		return page, httpapi.Invalid("query.url", "it cannot be used with q or cursor")
	} else {
		found.Total, _ = ledger.Ask2(s.cfg.Ledger, (*rules.Sites).Count, c.Record.Id)
		if one, err := s.at(c.Record, url); err == nil {
			found.Sites = append(found.Sites, one)
		}
	}
	page, size := api.SitePage{Sites: []api.Site{}, Total: found.Total, Next: httpapi.Optional(found.Next)}, 0
	for i, one := range found.Sites {
		if size > httpapi.MaxPageBytes {
			page.Next = new(site.Order(found.Sites[i-1].Record.Url))
			break
		}
		shown, err := describe(c.Record, one)
		if err != nil {
			return page, err
		}
		page.Sites, size = append(page.Sites, shown), size+proto.Size(one.Record)
	}
	return page, nil
}

func (s *Service) at(in *wire.CollectionRecord, url string) (ledger.Site, error) {
	return ledger.View2(s.cfg.Ledger, func(sites *rules.Sites) (ledger.Site, error) { return sites.At(in.Id, url) })
}

// changeable returns a collection whose sites the caller may change and crawl.
func (s *Service) changeable(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath) (*wire.CollectionRecord, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, path)
	if err != nil {
		return nil, err
	}
	return c.Record, s.cfg.AdminRules.CheckPublishing(ctx, caller, c.Record.Tenant, c.Record.Name)
}

// plan lays a patch over a site, and returns the edit that stores the result. A site that is to be added has no record.
func (s *Service) plan(ctx context.Context, caller httpapi.Caller, in *wire.CollectionRecord, old ledger.Site, patch api.SitePatch) (e ledger.SiteEdit, err error) {
	own, from := site.New(""), site.Pages{}
	if old.Record != nil {
		if own, err = site.Of(old.Record); err != nil {
			return e, err
		}
		from = own.Pages()
	}
	refusal := cmp.Or(httpapi.CheckMetadataWas(patch.MetadataWas, own.Metadata),
		httpapi.CheckListWas("inclusions", patch.IncludeWas, own.Scope.Include), httpapi.CheckListWas("exclusions", patch.ExcludeWas, own.Scope.Exclude))
	if patch.Paused != nil && !*patch.Paused && !own.Paused && old.Schedule.Record.GetPaused() {
		refusal = fmt.Errorf("%w: the site is paused with all single pages of the schedule %s; resume that schedule", ledger.ErrConflict, old.Schedule.ID)
	}
	watch := editWatch(in)
	if patch.WatchWas != nil && !isSame(*patch.WatchWas, watch.ruleOf(from)) {
		refusal = httpapi.ErrChanged("watch")
	}
	settings := api.CrawlRequest{Scope: patch.Scope, Limits: patch.Limits, Politeness: patch.Politeness, Metadata: patch.Metadata}
	before, after := own.Spec(), own.Spec()
	settings.ApplyTo(&after)
	own.Settings, own.Metadata = site.SettingsOf(after), after.Metadata
	own.URL, own.Every = *cmp.Or(patch.URL, &own.URL), *cmp.Or(patch.Every, &own.Every)
	own.Listed, own.Paused = *cmp.Or(patch.Listed, &own.Listed), *cmp.Or(patch.Paused, &own.Paused)
	err = s.cfg.Limiters.RunCheck(ctx, caller, func() (err error) {
		if wrong, ok := errors.AsType[*site.FieldError](own.Tidy()); ok {
			return httpapi.Invalid("body."+wrong.Field, "%v", wrong.Err)
		} else if err = s.cfg.Crawls.CheckScope(patch.Scope.Include, patch.Scope.Exclude); err != nil {
			return err
		}
		refusal = cmp.Or(refusal, watch.change(from, own.Pages(), patch.Watch))
		return watch.check("body.watch")
	})
	e = ledger.SiteEdit{Collection: in, By: caller.Name, Changes: []rules.SiteChange{{ID: old.ID, Old: old.Record, New: own.Record(in.Id), Shares: own.SharesRuns()}}}
	e.First = func(state *rules.State, t *rules.Tx) error { // A repeated call gets none of these refusals.
		if err := cmp.Or(refusal, state.Sites.CheckBounds(in.Tenant, before, settings.ApplyTo)); err != nil {
			return err
		}
		return watch.put(state, t)
	}
	return e, err
}

// persist makes a change again whenever someone else's has come between its reading and its writing.
func persist(ctx context.Context, change func() error) error {
	for {
		if err := change(); !errors.Is(err, rules.ErrSitesChanged) || ctx.Err() != nil {
			return err
		}
	}
}

type addSiteInput struct {
	httpapi.CollectionPath
	Body api.SiteRequest
}

func (s *Service) addSite(ctx context.Context, caller httpapi.Caller, in *addSiteInput) (*httpapi.Created[api.Site], error) {
	added, err := s.AddSite(ctx, caller, in.CollectionPath, in.Body)
	return &httpapi.Created[api.Site]{Location: "/v1/collections/" + in.Name + "/sites/" + added.ID, Body: added}, err
}

// AddSite adds one site, however often it is called with the same Caller.Key and request.
func (s *Service) AddSite(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath, r api.SiteRequest) (api.Site, error) {
	content, err := json.Marshal(r)
	if err != nil {
		return api.Site{}, err
	}
	id, key := ledger.NewSiteID(), caller.Asking(string(content)).Key
	var in *wire.CollectionRecord
	err = persist(ctx, func() error {
		c, err := s.cfg.Owned.Collection(ctx, caller, path)
		if in = c.Record; err != nil || ledger.SitesOfKey(s.cfg.Ledger, caller.Call, in, key) != "" {
			return err
		} else if in, err = s.changeable(ctx, caller, path); err != nil {
			return err
		}
		edit, err := s.plan(ctx, caller, in, ledger.Site{ID: id}, api.SitePatch{URL: &r.URL, SiteFields: r.SiteFields})
		if edit.Key, edit.Made = key, id; err != nil {
			return err
		}
		return ledger.EditSites(ctx, s.cfg.Ledger, caller.Call, edit)
	})
	if err != nil {
		return api.Site{}, err
	}
	added, err := s.Site(ctx, caller, SitePath{path, cmp.Or(ledger.SitesOfKey(s.cfg.Ledger, caller.Call, in, key), id)})
	if errors.Is(err, rules.ErrNoSite) {
		err = fmt.Errorf("%w: the site that this call added has been removed since", ledger.ErrConflict)
	}
	return added, err
}

type updateSiteInput struct {
	SitePath
	Body api.SitePatch
}

func (s *Service) updateSite(ctx context.Context, caller httpapi.Caller, in *updateSiteInput) (*httpapi.Reply[api.Site], error) {
	err := s.change(ctx, caller, in.SitePath, func(c *wire.CollectionRecord, old ledger.Site) (ledger.SiteEdit, error) {
		return s.plan(ctx, caller, c, old, in.Body)
	})
	if err != nil {
		return nil, err
	}
	return s.getSite(ctx, caller, &in.SitePath)
}

func (s *Service) removeSite(ctx context.Context, caller httpapi.Caller, in *SitePath) (*struct{}, error) {
	return nil, s.change(ctx, caller, *in, func(c *wire.CollectionRecord, old ledger.Site) (ledger.SiteEdit, error) {
		return ledger.SiteEdit{Collection: c, Changes: []rules.SiteChange{{ID: old.ID, Old: old.Record}}}, nil
	})
}

func (s *Service) change(ctx context.Context, caller httpapi.Caller, path SitePath, plan func(*wire.CollectionRecord, ledger.Site) (ledger.SiteEdit, error)) error {
	if _, err := s.changeable(ctx, caller, path.CollectionPath); err != nil || caller.Call.IsRepeat() {
		return err
	}
	return persist(ctx, func() error {
		in, old, err := s.find(ctx, caller, path)
		if err != nil {
			return err
		}
		edit, err := plan(in, old)
		if err != nil {
			return err
		}
		err = ledger.EditSites(ctx, s.cfg.Ledger, caller.Call, edit)
		s.cfg.Limiters.ChargeRewrite(caller, httpapi.Writes, old.Record)
		return err
	})
}

func (s *Service) crawlSite(ctx context.Context, caller httpapi.Caller, in *SitePath) (*httpapi.Created[api.Crawl], error) {
	if run, err := s.cfg.Crawls.RunOfKey(ctx, caller, in.Site); run != nil {
		return run, err
	}
	c, err := s.changeable(ctx, caller, in.CollectionPath)
	if err == nil {
		_, _, err = s.find(ctx, caller, *in)
	}
	if err != nil {
		return nil, err
	}
	return s.cfg.Crawls.RunNow(ctx, caller, c.Tenant, in.Site)
}
