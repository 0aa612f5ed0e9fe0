package client

import (
	"context"
	"net/url"
	"strconv"

	"github.com/harborlight/fairshare/internal/api"
)

// Search returns a part of the hits in a collection's text. With an empty name, it searches all of the caller's collections.
func (c *Client) Search(ctx context.Context, collection string, q api.SearchQuery) (api.SearchResults, error) {
	path := "/v1"
	if collection != "" {
		path = collectionPath(collection)
	}
	query := given(map[string]string{"site": q.Site, "from": q.From, "to": q.To, "type": q.Type, "sort": q.Sort, "cursor": q.Cursor})
	if query.Set("q", q.Words); q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return get[api.SearchResults](ctx, c, path+"/search?"+query.Encode())
}

// given returns the parameters that are not empty.
func given(parameters map[string]string) url.Values {
	query := url.Values{}
	for name, value := range parameters {
		if value != "" {
			query.Set(name, value)
		}
	}
	return query
}
