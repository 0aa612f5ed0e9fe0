package crawls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/web/signin"
)

func (s *Service) addCrawlRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-crawl", Method: http.MethodPost, Path: "/v1/crawls", Access: httpapi.Curator, Status: http.StatusCreated, Key: httpapi.KeptByHandler, Submits: true,
		Summary: "Submit a crawl. It is durable when this returns",
		Details: "If the tenant's min_delay_ms is above a default delay, that is the default."}, s.createCrawl)
	httpapi.Add(r, httpapi.Route{ID: "list-crawls", Method: http.MethodGet, Path: "/v1/crawls", Access: httpapi.Reader,
		Summary: "List crawls, newest first"}, s.listCrawls)
	httpapi.Add(r, httpapi.Route{ID: "get-crawl", Method: http.MethodGet, Path: "/v1/crawls/{id}", Access: httpapi.Reader,
		Narrow:  httpapi.OneCrawl,
		Summary: "Get a crawl and its progress"}, httpapi.OnCrawl(s.Crawl))
	httpapi.Add(r, httpapi.Route{ID: "update-crawl", Method: http.MethodPatch, Path: "/v1/crawls/{id}", Access: httpapi.Curator, Key: httpapi.KeptByHandler,
		Summary: "Change a crawl, also while it runs"}, s.updateCrawl)
	httpapi.Add(r, httpapi.Route{ID: "delete-crawl", Method: http.MethodDelete, Path: "/v1/crawls/{id}", Access: httpapi.Admin,
		Summary: "Delete a crawl that has ended, and its archive",
		Details: "Its pages stay in the store, out of sight, for as long as its retries or the revisits of later crawls need them. " +
			"It also erases a run that keep_days has pruned."}, s.deleteCrawl)
	httpapi.Add(r, httpapi.Route{ID: "suspend-crawl", Method: http.MethodPost, Path: "/v1/crawls/{id}/suspend", Access: httpapi.Curator,
		Key: httpapi.KeptByHandler, InOutage: httpapi.GoesOn,
		Summary: "Stop fetching until the crawl is resumed"}, onChange("suspend", s.SuspendCrawl))
	httpapi.Add(r, httpapi.Route{ID: "resume-crawl", Method: http.MethodPost, Path: "/v1/crawls/{id}/resume", Access: httpapi.Curator, Key: httpapi.KeptByHandler,
		Summary: "Carry on with a suspended or paused crawl"}, onChange("resume", s.ResumeCrawl))
	httpapi.Add(r, httpapi.Route{ID: "cancel-crawl", Method: http.MethodPost, Path: "/v1/crawls/{id}/cancel", Access: httpapi.Curator,
		Key: httpapi.NotKept, InOutage: httpapi.GoesOn,
		Summary: "End a crawl, and keep what it has saved"}, httpapi.OnCrawl(s.CancelCrawl))
	httpapi.Add(r, httpapi.Route{ID: "retry-crawl", Method: http.MethodPost, Path: "/v1/crawls/{id}/retry", Access: httpapi.Curator, Status: http.StatusCreated,
		Key: httpapi.KeptByHandler, Work: httpapi.IndexScan,
		Summary: "Make a new crawl of the URLs of an ended one that failed, were cut short or got an error that may pass",
		Details: "It has the old crawl's settings, apart from those in the body, and follows links to the pages that the old one lacks. " +
			"It is refused with 409 if there are no such URLs. With urls in the body, it takes just those, even after a 404."}, s.retryCrawl)
	httpapi.Add(r, httpapi.Route{ID: "list-partitions", Method: http.MethodGet, Path: "/v1/crawls/{id}/partitions", Access: httpapi.Reader,
		Narrow:  httpapi.OneCrawl,
		Summary: "Show which worker holds a crawl, and under which fencing token. A divided crawl lists its root, and then its parts"}, s.listPartitions)
}

