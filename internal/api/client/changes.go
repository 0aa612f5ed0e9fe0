package client

import (
	"context"
	"strconv"

	"github.com/harborlight/fairshare/internal/api"
)

// Changes returns a part of the changes to the texts of a collection's pages, newest first.
func (c *Client) Changes(ctx context.Context, collection string, q api.ChangeQuery) (api.ChangeList, error) {
	query := given(map[string]string{"since": q.Since, "site": q.Site, "kind": q.Kind, "crawl": q.Crawl, "cursor": q.Cursor})
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return get[api.ChangeList](ctx, c, collectionPath(collection)+"/changes?"+query.Encode())
}

// Diff compares two texts of a page.
func (c *Client) Diff(ctx context.Context, collection string, q api.DiffQuery) (api.Diff, error) {
	query := given(map[string]string{"url": q.URL, "from": q.From, "to": q.To, "whole": strconv.FormatBool(q.Whole)})
	return get[api.Diff](ctx, c, collectionPath(collection)+"/diff?"+query.Encode())
}
