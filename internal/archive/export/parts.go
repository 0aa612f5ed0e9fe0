package export

// A retry's whole archive has several parts: the WARCs of the crawls before it, and then its own. This file
// gives their indexes as one, whose offsets count through all parts. Any other crawl's archive is one part.

import (
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// A crawlPart is one crawl's WARC within a whole archive.
type crawlPart struct {
	Crawl
	view   *archive.View
	start  int64
	doubts archive.Doubts
}

func (p crawlPart) end() int64 { return p.start + p.view.Version }

// size is the length of all parts.
func (j job) size() int64 { return j.parts[len(j.parts)-1].end() }

// openParts opens the job's crawl at a version, and those before it whole.
func (j job) openParts(version int64, giveUp <-chan time.Time) (parts []crawlPart, _ error) {
	own := j.crawl
	own.Version = version
	var start int64
	for _, c := range slices.Concat(own.Earlier, []Crawl{own}) {
		view, err := j.views.open(j.ctx, c.Tenant, func() (*archive.View, error) { return j.index.View(j.ctx, c.Source, c.Version, giveUp, j.compute) })
		if err != nil {
			return nil, err
		}
		doubts, err := view.Doubts(j.ctx)
		if err != nil {
			return nil, err
		}
		parts, start = append(parts, crawlPart{c, view, start, doubts}), start+view.Version
	}
	return parts, nil
}

// unshift returns the crawl that has an entry's record, and the entry with its offset in that.
func (j job) unshift(e index.Entry) (crawl string, _ index.Entry) {
	p := j.partOf(&e)
	e.Offset -= p.start
	return p.ID, e
}

func (j job) partOf(e *index.Entry) *crawlPart {
	return &j.parts[sort.Search(len(j.parts), func(i int) bool { return j.parts[i].start > e.Offset })-1]
}

// isInDoubt reports whether a response may be another URL's. No index lists it.
func (j job) isInDoubt(e *index.Entry) bool { return e.Offset >= 0 && j.partOf(e).doubts.Cover(e) }

// mergedRows is the views' Rows, for the kinds ByOffset and ByURL.
func (j job) mergedRows(from string) index.Rows {
	if len(j.parts) == 1 {
		return j.view.Rows(j.ctx, from)
	}
	var sources []index.Rows
	for i := range j.parts {
		sources = append(sources, j.shiftedRows(i, from))
	}
	return index.Merge(sources...)
}

func shiftKey(key string, by int64) string {
	if key[:1] != index.ByOffset || key == index.ByOffset {
		return key
	}
	return index.NumberKey(index.ByOffset, max(0, index.Number(key)+by))
}

// shiftedRows yields the rows of one part, without those that a later part replaces.
func (j job) shiftedRows(i int, from string) index.Rows {
	p := j.parts[i]
	return func(yield func([]index.Row, error) bool) {
		for rows, err := range p.view.Rows(j.ctx, shiftKey(from, -p.start)) {
			var shifted []index.Row
			for n := 0; err == nil && n < len(rows); n++ {
				e, replaced := index.Decode(rows[n].Value), false
				if replaced, err = j.isReplaced(&e, &p, j.parts[i+1:]); !replaced {
					e.Offset += p.start
					shifted = append(shifted, index.Row{Key: shiftKey(rows[n].Key, p.start), Value: string(e.Append(nil))})
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(shifted) > 0 && !yield(shifted, nil) {
				return
			}
		}
	}
}

// isReplaced reports whether a response went wrong, and a later part has one that is no worse, and no refusal. A replay tool
// prefers the capture that is nearest in time, so links would otherwise lead to the broken one.
func (j job) isReplaced(e *index.Entry, own *crawlPart, later []crawlPart) (bool, error) {
	if len(later) == 0 || whyMissing(own.asFound(new(*e))) == "" || e.Failure != "" {
		return false, nil
	}
	for _, p := range later {
		again, err := p.view.Find(j.ctx, e.Name())
		if err != nil || p.asFound(&again).StandsFor(e) && again.Worth() > index.Refused {
			return true, err
		}
	}
	return false, nil
}
