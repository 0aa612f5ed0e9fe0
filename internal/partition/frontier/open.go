package frontier

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// Open returns the frontier that a checkpoint and the changes after it describe.
// Empty changes are skipped. Unless it has been split, it reads nothing from the store: a small frontier's
// URLs can be taken at once, and so can the front of a spilled one, which calls Wake when it has more.
func Open(ctx context.Context, cfg Config, checkpoint []byte, changes [][]byte) (*Frontier, error) {
	f, spilled, err := decode(ctx, cfg, checkpoint, changes)
	if err != nil {
		return nil, err
	}
	front, ok := f.readFront()
	if !ok {
		return nil, fmt.Errorf("%w: the front of its queue is malformed", ErrDamaged)
	}
	f.resetDelta()
	var again []*Item
	if cfg.Part != nil && cfg.Part.Half != NotSplit {
		if again, err = f.narrow(ctx); err != nil {
			f.cfg.Pool.cache.dropAll(f, false)
			return nil, err
		}
		front = slices.DeleteFunc(front, func(h hostFront) bool { return f.hosts[h.id] == nil })
		f.delta.needCheckpoint = true
	}
	f.locked(func() {
		defer func() {
			for _, item := range again {
				f.queueAgain(item.Entry, item.Again)
			}
		}()
		if spilled {
			f.startupEnds, f.backlog.inherited = time.Now().Add(startupPeriod), f.backlog.links
			f.window.newEmbeds, f.rescue.due = f.embeds, true
			f.start()
			f.openFront(front)
			return
		}
		for _, h := range f.hosts {
			if h.waits() {
				f.activate(h)
			}
		}
		f.spillForLists()
	})
	return f, nil
}

// decode returns a frontier that is neither charged to the pool nor running, and
// whether it had spilled.
func decode(ctx context.Context, cfg Config, checkpoint []byte, changes [][]byte) (*Frontier, bool, error) {
	d, err := unwrap(cfg.Pool, formatCheckpoint, checkpoint)
	if err != nil {
		return nil, false, fmt.Errorf("%w: checkpoint: %w", ErrDamaged, err)
	}
	secret, flags := secret(d.fixed(len(secret{}))), d.upTo(allFlags)
	f, spilled := newFrontier(cfg, keying{secret, flags&alignedFlag == 0, flags&bucketedFlag != 0}), flags&spilledFlag != 0
	f.commits, f.young.first = uint64(d.count()), uint64(d.count())
	f.readTrees(d, flags&lapsFlag != 0, flags&outsideFlag != 0)
	f.replay(d)
	if d.bad {
		return nil, false, fmt.Errorf("%w: malformed checkpoint", ErrDamaged)
	}
	for i, data := range changes {
		if err := ctx.Err(); err != nil {
			return nil, false, err
		}
		if len(data) == 0 {
			continue
		}
		if d, err = unwrap(cfg.Pool, formatChanges, data); err != nil {
			return nil, false, fmt.Errorf("%w: changes %d: %w", ErrDamaged, i, err)
		}
		f.replay(d)
		if d.bad {
			return nil, false, fmt.Errorf("%w: changes %d are malformed or out of order", ErrDamaged, i)
		}
	}
	if !f.rebuildQueues(spilled) {
		return nil, false, fmt.Errorf("%w: its counts disagree", ErrDamaged)
	}
	return f, spilled, nil
}

// unwrap undoes PendingCommit.compress.
func unwrap(p *Pool, format byte, data []byte) (*decoder, error) {
	data, ok := pack.CutChecksum(data)
	if !ok || len(data) == 0 {
		return nil, errors.New("wrong checksum")
	}
	if data[0] != format {
		return nil, fmt.Errorf("format %q, want %q", data[0], format)
	}
	body, err := p.decoder.DecodeAll(data[1:], nil)
	return &decoder{rest: body}, err
}

// An objectList undoes objectNumbers.
type objectList []*object

func (l *objectList) readExtent(d *decoder) (*object, extent) {
	n := int(d.upTo(int64(len(*l))))
	if n == len(*l) {
		*l = append(*l, &object{name: string(d.bytes()), size: d.upTo(maxObjectBytes), named: true, committed: true})
	}
	o := (*l)[n]
	e := extent{offset: d.upTo(o.size), length: d.upTo(maxBlockBytes), crc: d.uint32()}
	d.require(e.length > 0 && e.offset+e.length <= o.size)
	return o, e
}

func (l *objectList) readTables(d *decoder, withShelves bool) []table {
	n := d.length()
	tables := make([]table, 0, min(n, shelfTables))
	for ; n > 0 && !d.bad; n-- {
		var t table
		if t.object, t.index = l.readExtent(d); withShelves {
			d.shelf(t.object)
		}
		t.first, t.last, t.bytes, t.records = d.key(), d.key(), d.upTo(t.object.size+t.object.shelvedBytes), d.count()
		d.require(t.isShelf() || t.index.length%indexEntryBytes == 0)
		tables = append(tables, t)
	}
	return tables
}

