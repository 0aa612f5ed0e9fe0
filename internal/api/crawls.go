package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/harborlight/fairshare/internal/crawl"
)

func (s *server) addCrawlRoutes() {
	add(s, route{id: "create-crawl", method: http.MethodPost, path: "/v1/crawls", status: http.StatusCreated,
		summary: "Submit a crawl. It is durable when this returns",
		details: "If the tenant's min_delay_ms is above the default delay, that is the default."}, s.createCrawl)
	add(s, route{id: "list-crawls", method: http.MethodGet, path: "/v1/crawls",
		summary: "List crawls, newest first"}, s.listCrawls)
	add(s, route{id: "get-crawl", method: http.MethodGet, path: "/v1/crawls/{id}",
		summary: "Get a crawl and its progress"}, onCrawl(s.backend.Crawl))
	add(s, route{id: "update-crawl", method: http.MethodPatch, path: "/v1/crawls/{id}",
		summary: "Change a crawl, also while it runs"}, s.updateCrawl)
	add(s, route{id: "delete-crawl", method: http.MethodDelete, path: "/v1/crawls/{id}",
		summary: "Delete a crawl that has ended, and its archive"}, s.deleteCrawl)
	add(s, route{id: "suspend-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/suspend",
		summary: "Stop fetching until the crawl is resumed"}, onOrder("suspend", s.backend.SuspendCrawl))
	add(s, route{id: "resume-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/resume",
		summary: "Carry on with a suspended or paused crawl"}, onOrder("resume", s.backend.ResumeCrawl))
	add(s, route{id: "cancel-crawl", method: http.MethodPost, path: "/v1/crawls/{id}/cancel",
		summary: "End a crawl, and keep what it has saved"}, onCrawl(s.backend.CancelCrawl))
	add(s, route{id: "list-partitions", method: http.MethodGet, path: "/v1/crawls/{id}/partitions",
		summary: "Show which worker holds a crawl, and under which fencing token"}, s.listPartitions)
}

// CrawlPath names a crawl. It is exported because huma reads only such embedded fields.
type CrawlPath struct {
	ID string `path:"id"`
}

func onCrawl(call func(context.Context, Caller, string) (Crawl, error)) func(context.Context, Caller, *CrawlPath) (*reply[Crawl], error) {
	return func(ctx context.Context, caller Caller, in *CrawlPath) (*reply[Crawl], error) {
		c, err := call(ctx, caller, in.ID)
		return replyWith(present(c), err)
	}
}

// OrderInput is what the changes to a crawl that a later one can undo have in common.
type OrderInput struct {
	CrawlPath
	Key string `header:"Idempotency-Key" maxLength:"256" doc:"Repeating a change with its key returns the crawl as it is, so a try that arrives late undoes nothing."`
}

// by names the change. Its content counts too, so that a key that is used again by mistake loses no change.
func (in OrderInput) by(caller Caller, content string) Caller {
	if in.Key != "" {
		caller.Order = in.Key + "\x00" + content
	}
	return caller
}

func onOrder(verb string, call func(context.Context, Caller, string) (Crawl, error)) func(context.Context, Caller, *OrderInput) (*reply[Crawl], error) {
	return func(ctx context.Context, caller Caller, in *OrderInput) (*reply[Crawl], error) {
		return onCrawl(call)(ctx, in.by(caller, verb), &in.CrawlPath)
	}
}

type createCrawlInput struct {
	Key  string `header:"Idempotency-Key" maxLength:"256" doc:"Repeating a key returns the crawl that it made."`
	Body CrawlRequest
}

type createCrawlOutput struct {
	Location string `header:"Location"`
	Body     Crawl
}

func (s *server) createCrawl(ctx context.Context, caller Caller, in *createCrawlInput) (*createCrawlOutput, error) {
	spec, err := in.Body.spec()
	if err != nil {
		return nil, err
	}
	// Of the defaults only the delay can lie beyond a tenant's bounds.
	if in.Body.Politeness.DelayMS == nil && !caller.Operator {
		tenant, err := s.backend.Tenant(ctx, caller.Tenant)
		if err != nil {
			return nil, err
		}
		if least := tenant.MinDelayMS; least != nil {
			spec.Politeness.DelayMS = max(spec.Politeness.DelayMS, *least)
		}
	}
	c, err := s.backend.CreateCrawl(ctx, caller, spec, in.Key)
	return &createCrawlOutput{Location: "/v1/crawls/" + c.ID, Body: present(c)}, err
}

