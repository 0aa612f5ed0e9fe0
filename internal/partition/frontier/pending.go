package frontier

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
)

// Pending is all that a committed frontier has yet to give out.
type Pending struct {
	// URLs are pending or put off, and are followed by the links that have not been sieved. Some of those may be known already, or out of scope.
	URLs []crawl.Entry
	// Unread is about how many more of those there are.
	Unread int64
	// BetterWays lead to URLs that had been admitted by worse ones, and whose pages have not been read for them.
	BetterWays []crawl.Entry
	// LacksReadings says that saved pages may lead to more than all these: the scope has widened, or there are too many better ways.
	LacksReadings bool
}

// A pendingReader fills a Pending.
type pendingReader struct {
	*Frontier
	found        Pending
	urls, better room
}

// A room is what a list of entries can still take.
type room struct{ entries, bytes int }

func (r *room) isFull() bool { return r.entries <= 0 || r.bytes <= 0 }

func (r *room) add(list *[]crawl.Entry, e crawl.Entry) bool {
	if r.isFull() {
		return false
	}
	*list = append(*list, e)
	r.entries, r.bytes = r.entries-1, r.bytes-len(e.URL)-len(e.Via)-len(e.Details)
	return true
}

// ReadPending stops at about so many URLs or bytes, and takes half as many better ways.
// Like TakeSample it needs no holder and writes nothing. It needs no disk either.
func ReadPending(ctx context.Context, objects store.Store, checkpoint []byte, changes [][]byte, urls, bytes int) (Pending, error) {
	pool, err := poolWithCache(nil, 0, func() {})
	if err != nil {
		return Pending{}, err
	}
	defer pool.Close()
	f, _, err := decode(ctx, Config{Pool: pool, Store: objects}, checkpoint, changes)
	if err != nil {
		return Pending{}, err
	}
	r := &pendingReader{Frontier: f, urls: room{urls, bytes}, better: room{urls / 2, bytes / 2}}
	_, err = f.newJob(ctx, false).do(func(j *job) (time.Duration, error) {
		for _, run := range f.trees[queueTree] {
			if err := r.readTables(j, run.tables, run.floor); err != nil {
				return 0, err
			}
		}
		for _, u := range f.young.urls {
			if u.item != nil {
				r.add(u.item.Entry, u.item.Again)
			}
		}
		return 0, r.readUnsieved(j)
	})
	if r.found.Unread = f.filed.links; r.isFull() {
		r.found.Unread += max(0, f.pending+f.ranks.putOff+int64(f.backlog.links)-int64(len(r.found.URLs)))
	}
	return r.found, err
}

func (r *pendingReader) isFull() bool { return r.urls.isFull() }

// add takes an item of any kind. One that it does not list counts as a lacking reading, so that no new reason can be lost unnoticed.
func (r *pendingReader) add(e crawl.Entry, why Reason) {
	switch {
	case why.isToFetch():
		r.urls.add(&r.found.URLs, e)
	case why == setAside: // A user has excluded it.
	case why&WiderScope != 0 || !r.better.add(&r.found.BetterWays, e):
		r.found.LacksReadings = true
	}
}

func (r *pendingReader) readTables(j *job, tables []table, floor key) (err error) {
	var c cursor
	var items []Item
	for _, t := range tables {
		if r.isFull() {
			break
		} else if t.isShelf() {
			if shelved, err := j.unshelve(t); err != nil {
				return err
			} else if err := r.readTables(j, shelved, floor); err != nil {
				return err
			}
			continue
		}
		c.reset(j, queueTree, run{tables: []table{t}, floor: floor})
		hosts := r.newHostRecords(j)
		for block := 0; int64(block) < t.blocks() && !r.isFull(); block++ {
			if items, err = appendBlockItems(items[:0], &c, block); err != nil {
				return err
			} else if items, err = hosts.stillPending(items); err != nil {
				return err
			}
			for _, item := range items {
				r.add(item.Entry, item.Again)
			}
		}
	}
	return nil
}

// hostRecords reads the records of hosts in the order of their ids.
type hostRecords struct {
	f      *Frontier
	stored cursors
	host   uint64 // the last that was read
	record record
}

func (f *Frontier) newHostRecords(j *job) *hostRecords {
	return &hostRecords{f: f, stored: j.newCursors(hostsTree, f.trees[hostsTree])}
}

// stillPending drops the flushed items that are done. None may be of a host before those of the last call.
func (hs *hostRecords) stillPending(items []Item) (pending []Item, err error) {
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(a.host, b.host) })
	for _, item := range items {
		if item.host != hs.host {
			if hs.record, err = hs.stored.record(item.host); err != nil {
				return nil, err
			}
			if hs.host = item.host; hs.f.hosts[item.host] != nil {
				hs.record = hs.record.then(hs.f.hosts[item.host].record)
			}
		}
		if hs.record.pending(queueKey(item.host, item.lane, item.number)) {
			pending = append(pending, item)
		}
	}
	return pending, nil
}

func (r *pendingReader) readUnsieved(j *job) error {
	for _, b := range r.backlog.blocks {
		if r.isFull() {
			break
		}
		err := r.visit(j, b, func(l link) {
			switch {
			case l.kind == toFollow, l.kind == foundAgain:
				r.add(l.entry(), 0)
			case l.kind == toReadAgain:
				r.add(l.entry(), WiderScope)
			case l.kind.isRequeued():
				r.add(l.entry(), Reason(l.kind-requeued))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
