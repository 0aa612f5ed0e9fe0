package archive

// This file finds and reads the texts that scripts have built. See package built.

import (
	"context"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// Built returns the records of the texts of the pages that begin from one offset until just before another, by those pages' offsets.
// A page has one for itself and one for each of its routes, in that order. Of one that was loaded again, only the last counts.
func (v *View) Built(ctx context.Context, from, until int64) (map[int64][]index.Place, error) {
	type routed struct {
		page  int64
		route string
	}
	latest, end := map[routed]index.Place{}, index.NumberKey(index.BuiltRows, until)
	for row, err := range index.Each(v.allRows(ctx, index.NumberKey(index.BuiltRows, from))) {
		if err != nil {
			return nil, err
		} else if row.Key >= end {
			break
		}
		e := index.Decode(row.Value)
		page, route := e.BuiltOn()
		latest[routed{page, strings.Clone(route)}] = e.Place(v.crawl)
	}
	order := make([]routed, 0, len(latest))
	for key := range latest {
		order = append(order, key)
	}
	slices.SortFunc(order, func(a, b routed) int { return strings.Compare(a.route, b.route) })
	byPage := map[int64][]index.Place{}
	for _, key := range order {
		byPage[key.page] = append(byPage[key.page], latest[key])
	}
	return byPage, nil
}

// mostBuiltRead bounds the bytes of records that are read for one page, however many routes it has.
const mostBuiltRead = 4 * built.MaxBytes

// Built returns the text in some records that View.Built has found for one page.
func (r *Records) Built(places []index.Place) (text built.Text, _ error) {
	room := int64(mostBuiltRead)
	for _, place := range places {
		if room -= place.Length; room < 0 {
			break
		}
		record := make([]byte, place.Length)
		if err := r.Read(record, place, 0); err != nil {
			return text, err
		}
		more, err := built.Parse(record)
		if err != nil {
			return text, err
		}
		text.Add(more)
		room -= int64(len(more.Lines) + len(more.Links) + (len(text.Lines)+len(text.Links))/64) // Each addition looks at all earlier lines.
	}
	return text, nil
}

// BuiltTexts reads what scripts have built on the pages of any crawls. It is not safe for concurrent use.
type BuiltTexts struct {
	ctx     context.Context
	index   *Index
	records *Records
	views   map[string]*View // by crawl
}

// BuiltTexts is bound to ctx, as Records is.
func (x *Index) BuiltTexts(ctx context.Context, sources func(crawl string) Source) *BuiltTexts {
	return &BuiltTexts{ctx, x, x.Records(ctx, sources), map[string]*View{}}
}

// Of returns what scripts have built on a page and its routes.
func (b *BuiltTexts) Of(page index.Place) (built.Text, error) {
	places, err := b.placesOf(page)
	if err != nil {
		return built.Text{}, err
	}
	return b.records.Built(places)
}

func (b *BuiltTexts) placesOf(page index.Place) (_ []index.Place, err error) {
	v := b.views[page.Crawl]
	if id := strings.Clone(page.Crawl); v == nil {
		if v, err = b.index.Latest(b.ctx, b.records.sources(id)); err != nil {
			return nil, err
		}
		b.views[id] = v
	}
	byPage, err := v.Built(b.ctx, page.Offset, page.Offset+1)
	return byPage[page.Offset], err
}
