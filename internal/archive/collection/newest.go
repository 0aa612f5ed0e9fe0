package collection

// A crawl's index has no order by time, so its pages are sorted in memory. A large crawl is halved until the stretches are small, and
// the time of the entry between two halves bounds those on either side. That is exact but for the pages that were under way just
// then, or that an import's files have far out of order. A search then reads only the stretches that it comes to.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// A stretch is sorted if it is thought to have sortedURLs, unless it turns out to have maxSortedURLs.
const sortedURLs, maxSortedURLs = 1 << 15, 1 << 17

// A stretch is the entries that end after one offset and no later than another, with the times that they count as having.
type stretch struct{ start, end, oldest, newest, urls int64 }

func (s stretch) timeOf(e *index.Entry) int64 {
	return min(max(min(max(e.Time.UnixMilli(), 0), math.MaxInt64/int64(time.Millisecond))*int64(time.Millisecond), s.oldest), s.newest)
}

// pages yields the crawl's rows of that kind, from a key on.
func (c crawlPart) pages(ctx context.Context, from string) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for stack := []stretch{{0, c.view.Version, 0, math.MaxInt64, c.Urls}}; len(stack) > 0; {
			s := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; index.NumberKey(pages, ^s.oldest)+"\xff" < from {
				continue
			}
			rows, isSmall, err := c.sorted(ctx, s)
			if err == nil && !isSmall {
				var halves []stretch
				if halves, err = c.halve(ctx, s); err == nil {
					stack = append(stack, halves...)
					continue
				}
			}
			first, _ := slices.BinarySearchFunc(rows, from, func(row index.Row, key string) int { return strings.Compare(row.Key, key) })
			if !yield(rows[first:], err) || err != nil {
				return
			}
		}
	}
}

func (c crawlPart) halve(ctx context.Context, s stretch) ([]stretch, error) {
	middle, at := s.start+(s.end-s.start)/2, s.newest
	for row, err := range index.Each(c.view.Rows(ctx, index.NumberKey(index.ByOffset, middle+1))) {
		if err != nil {
			return nil, err
		}
		at = s.timeOf(new(index.Decode(row.Value)))
		break
	}
	return []stretch{{s.start, middle, s.oldest, at, s.urls / 2}, {middle, s.end, at, s.newest, s.urls / 2}}, nil
}

type sortedKey struct {
	member string
	stretch
}

type sortedPages struct {
	rows    []index.Row
	isSmall bool
}

func (c crawlPart) sorted(ctx context.Context, s stretch) (_ []index.Row, isSmall bool, _ error) {
	if s.urls > sortedURLs {
		return nil, false, nil
	}
	stamp := stamp(c.Member, c.number)
	key := sortedKey{fmt.Sprint(stamp, c.Pruned, c.Embeds), s}
	if known, ok := c.cache.Get(key).(sortedPages); ok {
		return known.rows, known.isSmall, nil
	}
	found, seen := sortedPages{isSmall: true}, 0
	for row, err := range index.Each(c.view.Rows(ctx, index.NumberKey(index.ByOffset, s.start+1))) {
		if err != nil {
			return nil, false, err
		}
		e := index.Decode(row.Value)
		if e.End() > s.end {
			break
		} else if seen++; seen > maxSortedURLs && s.end-s.start > 1 {
			found = sortedPages{}
			break
		} else if e.IsPage() && c.holds(&e) {
			e.Digest, e.Via, e.Detail, e.DurationMS, e.Seed, e.Token = "", "", "", 0, 0, 0
			key := index.NumberKey(index.NumberKey(pages, ^s.timeOf(&e))+c.Crawl, ^e.End())
			found.rows = append(found.rows, index.Row{Key: key, Value: string(e.Append([]byte(stamp)))})
		}
	}
	slices.SortFunc(found.rows, func(a, b index.Row) int { return strings.Compare(a.Key, b.Key) })
	c.cache.Put(key, found, index.Bytes(found.rows)+int64(len(key.member))+128)
	return found.rows, found.isSmall, nil
}
