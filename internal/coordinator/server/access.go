package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// access is who may do something. Each includes those that follow it. The zero value is
// none of them, so that no route is open to a role because its author forgot to choose.
type access int

const (
	anyone access = iota + 1
	reader
	curator
	admin
	operator
)

func (a access) String() string {
	return [...]string{"nobody", "anyone", string(api.Reader), string(api.Curator), string(api.Admin), "operator"}[a]
}

// document says in OpenAPI who may call an operation. It panics if its route has not said.
func (a access) document(op *huma.Operation) {
	if a == 0 {
		panic("the route " + op.OperationID + " does not say who may call it")
	}
	op.Extensions = map[string]any{"x-role": a.String()}
	if a > reader {
		op.Description = strings.TrimSpace("Only " + a.holders() + " may call this. " + op.Description)
	}
}

func (a access) holders() string {
	return map[access]string{reader: "a token's holder", curator: "a curator or an admin", admin: "an admin", operator: "the operator"}[a]
}

// is reports whether the caller has a role, or a higher one.
func (c Caller) is(least access) bool {
	has := map[api.Role]access{api.Reader: reader, api.Curator: curator, api.Admin: admin}[c.Role]
	return c.Operator || has >= least
}

// mustBe returns the 403 for a caller who lacks the role for a deed, such as "publish a collection". A route's
// access is checked before its handler runs. The handler calls this if some requests need more.
func (c Caller) mustBe(least access, deed string) error {
	if c.is(least) {
		return nil
	}
	return fmt.Errorf("%w: only %s may %s", errForbidden, least.holders(), deed)
}

// reserve refuses a deed to all but admins while something holds. The call's transactions check that again.
func (s *Server) reserve(ctx context.Context, caller Caller, deed string, holds func(*rules.State, *rules.Tx) bool) error {
	if caller.is(admin) {
		return nil
	}
	return s.cfg.Ledger.Require(ctx, func(s *rules.State, t *rules.Tx) error {
		if holds(s, t) {
			return caller.mustBe(admin, deed)
		}
		return nil
	})
}

const publishing = "add to a public or unlisted collection, or change its crawls, since that publishes pages"

func isPublished(s *rules.State, t *rules.Tx, tenant, collection string) bool {
	return cmp.Or(s.Collections.AccessTo(t, tenant, collection), api.AccessPrivate) != api.AccessPrivate
}

// checkPublishing lets only an admin decide what a collection holds, unless that is private. A curator
// who could not move a crawl into it would otherwise just make the same crawl there.
func (s *Server) checkPublishing(ctx context.Context, caller Caller, tenant, collection string) error {
	if collection == "" {
		return nil
	}
	return s.reserve(ctx, caller, publishing, func(s *rules.State, t *rules.Tx) bool { return isPublished(s, t, tenant, collection) })
}

// checkFeeding is checkPublishing for whichever collection a crawl is in that has not ended.
func (s *Server) checkFeeding(ctx context.Context, caller Caller, id string) error {
	return s.reserve(ctx, caller, publishing, func(s *rules.State, t *rules.Tx) bool {
		return isPublished(s, t, caller.Tenant, s.Collections.Destination(t, caller.Tenant, id))
	})
}

// checkScheduling is checkPublishing for whichever collection a schedule's runs go into.
func (s *Server) checkScheduling(ctx context.Context, caller Caller, id string) error {
	return s.reserve(ctx, caller, publishing, func(s *rules.State, t *rules.Tx) bool {
		schedule := s.Schedules.Current(t, id)
		if schedule.Record == nil {
			return false
		}
		spec, err := schedule.Spec()
		return err != nil || isPublished(s, t, caller.Tenant, spec.Collection)
	})
}

// checkPruning lets only an admin move a run that keep_days will delete, since its collection decides which of its pages stay.
func (s *Server) checkPruning(ctx context.Context, caller Caller, run ledger.Crawl) error {
	return s.reserve(ctx, caller, "move a run of a schedule that has keep_days", func(s *rules.State, t *rules.Tx) bool {
		return run.Record.Schedule != "" && s.Schedules.Current(t, run.Record.Schedule).Record.GetKeepDays() > 0
	})
}
