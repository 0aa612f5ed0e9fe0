package search

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/worddiff"
	"github.com/harborlight/fairshare/internal/search/words"
)

// ErrNoText is the same whether a page is hidden or was never saved.
var ErrNoText = errors.New("the collection's search index has no text of this URL until that time")

// DiffParams are those of api.DiffQuery.
type DiffParams struct {
	URL, From, To string
	Whole         bool
}

// A Diff is two captures of a page.
type Diff struct {
	Before, After *Side // Before is nil if there was none
	worddiff.Diff
}

// A moment is a time by which a user names a capture.
type moment struct {
	exact, until int64 // in Unix milliseconds: the time itself, and the end of the second or day that it names
}

func momentOf(text string) (m moment, err error) {
	_, m.until, err = periodOf(text)
	m.exact = m.until - 1
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		m.exact = instant.UnixMilli()
	}
	return m, err
}

// cut returns the sightings up to the one that was made at that very time, or else up to the end of the period.
func (m moment) cut(history []sighting) []sighting {
	until := m.until
	if slices.ContainsFunc(history, func(s sighting) bool { return s.millis == m.exact }) {
		until = m.exact + 1
	}
	return history[:sort.Search(len(history), func(i int) bool { return history[i].millis >= until })]
}

// Diff fails with a *ParamError, or with ErrNoText.
func (e Engine) Diff(ctx context.Context, in Collection, p DiffParams, pay words.Payer) (Diff, error) {
	if !strings.Contains(p.URL, "://") {
		return Diff{}, &ParamError{"url", "not a URL such as https://example.org/"}
	}
	url, err := weburl.Normalize(p.URL)
	if err != nil {
		return Diff{}, &ParamError{"url", err.Error()}
	}
	from, err := momentOf(p.From)
	if err != nil {
		return Diff{}, &ParamError{"from", err.Error()}
	}
	to, err := momentOf(p.To)
	if err != nil {
		return Diff{}, &ParamError{"to", err.Error()}
	} else if p.From != "" && to.until < from.until {
		return Diff{}, &ParamError{"to", "it lies before from"}
	}
	return pastDamage(func(damaged string) (d Diff, _ error) {
		c, err := e.comparerOf(ctx, in, sameKey(index.URLPrefix(url)), pay, damaged)
		if err != nil {
			return d, err
		}
		history := c.of(segment.PageID(p.URL)) // An import may have spelt it so.
		if len(history) == 0 {
			history = c.of(segment.PageID(url))
		}
		if history = to.cut(history); len(history) == 0 {
			return d, ErrNoText
		}
		if p.Whole {
			c.watch = new(watch)
		}
		if p.From == "" {
			d.Before, d.After, err = c.lastChange(ctx, history)
		} else if d.After, err = c.read(ctx, history[len(history)-1]); err == nil {
			if d.Before, err = c.last(ctx, from.cut(history), d.After, anySighting); d.Before == nil && err == nil {
				d.Before, err = c.read(ctx, history[0])
			}
		}
		if err != nil {
			return d, err
		}
		before, after, err := c.texts(ctx, d.Before, d.After, p.Whole)
		if err != nil {
			return d, err
		}
		if d.After.Text = after; d.Before != nil {
			d.Before.Text = before
		}
		err = c.compute(ctx, func() { d.Diff = worddiff.Compare(before, after) })
		return d, err
	})
}

// lastChange returns the captures around the last change of a history. If it finds none in time, it returns the last two.
func (c *comparer) lastChange(ctx context.Context, history []sighting) (before, after *Side, err error) {
	last := len(history) - 1
	for i, began := last, time.Now(); i > 0 && time.Since(began) < patience; i-- {
		if history[i].id() == history[i-1].id() {
			continue
		} else if change, err := c.changeAt(ctx, history, i); err != nil || change.Kind != "" {
			return change.Before, change.After, err
		}
	}
	if after, err = c.read(ctx, history[last]); err == nil {
		before, err = c.last(ctx, history[:last], after, anySighting)
	}
	return before, after, err
}

func anySighting(sighting) bool { return true }
