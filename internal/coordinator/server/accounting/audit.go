package accounting

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/audit"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/search"
)

func (s *Service) getAudit(ctx context.Context, caller httpapi.Caller, in *api.AuditQuery) (*httpapi.Reply[api.AuditList], error) {
	sinceMs, err := search.Since(in.Since, time.Now())
	if bad, ok := errors.AsType[*search.ParamError](err); ok {
		return nil, httpapi.Invalid("query.since", "%s", bad.Message)
	}
	const ms = int64(time.Millisecond)
	q := audit.Query{Tenant: caller.ListsFor(in.Tenant), Who: in.Who, Since: min(max(sinceMs, 0), math.MaxInt64/ms) * ms, Before: in.Cursor, Limit: in.Limit}
	newest, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, q.InLedgerOf)
	if err != nil {
		return nil, err
	}
	page, err := audit.Read(ctx, s.cfg.Store, q, newest)
	list := api.AuditList{Events: make([]api.AuditEvent, len(page.Rows)), Next: httpapi.Optional(page.Next), Damaged: page.Damaged}
	for i, row := range page.Rows {
		list.Events[i] = api.AuditEvent{
			ID: row.Id, At: httpapi.TimeOf(row.At), Tenant: row.Tenant, Who: row.Who, TokenID: row.Token,
			Method: row.Method, Path: row.Path, Status: int(row.Status), Subject: row.Subject, Fields: row.Fields,
		}
	}
	return httpapi.ReplyWith(list, err)
}
