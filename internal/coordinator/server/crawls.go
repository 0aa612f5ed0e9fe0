package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/web/signin"
)

func (s *Server) addCrawlRoutes() {
	add(s, route{id: "create-crawl", method: http.MethodPost, path: "/v1/crawls", access: curator, notesKey: true, status: http.StatusCreated,
		summary: "Submit a crawl. It is durable when this returns",
		details: "If the tenant's min_delay_ms is above a default delay, that is the default."}, s.createCrawl)
	add(s, route{id: "list-crawls", method: http.MethodGet, path: "/v1/crawls", access: reader,
		summary: "List crawls, newest first"}, s.listCrawls)
	add(s, route{id: "get-crawl", method: http.MethodGet, path: "/v1/crawls/{id}", access: reader,
		summary: "Get a crawl and its progress"}, onCrawl(s.Crawl))
	add(s, route{id: "update-crawl", method: http.MethodPatch, path: "/v1/crawls/{id}", access: curator, notesKey: true,
		summary: "Change a crawl, also while it runs"}, s.updateCrawl)
	add(s, route{id: "delete-crawl", method: http.MethodDelete, path: "/v1/crawls/{id}", access: admin,
		summary: "Delete a crawl that has ended, and its archive",
		details: "Its pages stay in the store, out of sight, for as long as its retries or the revisits of later crawls need them."}, s.deleteCrawl)
	add(s, route{id: "suspend-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/suspend", access: curator, vital: true, notesKey: true,
		summary: "Stop fetching until the crawl is resumed"}, onChange("suspend", s.SuspendCrawl))
	add(s, route{id: "resume-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/resume", access: curator, notesKey: true,
		summary: "Carry on with a suspended or paused crawl"}, onChange("resume", s.ResumeCrawl))
	add(s, route{id: "cancel-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/cancel", access: curator, vital: true, final: true,
		summary: "End a crawl, and keep what it has saved"}, onCrawl(s.CancelCrawl))
	add(s, route{id: "retry-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/retry", access: curator, notesKey: true, status: http.StatusCreated, long: true,
		summary: "Make a new crawl of the URLs of an ended one that failed, were cut short or got an error that may pass",
		details: "It has the old crawl's settings, apart from those in the body, and follows links to the pages that the old one lacks. " +
			"It is refused with 409 if there are no such URLs."}, s.retryCrawl)
	add(s, route{id: "list-partitions", method: http.MethodGet, path: "/v1/crawls/{id}/partitions", access: reader,
		summary: "Show which worker holds a crawl, and under which fencing token"}, s.listPartitions)
}

// CrawlPath names a crawl. It is exported because huma reads only such embedded fields.
type CrawlPath struct {
	ID string `path:"id"`
}

func (p *CrawlPath) crawlID() string { return p.ID }

// A crawlCall is an operation that needs nothing but a crawl's id.
type crawlCall = func(ctx context.Context, caller Caller, id string) (api.Crawl, error)

func onCrawl(call crawlCall) func(context.Context, Caller, *CrawlPath) (*reply[api.Crawl], error) {
	return func(ctx context.Context, caller Caller, in *CrawlPath) (*reply[api.Crawl], error) {
		return replyWith(call(ctx, caller, in.ID))
	}
}

