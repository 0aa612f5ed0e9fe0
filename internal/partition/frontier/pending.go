package frontier

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
)

// A pendingReader lists what a committed frontier has yet to give out.
type pendingReader struct {
	*Frontier
	entries     []crawl.Entry
	urls, bytes int // for which there is still room
}

// ReadPending returns the URLs that are pending or put off in a committed frontier, followed by the links that it has not sieved.
// Some of the latter may be known already, or out of scope. It stops at about so many URLs or bytes, and then returns about
// how many are unread. Like TakeSample it needs no holder and writes nothing. It needs no disk either.
func ReadPending(ctx context.Context, objects store.Store, checkpoint []byte, changes [][]byte, urls, bytes int) (_ []crawl.Entry, unread int64, _ error) {
	pool, err := poolWithCache(nil, 0, func() {})
	if err != nil {
		return nil, 0, err
	}
	defer pool.Close()
	f, _, err := decode(ctx, Config{Pool: pool, Store: objects}, checkpoint, changes)
	if err != nil {
		return nil, 0, err
	}
	r := &pendingReader{Frontier: f, urls: urls, bytes: bytes}
	_, err = f.newJob(ctx, false).do(func(j *job) (time.Duration, error) {
		for _, run := range f.trees[queueTree] {
			if err := r.readTables(j, run.tables, run.floor); err != nil {
				return 0, err
			}
		}
		for _, u := range f.young.urls {
			if u.item != nil && (u.item.Again == 0 || u.item.Again == putOff) {
				r.add(u.item.Entry)
			}
		}
		return 0, r.readUnsieved(j)
	})
	if unread = f.filed.links; r.isFull() {
		unread += max(0, f.pending+f.ranks.putOff+int64(f.backlog.links)-int64(len(r.entries)))
	}
	return r.entries, unread, err
}

func (r *pendingReader) isFull() bool { return len(r.entries) >= r.urls || r.bytes <= 0 }

func (r *pendingReader) add(e crawl.Entry) {
	if !r.isFull() {
		r.entries, r.bytes = append(r.entries, e), r.bytes-len(e.URL)-len(e.Via)-len(e.Details)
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
				r.add(item.Entry)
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
			if l.kind == toFollow || l.kind == foundAgain || l.kind == requeued+linkKind(putOff) {
				r.add(l.entry())
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
