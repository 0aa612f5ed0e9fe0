package httpapi

import (
	"cmp"
	"context"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// AdminRules knows the changes that a curator may usually make, but that take an admin in some states of the ledger.
// For example, a curator may add a crawl to a private collection, and only an admin to a public one.
// The change's own transaction checks the state again, so a collection that is published meanwhile is safe too.
type AdminRules struct{ Ledger *ledger.Ledger }

// reserve refuses a deed to all but admins while something holds. The call's transactions check that again.
func (a AdminRules) reserve(ctx context.Context, caller Caller, deed string, holds func(*rules.State, *rules.Tx) bool) error {
	if caller.Is(Admin) {
		return nil
	}
	return a.Ledger.Require(ctx, caller.Consistency, caller.Call, func(s *rules.State, t *rules.Tx) error {
		if holds(s, t) {
			return caller.MustBe(Admin, deed)
		}
		return nil
	})
}

const publishing = "add to a public or unlisted collection, or change its crawls, since that publishes pages"

func isPublished(s *rules.State, t *rules.Tx, tenant, collection string) bool {
	return cmp.Or(s.Collections.AccessTo(t, tenant, collection), api.AccessPrivate) != api.AccessPrivate
}

// CheckPublishing lets only an admin decide what a collection holds, unless that is private. A curator
// who could not move a crawl into it would otherwise just make the same crawl there.
func (a AdminRules) CheckPublishing(ctx context.Context, caller Caller, tenant, collection string) error {
	if collection == "" {
		return nil
	}
	return a.reserve(ctx, caller, publishing, func(s *rules.State, t *rules.Tx) bool { return isPublished(s, t, tenant, collection) })
}

// CheckFeeding is CheckPublishing for whichever collection a crawl is in that has not ended.
func (a AdminRules) CheckFeeding(ctx context.Context, caller Caller, id string) error {
	return a.reserve(ctx, caller, publishing, func(s *rules.State, t *rules.Tx) bool {
		return isPublished(s, t, caller.Tenant, s.Collections.Destination(t, caller.Tenant, id))
	})
}

// CheckScheduling is CheckPublishing for whichever collection a schedule's runs go into.
func (a AdminRules) CheckScheduling(ctx context.Context, caller Caller, id string) error {
	return a.reserve(ctx, caller, publishing, func(s *rules.State, t *rules.Tx) bool {
		schedule := s.Schedules.Current(t, id)
		if schedule.Record == nil {
			return false
		}
		spec, err := schedule.Spec()
		return err != nil || isPublished(s, t, caller.Tenant, spec.Collection)
	})
}

// CheckPruning lets only an admin move a run that keep_days will take, since its collection decides whether it is deleted.
func (a AdminRules) CheckPruning(ctx context.Context, caller Caller, run ledger.Crawl) error {
	return a.reserve(ctx, caller, "move a run of a schedule that has keep_days", func(s *rules.State, t *rules.Tx) bool {
		return run.Record.Schedule != "" && s.Schedules.Current(t, run.Record.Schedule).Record.GetKeepDays() > 0
	})
}