// Crawl returns one of the caller's crawls.
func (s *Service) Crawl(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
	c, err := s.cfg.Owned.CrawlOrInCare(ctx, caller, id)
	if hold, held := s.cfg.Owned.Hold(caller, id); held && errors.Is(err, ledger.ErrNoCrawl) {
		return api.Crawl{}, fmt.Errorf("%w: it has been deleted, but up to %d of its bytes still count against max_bytes. %s", err, hold.Bytes, owned.HoldAdvice(hold.Reason))
	}
	return s.Answer(s.cfg.Owned.ConfirmShown(ctx, c)[0], err)
}

type createCrawlInput struct {
	Body api.CrawlRequest
}

func (s *Service) createCrawl(ctx context.Context, caller httpapi.Caller, in *createCrawlInput) (*httpapi.Created[api.Crawl], error) {
	submit := func() (api.Crawl, error) {
		if made := s.cfg.Ledger.CrawlOfKey(caller.Call, caller.Tenant, caller.Key); made != "" {
			return s.madeEarlier(ctx, caller, made)
		}
		spec, err := s.specOf(ctx, caller, in.Body)
		if err != nil {
			return api.Crawl{}, cmp.Or(s.checkToken(ctx, caller), err)
		}
		return s.CreateCrawl(ctx, caller, spec, caller.Key)
	}
	c, err := submit()
	// This coordinator is up to date now, but may have chosen the default delay before it knew the tenant's bounds.
	if _, bounded := errors.AsType[*ledger.BoundError](err); bounded && in.Body.Politeness.DelayMS == nil && len(in.Body.Seeds) <= crawl.MaxInlineSeeds {
		c, err = submit()
	}
	return &httpapi.Created[api.Crawl]{Location: "/v1/crawls/" + c.ID, Body: c}, err
}

// checkToken must come before any answer to a submission that its transaction has not given: see ledger.Submitting.
func (s *Service) checkToken(ctx context.Context, caller httpapi.Caller) error {
	if caller.Token == nil {
		return nil
	}
	return s.cfg.Ledger.Require(ctx, ledger.Latest, ledger.ReadOnly(), func(state *rules.State, t *rules.Tx) error {
		return state.Accounts.CheckCaller(t, caller.Tenant, caller.Token)
	})
}

// sessionOf returns nil for a request that has no session.
func sessionOf(r api.CrawlRequest) (*crawl.Session, error) {
	session, err := r.ParseSession()
	if err = cmp.Or(err, signin.CheckNames(session)); err != nil {
		return nil, httpapi.Invalid("body.session", "%v", err)
	}
	return session, nil
}

// specOf checks a request, and fills in the caller's defaults.
func (s *Service) specOf(ctx context.Context, caller httpapi.Caller, r api.CrawlRequest) (crawl.Spec, error) {
	spec := r.Spec()
	check := func() (err error) {
		if spec.Session, err = sessionOf(r); err != nil {
			return err
		} else if spec.Session != nil {
			spec.SessionOf = caller.Identity()
		}
		if err := checkRequest(r); err != nil {
			return err
		}
		err = httpapi.HidePassword(&spec)
		spec.InClear = signin.InClear(&spec)
		return err
	}
	if err := s.cfg.Limiters.RunCheck(ctx, caller, check); err != nil {
		return spec, err
	}
	// Of the defaults, only the delays can lie beyond a tenant's bounds.
	if r.Politeness.DelayMS == nil && !caller.Operator {
		tenant, err := s.cfg.Accounts.Account(ctx, caller.Consistency.Synced(), caller.Tenant)
		if err == nil && tenant.Record.Limits.GetMinDelayMs() > crawl.DefaultEmbedDelayMS {
			// Admission would notice a bound that has just been raised, but not a bound that has been lowered.
			tenant, err = s.cfg.Accounts.Account(ctx, ledger.Latest, caller.Tenant)
		}
		if err != nil {
			return spec, err
		}
		spec.Politeness = spec.Politeness.AtLeast(tenant.Record.Limits.GetMinDelayMs())
		spec.Politeness.EmbedDelayMS = cmp.Or(r.Politeness.EmbedDelayMS, spec.Politeness.EmbedDelayMS)
	}
	return spec, nil
}

