package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/cdx"
)

func collectionPath(name string) string { return "/v1/collections/" + url.PathEscape(name) }

// CreateCollection makes one collection, however many tries that takes.
func (c *Client) CreateCollection(ctx context.Context, r api.CollectionRequest) (api.Collection, error) {
	return call[api.Collection](ctx, c, request{method: http.MethodPost, path: "/v1/collections", header: newKey(), body: r})
}

// Collection returns one of the caller's collections.
func (c *Client) Collection(ctx context.Context, name string) (api.Collection, error) {
	return get[api.Collection](ctx, c, collectionPath(name))
}

// ListCollections returns all of the caller's collections.
func (c *Client) ListCollections(ctx context.Context) ([]api.Collection, error) {
	all := []api.Collection{}
	for cursor := new(""); cursor != nil; {
		page, err := get[api.CollectionPage](ctx, c, "/v1/collections?limit=1000&cursor="+url.QueryEscape(*cursor))
		if err != nil {
			return nil, err
		}
		all, cursor = append(all, page.Collections...), page.Next
	}
	return all, nil
}

// UpdateCollection changes a collection.
func (c *Client) UpdateCollection(ctx context.Context, name string, patch api.CollectionPatch) (api.Collection, error) {
	return call[api.Collection](ctx, c, request{method: http.MethodPatch, path: collectionPath(name), header: newKey(), body: patch})
}

// DeleteCollection deletes a collection, but none of its crawls. It is refused if keep_days has pruned any of those.
func (c *Client) DeleteCollection(ctx context.Context, name string) error {
	return c.remove(ctx, collectionPath(name))
}

// DeleteCollectionAndPruned is DeleteCollection, but erases the runs that keep_days has pruned.
func (c *Client) DeleteCollectionAndPruned(ctx context.Context, name string) error {
	return c.remove(ctx, collectionPath(name)+"?erase_pruned=true")
}

// ReplayLink makes a link that replays a collection. With signedIn, the answer also has an address that signs a browser in.
func (c *Client) ReplayLink(ctx context.Context, name string, signedIn bool) (api.ReplayLink, error) {
	return call[api.ReplayLink](ctx, c, request{method: http.MethodPost, path: collectionPath(name) + "/replay-link?signed_in=" + strconv.FormatBool(signedIn)})
}

// Pages returns a part of a search of a collection's pages.
func (c *Client) Pages(ctx context.Context, name string, q api.PageQuery) (api.PageList, error) {
	query := url.Values{"q": {q.Words}, "limit": {strconv.Itoa(q.Limit)}, "cursor": {q.Cursor}}
	return get[api.PageList](ctx, c, collectionPath(name)+"/pages?"+query.Encode())
}

// Captures looks up a URL in a collection.
func (c *Client) Captures(ctx context.Context, name string, p cdx.Params) ([]api.Capture, error) {
	query := given(map[string]string{"output": "json", "limit": strconv.Itoa(p.Limit), "url": p.URL, "matchType": p.Match, "from": p.From, "to": p.To, "closest": p.Closest, "sort": p.Sort})
	query["filter"] = p.Filters
	return get[[]api.Capture](ctx, c, collectionPath(name)+"/cdx?"+query.Encode())
}