// owned returns a crawl if it is the caller's. Another tenant's is not found, exactly like one
// that does not exist. A crawl's tenant never changes, so the answer holds for a write that follows.
func (s *Server) owned(ctx context.Context, caller Caller, id string) (ledger.Crawl, error) {
	if !caller.Operator && caller.Tenant == "" {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return s.cfg.Catalog.CrawlOf(ctx, caller.listsFor(""), id)
}

// Crawl returns one of the caller's crawls.
func (s *Server) Crawl(ctx context.Context, caller Caller, id string) (api.Crawl, error) {
	c, err := s.ownedOrInCare(ctx, caller, id)
	if hold, held := s.ownedHold(caller, id); held && errors.Is(err, ledger.ErrNoCrawl) {
		return api.Crawl{}, fmt.Errorf("%w: it has been deleted, but up to %d of its bytes still count against max_bytes. %s", err, hold.Bytes, holdAdvice(hold.Reason))
	}
	s.confirmShown(ctx, c)
	return s.answer(c, err)
}

// confirmShown has a read wait as the answer to a change does, if it shows one that the loss of disks could still undo.
func (s *Server) confirmShown(ctx context.Context, crawls ...ledger.Crawl) {
	if slices.ContainsFunc(crawls, func(c ledger.Crawl) bool { return c.Unwitnessed }) {
		s.cfg.Ledger.AllowWitness(ctx)
	}
}

type createCrawlInput struct {
	Body api.CrawlRequest
}

func (s *Server) createCrawl(ctx context.Context, caller Caller, in *createCrawlInput) (*created[api.Crawl], error) {
	spec, err := s.specOf(ctx, caller, in.Body)
	if err != nil {
		return nil, err
	}
	if !caller.Operator { // Checking its token has brought this coordinator up to date, and doing so again would delay the start.
		ctx = kv.Synced(ctx)
	}
	c, err := s.CreateCrawl(ctx, caller, spec, caller.Key)
	return &created[api.Crawl]{Location: "/v1/crawls/" + c.ID, Body: c}, err
}

// sessionOf returns nil for a request that has no session.
func sessionOf(r api.CrawlRequest) (*crawl.Session, error) {
	session, err := r.ParseSession()
	if err = cmp.Or(err, signin.CheckNames(session)); err != nil {
		return nil, invalid("body.session", "%v", err)
	}
	return session, nil
}

// specOf checks a request, and fills in the caller's defaults.
func (s *Server) specOf(ctx context.Context, caller Caller, r api.CrawlRequest) (crawl.Spec, error) {
	spec := r.Spec()
	check := func() (err error) {
		if spec.Session, err = sessionOf(r); err != nil {
			return err
		} else if spec.Session != nil {
			spec.SessionOf = caller.identity()
		}
		if err := checkRequest(r); err != nil {
			return err
		}
		err = hidePassword(&spec)
		spec.InClear = signin.InClear(&spec)
		return err
	}
	if err := s.runCheck(ctx, caller, check); err != nil {
		return spec, err
	}
	// Of the defaults, only the delays can lie beyond a tenant's bounds.
	if r.Politeness.DelayMS == nil && !caller.Operator {
		tenant, err := s.account(kv.Synced(ctx), caller.Tenant) // as in createCrawl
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
func (s *Server) CreateCrawl(ctx context.Context, caller Caller, spec crawl.Spec, idempotencyKey string) (api.Crawl, error) {
	var c ledger.Crawl
	err := s.prepare(ctx, caller, caller.Tenant, spec, func(spec crawl.Spec, list string) (err error) {
		c, err = s.cfg.Ledger.SubmitListed(ctx, caller.Tenant, caller.Name, spec, list, idempotencyKey)
		return err
	})
	if err == nil || Status(err) == http.StatusServiceUnavailable {
		return s.answer(c, err)
	}
	// The crawl of a repeated key may have retired, or its spec may no longer pass, as when its base has been deleted.
	if id := cmp.Or(c.ID, s.cfg.Ledger.CrawlOfKey(caller.Tenant, idempotencyKey)); id != "" {
		if c, err = s.cfg.Catalog.Crawl(ctx, id); errors.Is(err, ledger.ErrNoCrawl) {
			err = ledger.ErrKeyOfDeleted
		}
	}
	return s.answer(c, err)
}

// prepare checks a spec's collection and base, and stores its seeds as a list if they are too many for the ledger.
// It then calls submit with the spec, and the list that has its seeds, if any.
func (s *Server) prepare(ctx context.Context, caller Caller, tenant string, spec crawl.Spec, submit func(spec crawl.Spec, list string) error) error {
	if err := s.checkPublishing(ctx, caller, tenant, spec.Collection); err != nil {
		return err
	}
	if err := s.cfg.Catalog.CheckBase(ctx, tenant, spec.Base()); err != nil {
		return err
	}
	if len(spec.Seeds) <= crawl.MaxInlineSeeds {
		return submit(spec, spec.SeedList)
	}
	list, err := s.storeSeeds(ctx, tenant, linesOf(spec.Seeds), uploadTimeout)
	if err != nil {
		return err
	}
	defer s.closeSeedList(ctx, list.ID)
	spec.Seeds = nil
	return submit(spec, list.ID)
}

// recordIsDamaged reports whether only the id of a listed crawl is known, and tells the operator if so.
func (s *Server) recordIsDamaged(c ledger.Crawl) bool {
	if c.Record == nil {
		s.cfg.Log.Warn("a list lacks an ended crawl, as its record in the store is damaged", "crawl", c.ID)
	}
	return c.Record == nil
}

func (s *Server) listPartitions(ctx context.Context, caller Caller, in *CrawlPath) (*reply[api.PartitionList], error) {
	partitions, err := s.Partitions(ctx, caller, in.ID)
	return replyWith(api.PartitionList{Partitions: partitions}, err)
}

// Partitions says who holds one of the caller's crawls.
func (s *Server) Partitions(ctx context.Context, caller Caller, id string) ([]api.Partition, error) {
	c, err := s.owned(ctx, caller, id)
	if err == nil && c.Token != c.Head.Token { // Its new holder may be fetching already, but is shown only once the store has it.
		s.cfg.Ledger.AllowWitness(ctx)
		c, err = s.owned(ctx, caller, id)
	}
	if err != nil {
		return nil, err
	}
	return []api.Partition{{ID: c.Head.Partition, Worker: optional(c.Worker), Token: c.Token}}, nil
}
