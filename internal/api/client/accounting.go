package client

import (
	"context"
	"strconv"

	"github.com/harborlight/fairshare/internal/api"
)

// Usage returns a part of what was used, by month.
func (c *Client) Usage(ctx context.Context, q api.UsageQuery) (api.UsageList, error) {
	query := given(map[string]string{"from": q.From, "to": q.To, "by": q.By, "tenant": q.Tenant, "cursor": q.Cursor})
	return get[api.UsageList](ctx, c, "/v1/usage?"+query.Encode())
}

// Audit returns a part of the audit trail, newest first.
func (c *Client) Audit(ctx context.Context, q api.AuditQuery) (api.AuditList, error) {
	query := given(map[string]string{"since": q.Since, "who": q.Who, "tenant": q.Tenant, "cursor": q.Cursor})
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return get[api.AuditList](ctx, c, "/v1/audit?"+query.Encode())
}
