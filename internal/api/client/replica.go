package client

import (
	"context"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

// LockedCopies returns what the replica's Object Lock keeps of all deleted crawls. It is for the operator.
func (c *Client) LockedCopies(ctx context.Context) (api.LockedCopies, error) {
	all := api.LockedCopies{Copies: []api.LockedCopy{}}
	for cursor := new(""); cursor != nil; {
		part, err := get[api.LockedCopies](ctx, c, "/v1/replica/locked?limit=1000&cursor="+url.QueryEscape(*cursor))
		if err != nil {
			return all, err
		}
		all.Copies, cursor = append(all.Copies, part.Copies...), part.Next
	}
	return all, nil
}