type listCrawlsInput struct {
	State  crawl.State `query:"state" enum:"queued,running,suspended,paused,finished,cancelled"`
	Tenant string      `query:"tenant" doc:"For the operator: only this tenant's crawls."`
	Limit  int         `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string      `query:"cursor" maxLength:"256"`
	Brief  bool        `query:"brief" doc:"Return only the first seed of each crawl."`
}

func (s *server) listCrawls(ctx context.Context, caller Caller, in *listCrawlsInput) (*reply[CrawlPage], error) {
	query := CrawlQuery{State: in.State, Tenant: in.Tenant, Limit: in.Limit, Cursor: in.Cursor}
	if !caller.Operator {
		query.Tenant = caller.Tenant
	}
	page, err := s.backend.ListCrawls(ctx, caller, query)
	shown, size := make([]Crawl, 0, len(page.Crawls)), 0
	for _, c := range page.Crawls {
		if size > maxPageBytes {
			page.Next = new(shown[len(shown)-1].ID)
			break
		}
		if c = present(c); in.Brief {
			c.Seeds = c.Seeds[:1]
		}
		shown, size = append(shown, c), size+textBytes(c.Seeds, c.Scope.Include, c.Scope.Exclude)
	}
	return replyWith(CrawlPage{Crawls: shown, Next: page.Next, Damaged: page.Damaged}, err)
}

// maxPageBytes ends a page early. A reply is encoded in memory, and 1,000 crawls
// may have a megabyte of seeds each.
const maxPageBytes = 8 << 20

func textBytes(lists ...[]string) (n int) {
	for _, list := range lists {
		for _, text := range list {
			n += len(text) + len(`"",`)
		}
	}
	return n
}

type updateCrawlInput struct {
	OrderInput
	Body CrawlPatch
}

func (s *server) updateCrawl(ctx context.Context, caller Caller, in *updateCrawlInput) (*reply[Crawl], error) {
	if err := in.Body.check(); err != nil {
		return nil, err
	}
	content, err := json.Marshal(in.Body)
	if err != nil {
		return nil, err
	}
	c, err := s.backend.UpdateCrawl(ctx, in.by(caller, string(content)), in.ID, func(spec *crawl.Spec) error {
		in.Body.applyTo(spec)
		return nil
	})
	return replyWith(present(c), err)
}

func (s *server) deleteCrawl(ctx context.Context, caller Caller, in *CrawlPath) (*struct{}, error) {
	err := s.backend.DeleteCrawl(ctx, caller, in.ID)
	if err == nil {
		s.exports.Forget(in.ID)
	}
	return nil, err
}

func (s *server) listPartitions(ctx context.Context, caller Caller, in *CrawlPath) (*reply[PartitionList], error) {
	partitions, err := s.backend.Partitions(ctx, caller, in.ID)
	return replyWith(PartitionList{orEmpty(partitions)}, err)
}

// orEmpty keeps an empty list from being encoded as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

// present fills in what the API derives from a Backend's crawl.
func present(c Crawl) Crawl {
	c.Scope.Include, c.Scope.Exclude = orEmpty(c.Scope.Include), orEmpty(c.Scope.Exclude)
	if c.Skips == nil {
		c.Skips = map[crawl.Skip]int64{}
	}
	c.SeedCount = len(c.Seeds)
	c.Pending = c.Progress.Discovered - c.Progress.Saved - c.Progress.Failed
	c.LimitedBy = limitedBy(c)
	return c
}

// limitedBy answers "why is my crawl not going faster?", and where the user can
// do something about it, says what.
func limitedBy(c Crawl) string {
	switch c.State {
	case crawl.Queued:
		return "It is queued: the cluster, or your account, already runs as many crawls as it may."
	case crawl.Suspended:
		return "It was suspended. Resume it to carry on."
	case crawl.Paused:
		return whyPaused(c.Reason)
	case crawl.Running:
		return whyNotFaster(c)
	}
	return ""
}

func whyPaused(reason *string) string {
	var why string
	overlay(&why, reason)
	switch why {
	case crawl.ReasonMaxFrontier:
		return "More URLs are pending than max_frontier allows. Raise the limit, then resume."
	case crawl.ReasonDamaged:
		return "Its stored state is damaged. Tell the operator, and resume once the store is repaired."
	case crawl.ReasonCrashed:
		return "It crashed a worker that it had to itself. Tell the operator before you resume."
	}
	return "The system paused it. Resume it to carry on."
}

func whyNotFaster(c Crawl) string {
	switch c.Standing.Limit {
	case crawl.ByShare:
		return fmt.Sprintf("Its share of a busy cluster: it could use %.1f slots, and is owed %.1f. A higher weight would get more.",
			c.Standing.Demand, c.Standing.Share)
	case crawl.ByPoliteness:
		return "Politeness: its hosts get their rest between requests, and other crawls get their turn at them."
	case crawl.ByRecovery:
		return "It lost its worker, and has saved no page since. Another takes over from the last commit, so nothing saved is lost."
	case crawl.ByMaxSlots:
		return "Its own max_slots limit."
	case crawl.ByMaxPages:
		return "Its own max_pages limit: the last pages are on their way."
	case crawl.ByMemory:
		return "It finds pages and links faster than its worker's memory takes them, so it is being slowed."
	case crawl.ByCPU:
		return "Its pages, or its patterns, take more than its part of a worker's CPU, so it is being slowed."
	case crawl.ByDisk:
		return "Its worker's disk is short of room, so its large files or its links wait. Nothing is lost."
	case crawl.ByTrial:
		return "Workers have crashed while working on it, so for some minutes it runs by itself, on a few slots."
	case crawl.ByQuarantine:
		return "One worker after another has died within seconds of taking it, so it waits a while before it tries again."
	case crawl.ByDiskFull:
		return "A worker's disk is full or failing, so large pages cannot be kept. They are tried again until there is room."
	case crawl.ByStoreFull:
		return "The object store is full. Nothing saved is lost, and it carries on once there is room; deleting a crawl makes some."
	case crawl.BySealing:
		return "Its pages are saved faster than they can be copied into WARC files, so it waits for that."
	case crawl.ByStore:
		return "The object store is slow, unreachable or full, so it waits for what it has fetched to be saved."
	}
	return "Nothing but the speed of its sites."
}
