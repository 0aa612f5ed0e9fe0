package public

// This file serves a collection's changes to readers, and gives them the form that the API has.

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/search/worddiff"
)

// A Home returns the start of a capture's link, or "" if it can have none.
type Home func(*collection.Capture) string

func (home Home) link(c *collection.Capture) string { return linkTo(home(c), c) }

func linkTo(start string, c *collection.Capture) string {
	if start == "" {
		return ""
	}
	return start + "/" + c.ExactTimestamp() + "/" + inLink(c.ReplayURL())
}

// ChangesOf leaves out what the public is not told.
func ChangesOf(found search.Changes, home Home) api.ChangeList {
	list := api.ChangeList{Changes: make([]api.Change, len(found.Changes)), UnindexedCrawls: len(found.Unindexed)}
	if found.Next != "" {
		list.Next = &found.Next
	}
	for i, c := range found.Changes {
		shown := api.Change{
			URL: c.After.URL, Title: c.After.Title, Kind: c.Kind, After: c.After.Time.UTC(), AfterLink: home.link(&c.After.Capture),
			WordsAdded: c.Added, WordsRemoved: c.Removed,
		}
		if c.Before != nil {
			shown.Before, shown.BeforeLink = new(c.Before.Time.UTC()), home.link(&c.Before.Capture)
		}
		if c.After.IsGone {
			shown.Title = c.Before.Title
		}
		list.Changes[i] = shown
	}
	return list
}

// DiffOf returns a diff as the API has it.
func DiffOf(d search.Diff, home Home) api.Diff {
	sideOf := func(s *search.Side) api.DiffSide {
		return api.DiffSide{Time: s.Time.UTC(), Title: s.Title, Text: s.Text, Gone: s.IsGone, Link: home.link(&s.Capture)}
	}
	spansOf := func(spans []worddiff.Span) []api.DiffSpan {
		shown := make([]api.DiffSpan, len(spans))
		for i, span := range spans {
			shown[i] = api.DiffSpan(span)
		}
		return shown
	}
	shown := api.Diff{URL: d.After.URL, After: sideOf(d.After), WordsAdded: d.Added, WordsRemoved: d.Removed, Rows: make([]api.DiffRow, len(d.Rows))}
	if d.Before != nil {
		shown.Before = new(sideOf(d.Before))
	}
	for i, row := range d.Rows {
		if shown.Rows[i] = (api.DiffRow{Kind: api.RowSame, Before: spansOf(row.Before), After: spansOf(row.After)}); row.Differs {
			shown.Rows[i].Kind = api.RowChanged
		}
	}
	return shown
}

// changes lists those among the captures that the request's other lists would have. Links begin with home.
func (r *request) changes(ctx context.Context, query api.ChangeQuery, home string) (api.ChangeList, error) {
	request, err := search.ChangeParams(query).Request(time.Now())
	if err != nil {
		return api.ChangeList{}, refusal(err)
	}
	return r.changesFor(ctx, request, home)
}

func (r *request) changesFor(ctx context.Context, request search.ChangeRequest, home string) (api.ChangeList, error) {
	found, err := r.engine.Changes(ctx, r.listed(), request, r.account.pay)
	return ChangesOf(found, func(*collection.Capture) string { return home }), err
}

// diff is likewise.
func (r *request) diff(ctx context.Context, query api.DiffQuery, home string) (api.Diff, error) {
	d, err := r.engine.Diff(ctx, r.listed(), search.DiffParams(query), r.account.pay)
	if errors.Is(err, search.ErrNoText) {
		return api.Diff{}, errNotArchived
	} else if err != nil {
		return api.Diff{}, refusal(err)
	}
	return DiffOf(d, func(*collection.Capture) string { return home }), nil
}

// changeQueryOf takes the parameters of api.ChangeQuery but for crawl, and some others.
func changeQueryOf(asked url.Values, others ...string) (q api.ChangeQuery, err error) {
	if err := checkParameters(asked, "A list of changes", append(others, "since", "site", "kind", "limit", "cursor")...); err != nil {
		return q, err
	}
	q = api.ChangeQuery{Since: asked.Get("since"), Site: asked.Get("site"), Kind: asked.Get("kind"), Cursor: asked.Get("cursor")}
	q.Limit, err = checkedLimit(asked, api.DefaultChanges, api.MostChanges)
	return q, err
}

// diffQueryOf takes the parameters of api.DiffQuery but for whole.
func diffQueryOf(asked url.Values) (api.DiffQuery, error) {
	return api.DiffQuery{URL: asked.Get("url"), From: asked.Get("from"), To: asked.Get("to")}, checkParameters(asked, "A diff", "url", "from", "to")
}

func (r *request) serveChanges(ctx context.Context) error {
	api.FormatByAccept(r.Request)
	r.reply.Header().Add("Vary", "accept")
	query, err := changeQueryOf(r.URL.Query(), "format")
	if err != nil {
		return err
	}
	call := ChangeCall{Query: query, Format: r.URL.Query().Get("format"), Asked: url.URL{Path: r.path() + "/changes"}, IsSecret: r.secret != ""}
	if self, err := url.Parse(r.home() + "/changes"); err == nil { // It fails only in a cluster without a public address.
		call.Asked = *self
	}
	call.Asked.RawQuery = r.URL.Query().Encode()
	request, err := call.Request()
	if err != nil {
		return refusal(err)
	}
	list, err := r.changesFor(ctx, request, r.home())
	if err != nil {
		return err
	}
	answer, err := call.Answer(r.collection, list, r.home()+"/compare")
	if err != nil {
		return refusal(err)
	} else if answer.Link != "" {
		r.reply.Header().Set("Link", answer.Link)
	}
	_, err = r.dataReply(answer.ContentType).Write(answer.Body)
	return err
}

func (r *request) serveDiff(ctx context.Context) error {
	query, err := diffQueryOf(r.URL.Query())
	if err != nil {
		return err
	}
	d, err := r.diff(ctx, query, r.home())
	if err != nil {
		return err
	}
	return json.NewEncoder(r.dataReply("application/json")).Encode(d)
}

func (r *request) dataReply(contentType string) http.ResponseWriter {
	r.reply.Header().Set("Content-Type", contentType)
	r.reply.Header().Set("X-Content-Type-Options", "nosniff")
	return r.reply
}
