package search

// The index knows that scripts have added nothing to a capture only if their run was whole. This file finds two more cases in the
// archive: the page has no scripts, or its run has lacked nothing that a run which did add lines had. Such a capture is quiet.

import (
	"context"
	"io"

	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/pagetext"
)

// pairedTexts is textOf for two captures that are compared.
func (c *comparer) pairedTexts(ctx context.Context, before, after *Side) (then, now text, err error) {
	if then, err = c.textOf(ctx, before); err == nil {
		now, err = c.textOf(ctx, after)
	}
	switch {
	case err != nil || before == nil || before.IsGone || after.IsGone:
	case then.built != "" && !now.hasBuilt:
		now.hasBuilt, err = c.noteIfQuiet(ctx, after, before)
	case now.built != "" && !then.hasBuilt:
		then.hasBuilt, err = c.noteIfQuiet(ctx, before, after)
	}
	return then, now, err
}

// noteIfQuiet takes a capture without built lines, whose text has been read, and one that has some.
func (c *comparer) noteIfQuiet(ctx context.Context, s, other *Side) (isQuiet bool, err error) {
	if segment.Kind(s.stored.Kind) != segment.HTML || s.isCut() {
		return false, nil
	}
	if isQuiet, err = c.lacksNoMore(ctx, s, other); !isQuiet && err == nil {
		isQuiet, err = c.hasNoScripts(ctx, s)
	}
	if pack.IsDamage(err) || store.ColdObject(err) != "" {
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.counts.hasBuilt = isQuiet
	return isQuiet, c.pay(ctx, 3*recordCost)
}

func (c *comparer) lacksNoMore(ctx context.Context, s, other *Side) (bool, error) {
	texts := c.Captures.BuiltTexts(ctx)
	own, err := texts.Of(s.Place(s.Crawl))
	if err != nil || own.Lacked == "" {
		return false, err
	}
	others, err := texts.Of(other.Place(other.Crawl))
	return own.LacksNoMoreThan(others), err
}

func (c *comparer) hasNoScripts(ctx context.Context, s *Side) (hasNone bool, _ error) {
	body, hasBody, release, err := c.bodyOf(ctx, s)
	defer release()
	if !hasBody {
		return false, err
	}
	err = c.compute(ctx, func() {
		body.Text(func(response io.Reader) string {
			hasNone = pagetext.HasNoScripts(s.URL, response)
			return ""
		})
	})
	return hasNone, err
}

// firstQuiet returns the first of some captures without built lines that is quiet beside one with lines, or nil.
func (c *comparer) firstQuiet(ctx context.Context, sides []*Side, other *Side) (*Side, error) {
	for _, s := range sides {
		if isQuiet, err := c.noteIfQuiet(ctx, s, other); isQuiet || err != nil {
			return s, err
		}
	}
	return nil, nil
}
