package frontier

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// sampleBlocks of the queue tree are read for a sample: about 10,000 URLs.
const sampleBlocks = 64

// A Sample describes the pending URLs of a frontier. Links in the backlog are not
// pending yet, and not in it.
type Sample struct {
	Pending int64
	Young   []string // all that have not been flushed
	Flushed []string // some of the others, from all over the queue

	blocks int // that Flushed comes from
}

// An Estimate is how many of the pending URLs have some property. Its bounds hold
// 19 times in 20, and are equal if the sample is the whole queue.
type Estimate struct{ Least, Likely, Most int64 }

// Estimate generalises from how many of Young and of Flushed have the property.
// A block's URLs are mostly of one host and so alike, which makes each block worth
// only one draw. The bounds are Wilson's.
func (s Sample) Estimate(young, flushed int) Estimate {
	seen, unseen := int64(young+flushed), s.Pending-int64(len(s.Young)+len(s.Flushed))
	if len(s.Flushed) == 0 {
		return Estimate{seen, seen, seen + unseen}
	}
	const z = 1.96
	p, n := float64(flushed)/float64(len(s.Flushed)), float64(s.blocks)
	centre, margin, scale := p+z*z/(2*n), z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n)), 1+z*z/n
	count := func(part float64) int64 { return seen + int64(math.Round(part*float64(unseen))) }
	return Estimate{count((centre - margin) / scale), count(p), count((centre + margin) / scale)}
}

// TakeSample looks at a committed frontier without opening it, so it works with
// or without a holder, and disturbs none. It writes nothing, and its cost does
// not grow with the frontier.
func TakeSample(ctx context.Context, cfg Config, checkpoint []byte, changes [][]byte) (Sample, error) {
	f, _, err := decode(ctx, cfg, checkpoint, changes)
	if err != nil {
		return Sample{}, err
	}
	s := Sample{Pending: f.pending}
	for _, u := range f.young.urls {
		if u.item != nil && u.item.Again == 0 {
			s.Young = append(s.Young, u.item.URL)
		}
	}
	if int64(len(s.Young)) == s.Pending {
		return s, nil
	}
	defer cfg.Pool.cache.dropAll(f, false)
	_, err = f.newJob(ctx, false).do(func(j *job) (time.Duration, error) { return 0, f.sampleFlushed(j, &s) })
	return s, err
}

// sampleFlushed reads evenly spaced blocks, and keeps the URLs that are still
// pending. It counts blocks and not bytes, since a trap's URLs compress best.
func (f *Frontier) sampleFlushed(j *job, s *Sample) (err error) {
	var blocks int64
	for _, r := range f.trees[queueTree] {
		for _, t := range r.tables {
			blocks += t.blocks()
		}
	}
	var items []Item
	var c cursor
	stride := max(1, (blocks+sampleBlocks-1)/sampleBlocks)
	next := stride / 2
	var sample func(tables []table, floor key) error
	sample = func(tables []table, floor key) (err error) {
		for _, t := range tables {
			if t.isShelf() && next < t.blocks() {
				if tables, err := j.unshelve(t); err != nil {
					return err
				} else if err := sample(tables, floor); err != nil {
					return err
				}
				continue
			}
			c.reset(j, queueTree, run{tables: []table{t}, floor: floor})
			for ; next < t.blocks(); next += stride {
				if items, err = appendBlockItems(items, &c, int(next)); err != nil {
					return err
				}
				s.blocks++
			}
			next -= t.blocks()
		}
		return nil
	}
	for _, r := range f.trees[queueTree] {
		if err := sample(r.tables, r.floor); err != nil {
			return err
		}
	}
	items = slices.DeleteFunc(items, func(item Item) bool { return !item.Again.isToFetch() })
	items, err = f.newHostRecords(j).stillPending(items)
	for _, item := range items {
		if item.host != putOffQueue {
			s.Flushed = append(s.Flushed, item.URL)
		}
	}
	return err
}

// appendBlockItems reads one block of a cursor's only table.
func appendBlockItems(items []Item, c *cursor, block int) (_ []Item, err error) {
	if len(c.index) == 0 {
		if c.index, err = c.j.read(c.index, c.tables[0].object, c.tables[0].index); err != nil {
			return nil, err
		}
	}
	for err = c.enter(block); err == nil; err = c.decode() {
		d := decoder{rest: c.value}
		entry, reason := d.entry(&crawl.Entry{})
		item := Item{Entry: entry, Again: Reason(reason), host: c.key.hi, lane: c.key.lane(), number: c.key.number()}
		if !c.key.less(c.floor) {
			items = append(items, item)
		}
		if err = c.check(&d); err != nil || len(c.rest) == 0 {
			break
		}
	}
	return items, err
}
