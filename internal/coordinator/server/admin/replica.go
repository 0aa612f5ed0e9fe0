package admin

import (
	"context"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
)

func (s *Service) addReplicaRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "list-locked-copies", Method: http.MethodGet, Path: "/v1/replica/locked", Access: httpapi.Operator,
		Summary: "List the deleted or thinned crawls of which the replica's Object Lock keeps copies"}, s.listLockedCopies)
}

type lockedInput struct {
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string `query:"cursor" maxLength:"64"`
}

func (s *Service) listLockedCopies(ctx context.Context, _ httpapi.Caller, in *lockedInput) (*httpapi.Reply[api.LockedCopies], error) {
	if in.Cursor != "" && !catalog.IsID(in.Cursor) {
		return nil, httpapi.Invalid("query.cursor", "not the next of an earlier list")
	}
	list := api.LockedCopies{Copies: []api.LockedCopy{}}
	for c, err := range catalog.LockedCopies(ctx, s.cfg.Store, "", in.Cursor) {
		if n := len(list.Copies); err != nil {
			return nil, err
		} else if n > 0 && list.Copies[n-1].Crawl == c.Crawl { // The later one replaces it.
			list.Copies = list.Copies[:n-1]
		} else if n == in.Limit {
			list.Next = &list.Copies[n-1].Crawl
			break
		}
		shown := api.LockedCopy{Crawl: c.Crawl, Objects: c.Versions, Bytes: c.Bytes}
		if !c.Until.IsZero() {
			shown.Until = &c.Until
		}
		list.Copies = append(list.Copies, shown)
	}
	return httpapi.ReplyWith(list, nil)
}
