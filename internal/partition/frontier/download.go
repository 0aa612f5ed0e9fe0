package frontier

// This file brings pieces of objects into the cache, many at a time. That is only ever a preparation:
// job.read verifies what it finds there, and asks the store itself for the rest.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/harborlight/fairshare/internal/store"
)

// maxRequestBytes lets a long download use several connections.
const maxRequestBytes = 2 << 20

// download copies into the cache what it lacks of some spans. A bulk job keeps to the pool's rate, and needs the disk.
func (j *job) download(spans ...span) error {
	var pieces []span
	for _, s := range spans {
		pieces = j.pool.cache.lacks(pieces, j, s)
	}
	if len(pieces) == 0 {
		return nil
	}
	if j.bulk {
		j.pool.downloads.Add(1)
		j.pool.warming.Add(1)
		defer j.pool.warming.Add(-1)
		j.f.warming.Add(1)
		defer j.f.warming.Add(-1)
	}
	requests := join(pieces)
	return j.wait(func(ctx context.Context) error {
		calls := store.NewGroup(ctx)
		for _, s := range requests {
			j.downloadedBytes += s.end - s.offset
			for left := s.end - s.offset; left > 0 && j.bulk; left -= warmQuantumBytes {
				if err := j.pool.warm.WaitN(ctx, int(min(left, warmQuantumBytes))); err != nil {
					return errors.Join(err, calls.Wait())
				}
			}
			calls.Go(func(ctx context.Context) (err error) {
				defer contain(&err)
				err = j.get(ctx, s.object, s.offset, s.end-s.offset, func(r io.Reader) error { return j.pool.cache.add(j, s, r) })
				if isMissing(err) || !j.bulk && errors.Is(err, errDisk) {
					return nil // It is for readStore to try again, and to judge.
				}
				return err
			})
		}
		return calls.Wait()
	})
}

// join makes one request of adjacent pieces.
func join(pieces []span) (requests []span) {
	slices.SortFunc(pieces, func(a, b span) int {
		return cmp.Or(strings.Compare(a.object.name, b.object.name), cmp.Compare(a.offset, b.offset))
	})
	for _, p := range pieces {
		if n := len(requests) - 1; n >= 0 && requests[n].object.name == p.object.name && p.offset <= requests[n].end && p.end-requests[n].offset <= maxRequestBytes {
			requests[n].end = p.end
		} else {
			requests = append(requests, p)
		}
	}
	return requests
}

// prefetch downloads the blocks at which cursors would find some rising keys, and about aheadBytes after each, which the
// runs share by size. It takes three round trips at most, however many runs there are: for shelves, indexes and blocks.
func (j *job) prefetch(runs tree, keys []key, aheadBytes int64) error {
	type stop struct {
		table
		keys       []key
		aheadBytes int64
	}
	var stops []stop
	divide := func(tables []table, keys []key, aheadBytes int64) {
		for _, t := range tables {
			if n := sort.Search(len(keys), func(i int) bool { return t.last.less(keys[i]) }); n > 0 {
				stops, keys = append(stops, stop{t, keys[:n], aheadBytes}), keys[n:]
			}
		}
	}
	total := max(runs.bytes(), 1)
	for _, r := range runs {
		own := keys
		if n := sort.Search(len(keys), func(i int) bool { return !keys[i].less(r.floor) }); n > 0 {
			own = append([]key{r.floor}, keys[n:]...)
		}
		divide(r.tables, own, int64(float64(aheadBytes)*float64(r.bytes())/float64(total)))
	}
	var spans []span
	var x index
	for len(stops)+len(spans) > 0 {
		for _, s := range stops {
			spans = append(spans, s.object.span(s.index))
		}
		if err := j.download(spans...); err != nil {
			return err
		}
		reached := stops
		spans, stops = spans[:0], nil
		for _, s := range reached {
			var err error
			if s.isShelf() {
				tables, err := j.unshelve(s.table)
				if err != nil {
					return err
				}
				divide(tables, s.keys, s.aheadBytes)
				continue
			}
			if x, err = j.read(x, s.object, s.index); err != nil {
				return err
			}
			for _, k := range s.keys {
				block := s.object.span(x.extent(x.find(k)))
				block.end = min(block.end+s.aheadBytes, s.index.offset)
				spans = append(spans, block)
			}
		}
	}
	return nil
}
