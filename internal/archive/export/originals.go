package export

// A WARC that stands alone is the crawl's own, followed by the original of each revisit, in the order
// of the index by URL. Each revisit's entry has the length of its original, so one pass through the
// index also tells where the originals lie, and a CDXJ needs no other crawl.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

// originalsAtOnce is how many reads from the store one download may have open.
const originalsAtOnce = 16

// originalOf returns what a CDXJ says of a revisit's original.
func originalOf(e index.Entry) index.Entry {
	p := e.Payload("")
	e.Time, e.Offset, e.Length, e.Original = p.Time, p.Offset, p.Length, ""
	return e
}

// labelOf returns what comes just before the original that a row names. It is nil for the answer to a GET.
func labelOf(e *index.Entry) []byte { return e.Label(e.Payload("")) }

// bytesOfOriginal is how much a row adds to the originals.
func bytesOfOriginal(e *index.Entry) int64 { return int64(len(labelOf(e))) + e.Payload("").Length }

// rows is mergedRows. The order of rows with one key depends on how they were sealed,
// so it sorts those if it decides where originals lie.
func (j job) rows(from string) index.Rows {
	if j.selected != nil {
		return j.selected.rows(j, from)
	}
	rows := j.mergedRows(from)
	if j.crawl.Originals == nil || from[:1] != index.ByURL {
		return rows
	} else if j.resolved != nil {
		return index.Merge(rows, j.resolved.indexRows(from))
	} else if j.embeds != nil {
		rows = index.Merge(rows, index.From(j.embeds.borrowed, from))
	}
	byValue := func(a, b index.Row) int { return strings.Compare(a.Value, b.Value) }
	return func(yield func([]index.Row, error) bool) {
		var same []index.Row
		for row, err := range index.Each(rows) {
			if err != nil || len(same) > 0 && row.Key != same[0].Key {
				if slices.SortFunc(same, byValue); !yield(same, err) || err != nil {
					return
				}
				same = nil
			}
			same = append(same, row)
		}
		slices.SortFunc(same, byValue)
		yield(same, nil)
	}
}

// mayPart reports whether a chunk of some size may end between two rows. Originals are older than
// all revisits with their URL's key, so those stay together and are sorted, unless there is no end to them.
func (j job) mayPart(last, next string, size int) bool {
	if j.crawl.Originals != nil && last[:1] == index.ByURL && size < j.sizes.keptBytes {
		return last[:len(last)-len(index.TimeLayout)] != next[:len(next)-len(index.TimeLayout)]
	}
	return last != next
}

// originalRecords is the text of the originals. A chunk's key says how many bytes of the rows with one key lie before it.
func originalRecords(j job, key string) iter.Seq2[chunk, error] {
	return func(yield func(chunk, error) bool) {
		ctx, cancel := context.WithCancel(j.ctx)
		defer cancel()
		records := j.index.Records(ctx, j.crawl.Originals).NeedingAll()
		var reads contain.Group
		reads.SetLimit(originalsAtOnce)
		held := j.newHolding()
		defer held.release()
		c := chunk{key: key}
		skip, rowKey := splitKey(key)
		var passed int64 // of the originals under rowKey
		rows := j.rows
		if j.resolved != nil {
			rows = func(from string) index.Rows { return index.From(j.resolved.borrowed, from) }
		}
		for row, err := range index.Each(rows(cmp.Or(rowKey, index.ByURL))) {
			if err != nil {
				yield(chunk{}, errors.Join(err, reads.Wait()))
				return
			}
			if row.Key != rowKey {
				rowKey, passed, skip = row.Key, 0, 0
			}
			e := index.Decode(row.Value)
			if !e.IsRevisit() {
				continue
			}
			original, label := e.Payload(""), labelOf(&e)
			start := int64(len(label))
			end := start + original.Length
			for from := max(0, skip-passed); from < end; {
				n := int(min(end-from, int64(j.sizes.keptBytes)))
				if from < start {
					n = min(n, int(start-from))
				}
				if len(c.data) > 0 && len(c.data)+n > j.sizes.chunkBytes {
					if err := reads.Wait(); !yield(c, err) || err != nil {
						return
					}
					c = chunk{key: joinKey(passed+from, rowKey), data: c.data[:0]}
				}
				if err := held.set(max(cap(c.data), n)); err != nil {
					yield(chunk{}, errors.Join(err, reads.Wait()))
					return
				}
				c.data = slices.Grow(c.data, max(n, j.sizes.chunkBytes-len(c.data)))[:len(c.data)+n] // It moves only while it is empty.
				if into, at := c.data[len(c.data)-n:], from-start; at < 0 {
					copy(into, label[from:])
				} else {
					reads.Go(func() error { return records.Read(into, original, at) })
				}
				from += int64(n)
			}
			passed += end
		}
		yield(c, reads.Wait())
	}
}

// ownRecords is the WARCs of all parts as a text.
func ownRecords(j job, key string) iter.Seq2[chunk, error] {
	if j.selected != nil {
		return literal(j.selected.info)(j, key)
	}
	return func(yield func(chunk, error) bool) {
		offset, _ := splitKey(key)
		for i, p := range j.parts {
			if offset >= p.end() {
				continue
			}
			for data, err := range warcPiece(i, p.view.Version).from(j, offset-p.start) {
				if !yield(chunk{key: joinKey(offset, ""), data: data}, err) || err != nil {
					return
				}
				offset += int64(len(data))
			}
		}
	}
}