// CreateCrawl admits a valid spec, and returns once the crawl is in the ledger. A key that
// this tenant has used before yields the crawl that it made then.
func (s *Service) CreateCrawl(ctx context.Context, caller httpapi.Caller, spec crawl.Spec, idempotencyKey string) (api.Crawl, error) {
	var c ledger.Crawl
	err := s.prepare(ctx, caller, caller.Tenant, spec, func(spec crawl.Spec, list string) (err error) {
		c, err = s.cfg.Ledger.SubmitListed(ctx, caller.Consistency, caller.Call, caller.Tenant, caller.Name, spec, list, idempotencyKey)
		return err
	})
	if err == nil || httpapi.Status(err) == http.StatusServiceUnavailable {
		return s.Answer(c, err)
	}
	if ended := s.checkToken(ctx, caller); ended != nil {
		return api.Crawl{}, ended
	}
	// The crawl of a repeated key may have retired, or its spec may no longer pass, as when its base has been deleted.
	if made := cmp.Or(c.ID, s.cfg.Ledger.CrawlOfKey(caller.Call, caller.Tenant, idempotencyKey)); made != "" {
		return s.madeEarlier(ctx, caller, made)
	}
	return api.Crawl{}, err
}

// madeEarlier describes the crawl that a call's key has made.
func (s *Service) madeEarlier(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
	if err := s.checkToken(ctx, caller); err != nil {
		return api.Crawl{}, err
	}
	c, err := s.cfg.Catalog.At(caller.Consistency).Crawl(ctx, id)
	if errors.Is(err, ledger.ErrNoCrawl) {
		err = ledger.ErrKeyOfDeleted
	}
	return s.Answer(c, err)
}

// prepare checks a spec's collection and base, and stores its seeds as a list if they are too many for the ledger.
// It then calls submit with the spec, and the list that has its seeds, if any.
func (s *Service) prepare(ctx context.Context, caller httpapi.Caller, tenant string, spec crawl.Spec, submit func(spec crawl.Spec, list string) error) error {
	if err := s.cfg.AdminRules.CheckPublishing(ctx, caller, tenant, spec.Collection); err != nil {
		return err
	}
	if err := s.cfg.Catalog.At(caller.Consistency).CheckBase(ctx, tenant, spec.Base()); err != nil {
		return err
	}
	if len(spec.Seeds) <= crawl.MaxInlineSeeds {
		return submit(spec, spec.SeedList)
	}
	list, err := s.storeSeeds(ctx, caller.Call, tenant, linesOf(spec.Seeds), uploadTimeout)
	if err != nil {
		return err
	}
	defer s.closeSeedList(ctx, list.ID)
	spec.Seeds = nil
	return submit(spec, list.ID)
}

// recordIsDamaged reports whether only the id of a listed crawl is known, and tells the operator if so.
func (s *Service) recordIsDamaged(c ledger.Crawl) bool {
	if c.Record == nil {
		s.cfg.Log.Warn("a list lacks an ended crawl, as its record in the store is damaged", "crawl", c.ID)
	}
	return c.Record == nil
}

func (s *Service) listPartitions(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*httpapi.Reply[api.PartitionList], error) {
	partitions, err := s.Partitions(ctx, caller, in.ID)
	return httpapi.ReplyWith(api.PartitionList{Partitions: partitions}, err)
}

// Partitions says who holds one of the caller's crawls.
func (s *Service) Partitions(ctx context.Context, caller httpapi.Caller, id string) ([]api.Partition, error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, id)
	if err == nil && c.Token != c.Head.Token { // Its new holder may be fetching already, but is shown only once the store has it.
		s.cfg.Ledger.AllowBackup(ctx)
		c, err = s.cfg.Owned.Crawl(ctx, caller, id)
	}
	if err != nil {
		return nil, err
	}
	partitions := []api.Partition{{ID: string(c.Head.PartitionID()), Worker: httpapi.Optional(c.Worker), Token: c.Token}}
	if !c.Head.Divided {
		return partitions, nil
	}
	s.cfg.Ledger.AllowBackup(ctx)
	for _, part := range ledger.Ask(s.cfg.Ledger, (*rules.Crawls).ShownParts, c) {
		partitions = append(partitions, api.Partition{ID: string(part.Partition), Worker: httpapi.Optional(part.Worker), Token: part.Token})
	}
	return partitions, nil
}
