package frontier

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// maxRuns in one tree make flushes wait for merges.
const maxRuns = 128

type hostRecord struct {
	id uint64
	record
}

// flush moves the young URLs and the edited records into the trees, as one object.
// Only the sieve's goroutine calls it, so nothing is admitted meanwhile. URLs
// are still taken and done; their records stay edited for the next flush.
func (f *Frontier) flush(j *job) error {
	if err := f.awaitMerges(j); err != nil {
		return err
	}
	if err := f.prepareRescue(j); err != nil {
		return err
	}
	var bytes int64
	f.locked(func() { bytes = min(f.unflushedBytes(), maxFlushingBytes) })
	if err := j.wait(func(ctx context.Context) error { return j.pool.flushing.Acquire(ctx, bytes) }); err != nil {
		return err
	}
	defer j.pool.flushing.Release(bytes)
	var (
		urls    []youngURL
		records []hostRecord
		epoch   uint64
		pending int64
	)
	f.locked(func() {
		f.rescueEarly()
		urls, records = slices.Clone(f.young.urls), f.editedRecords()
		epoch, pending = f.epoch, f.items()
		f.epoch++
	})
	b := j.newBuilder(len(urls)*112 + len(records)*16 + len(f.young.outside.list)*64)
	keys := inOrder(j, len(urls), func(i int) key { return urls[i].key })
	tables := [kinds][]table{
		seenTree: b.bare(seenTree, keys), queueTree: b.queue(urls), hostsTree: b.hosts(records),
		outsideTree: b.outside(f.young.outside.list), scopeTree: b.bare(scopeTree, keys),
	}
	if err := b.upload(); err != nil {
		return err
	}
	err := j.acquire(f.hostsInUse)
	f.locked(func() {
		f.addObject(b.object)
		if err == nil {
			defer f.hostsInUse.Release(1)
			f.applyFlush(tables, epoch)
			f.queued = pending
		}
	})
	return err
}

func (f *Frontier) awaitMerges(j *job) error {
	for {
		f.mu.Lock()
		tooManyRuns := f.trees.longest() >= maxRuns
		f.mu.Unlock()
		if !tooManyRuns {
			return nil
		}
		if err := j.sleep(minBackoff); err != nil {
			return err
		}
	}
}

func (f *Frontier) editedRecords() []hostRecord {
	records := make([]hostRecord, 0, f.editedHosts)
	for id, h := range f.hosts {
		if h.edited > f.flushedEpoch {
			records = append(records, hostRecord{id, h.clone()})
		}
	}
	return records
}

// addObject makes an uploaded object the frontier's, to name or to drop at the next commit.
func (f *Frontier) addObject(o *object) {
	if o.size > 0 {
		f.objects = append(f.objects, o)
	}
	f.delta.needCheckpoint = true
}

func (f *Frontier) addRun(k kind, r run) {
	end := len(f.trees[k])
	f.trees, f.delta.needCheckpoint = f.trees.replace(k, end, end, r), true
	f.mergerOf(k).wake()
}

func (f *Frontier) applyFlush(tables [kinds][]table, epoch uint64) {
	for k := range kinds {
		if len(tables[k]) > 0 {
			f.addRun(k, run{tables: tables[k], below: f.young.end()})
		}
	}
	marks := f.ticketMarks()
	f.young = young{first: f.young.end()}
	for _, mark := range marks {
		f.number(mark, nil)
	}
	f.flushedEpoch, f.editedHosts, f.noteBytes = epoch, 0, 0
	depthBytes := f.depthBytes()
	for _, h := range f.hosts {
		for id := range laneCount {
			h.lanes[id].tail = nil
		}
		h.dropFlushedUsage(epoch)
		if h.edited > epoch {
			f.editedHosts++
			f.noteBytes += int64(len(h.note))
		}
		f.trim(h, depthBytes)
		f.forget(h)
	}
}

// inOrder returns the keys of n things, sorted, each with its position.
func inOrder(j *job, n int, keyOf func(i int) key) []probe {
	sorted := make([]probe, n)
	for i := range sorted {
		sorted[i] = probe{key: keyOf(i), position: int32(i)}
	}
	sortPaced(j, sorted)
	return sorted
}

// bare writes those of the sorted keys that belong in a tree.
func (b *builder) bare(k kind, sorted []probe) []table {
	b.begin(k)
	for _, p := range sorted {
		if b.j.f.hasher.treeOf(p.key) == k && p.key != (key{}) && p.key != b.table.last { // Format 10 could give a young URL two numbers, and Open gives both its key.
			b.add(p.key, nil)
		}
	}
	return b.end()
}

func (b *builder) queue(urls []youngURL) []table {
	var items []*Item
	for _, u := range urls {
		if u.item != nil {
			items = append(items, u.item)
		}
	}
	b.begin(queueTree)
	for _, p := range inOrder(b.j, len(items), func(i int) key { return queueKey(items[i].host, items[i].lane, items[i].number) }) {
		b.value = appendEntry(b.value[:0], &items[p.position].Entry, &crawl.Entry{}, items[p.position].Again)
		b.add(p.key, b.value)
	}
	return b.end()
}

func (b *builder) hosts(records []hostRecord) []table {
	b.begin(hostsTree)
	for _, p := range inOrder(b.j, len(records), func(i int) key { return key{hi: records[i].id} }) {
		b.addRecord(records[p.position])
	}
	return b.end()
}