func (f *Frontier) readTrees(d *decoder, withLaps, withOutside bool) {
	for k := range kinds {
		if k.isFiled() && !withLaps {
			return
		} else if k >= outsideTree && !withOutside {
			break
		}
		merging := 0 // runs still to come that are inputs of a merge
		for left := d.length(); left > 0 && !d.bad; left-- {
			r := run{floor: d.key(), below: d.uint(), inputs: int(d.upTo(int64(left - 1)))}
			d.require(merging == 0 || r.inputs == 0)
			merging = max(merging-1, r.inputs)
			r.tables = f.objects.readTables(d, withLaps)
			f.trees[k] = append(f.trees[k], r)
		}
	}
	f.filed.passed = lapPosition{d.uint(), d.key()}
	f.filed.read = f.filed.passed
	f.countFiled()
}

// replay applies what PendingCommit.encode wrote.
func (f *Frontier) replay(d *decoder) {
	f.commits++
	d.require(d.uint() == f.commits)
	f.pending, f.sweep.position = d.count(), d.uint()

	previous := &crawl.Entry{}
	for n := d.length(); n > 0 && !d.bad; n-- {
		var u youngURL
		if pending := d.bool(); pending {
			entry, tag := d.entry(previous)
			if tag == 0 {
				u.item = &Item{Entry: entry, host: f.hasher.hostOf([]byte(entry.URL))}
				u.key = f.hasher.fingerprint([]byte(entry.Key())).ranked(entry.Rank())
			} else {
				u.item = againItem(entry, Reason(tag))
			}
			u.item.number, u.item.lane = f.young.end(), laneOf(u.item)
			previous = &u.item.Entry
		} else {
			u.key = d.key()
		}
		f.young.add(u)
	}
	for n := d.length(); n > 0 && !d.bad; n-- {
		number := d.uint()
		d.require(f.young.first <= number && number < f.young.end() && f.young.urls[number-f.young.first].item != nil)
		if !d.bad {
			f.young.finish(number)
		}
	}
	for n := d.length(); n > 0 && !d.bad; n-- {
		h := f.host(binary.LittleEndian.Uint64(d.fixed(8)))
		h.record = d.record()
		d.require(h.whole || h.count == 0)
		f.markEdited(h)
	}
	f.replayBacklog(d)
	if len(d.rest) > 0 { // Commits of earlier formats end before this part, or before the next.
		f.lists.next, f.ranks.uncounted = d.count(), d.upTo(int64(f.young.end()))
	}
	if len(d.rest) > 0 {
		f.ranks.again, f.ranks.shallower = d.count(), d.count()
		f.ranks.leftOut = leftOut{count: d.count()}
		for range d.upTo(maxExamples) {
			f.ranks.leftOut.examples = append(f.ranks.leftOut.examples, string(d.bytes()))
		}
	}
	if len(d.rest) > 0 {
		f.replayFront(d)
	}
	if len(d.rest) > 0 {
		f.window.postponed = d.tally()
	}
	if len(d.rest) > 0 {
		f.ranks.putOff = d.count()
	}
	if len(d.rest) > 0 {
		f.embeds = d.upTo(f.pending)
	}
	if len(d.rest) > 0 {
		f.ranks.embedded = d.upTo(f.ranks.again)
	}
	if len(d.rest) > 0 {
		f.ranks.seeds = d.excludedSeeds()
	}
	if len(d.rest) > 0 {
		f.outside = d.outside(&f.young.outside)
	}
	d.require(len(d.rest) == 0)
}

func (f *Frontier) replayBacklog(d *decoder) {
	for range d.upTo(int64(len(f.backlog.blocks))) {
		f.dropBlock()
	}
	for n := d.length(); n > 0 && !d.bad; n-- {
		b := &block{links: int(d.upTo(2 * blockLinks)), plain: append([]byte(nil), d.bytes()...)}
		d.require(b.links > 0)
		if b.plain == nil {
			b.object, b.extent = f.objects.readExtent(d)
		}
		b.guessEmbeds()
		f.backlog.embeds += b.embeds
		f.backlog.blocks = append(f.backlog.blocks, b)
		f.backlog.links += b.links
		f.backlog.memoryBytes += int64(len(b.plain))
	}
}

// rebuildQueues gives the young URLs to their hosts, all outside the window,
// and reports whether the state adds up.
func (f *Frontier) rebuildQueues(spilled bool) bool {
	var embeds int64
	for _, u := range f.young.urls {
		if u.item == nil {
			continue
		}
		h := f.host(u.item.host)
		if !h.whole {
			h.add(u.item.lane, u.item.number, 1)
		}
		if u.item.countsAsEmbed() {
			embeds++
		}
		h.appendYoung(u.item)
		f.markEdited(h)
	}
	f.embeds = max(f.embeds, embeds) // Commits before format 11 do not count them.
	f.window.waiting = f.items() - f.window.postponed.urls
	var counted int64
	for _, h := range f.hosts {
		h.upgradeLanes()
		for id := range laneCount {
			if h.stored(id) < 0 || !spilled && h.stored(id) > 0 {
				return false
			}
		}
		counted += h.count
		f.noteBytes += int64(len(h.note))
	}
	if !spilled {
		return counted == f.window.waiting && len(f.objects) == 0 && f.backlog.links == 0
	}
	return f.window.waiting >= 0 && counted <= f.items() && f.items() <= int64(f.young.end())
}
