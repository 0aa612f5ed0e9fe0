package frontier

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// The first byte of a commit.
const (
	formatCheckpoint = 'C'
	formatChanges    = 'c'
)

// The flags of a checkpoint.
const (
	spilledFlag  = 1 << iota
	lapsFlag     // it has the filed links, and may have shelves. None before format 8 has
	alignedFlag  // see keying.scattered
	outsideFlag  // it has the outside tree and the scope tree. None before format 13 has
	bucketedFlag // see keying.bucketed
	allFlags     = 1<<iota - 1
)

// frameBytes of a commit are compressed at a time.
const frameBytes = 64 << 10

// delta is what has changed since the last commit.
type delta struct {
	needCheckpoint bool     // changes cannot describe it: the trees or the objects differ
	firstURL       uint64   // the first number that the last commit did not hold
	done           []uint64 // young URLs that it held as pending
	hosts          []*host  // edited
	keptBlocks     int      // at the backlog's front, which it held
	keptLinks      int      // of young.outside, which it held
	droppedBlocks  int      // which it held, and are now sieved
	readSeeds      bool     // from the lists
	reviewBegun    bool     // see BeginSeedReview
	leftOutside    bool
	widened        bool
	refused        Refused
	deadEnds       []string // seeds that have no other links
}

func (f *Frontier) dirty() bool {
	d := &f.delta
	return d.needCheckpoint && (f.spilled || f.young.end() > 0) ||
		f.young.end() > d.firstURL || len(d.done)+len(d.hosts)+d.droppedBlocks > 0 ||
		len(f.backlog.blocks) > d.keptBlocks || f.backlog.open.links > 0 || d.readSeeds || d.reviewBegun || d.refused.Count > 0 || len(d.deadEnds) > 0 ||
		f.outbox.bytes > 0
}

// A PendingCommit holds exactly the Seed, Add and Done calls that were made before it.
type PendingCommit struct {
	Checkpoint  bool           // it replaces all earlier commits; may be true even if none was asked for
	Discovered  int64          // URLs ever admitted
	Uncounted   bool           // links have yet to be sieved, and wait for no seeds
	SeedsRead   int64          // the number of the next seed to read from the lists
	Refused     Refused        // since the last commit
	DeadEnds    []string       // the seeds that have no other links
	LeftOutside bool           // there have been such links, if only among those of AddAgain or those taken as embeds
	Widened     bool           // since then, a seed has added to the scope that the frontier keeps
	Parcels     []*wire.Parcel // for other parts. The caller must commit them with it
	Stored

	f   *Frontier
	err error
	snapshot

	upload   *object  // for the blocks that lie in memory, if they are too large for the commit itself
	sources  []*block // the frontier's own blocks, to be told of the upload
	obsolete []*object
	data     []byte
}

// Stored is what a commit keeps in the store.
type Stored struct {
	Objects     []string      // all that are needed if it is a checkpoint, else the new ones
	Fresh       []string      // those of Objects that are named for the first time
	Shelves     []*wire.Shelf // those of Objects that name further ones
	StoredBytes int64         // in all the objects that it had when it began
}

// A snapshot is the state that a commit encodes.
type snapshot struct {
	number        uint64
	pending       int64
	embeds        int64
	ranks         ranks
	postponed     tally
	spilled       bool
	sweepPosition uint64
	trees         *trees
	passed        lapPosition
	urls          []youngURL
	done          []uint64
	records       []hostRecord
	droppedBlocks int
	blocks        []block
	front         []hostFront
	outside       outside
	kept          []keptLink
}

// BeginCommit captures the state; the work of encoding it is left to Finish. The next
// commit may begin only after this one has been accepted. If it is rejected, close
// the frontier and open the last commit again.
func (f *Frontier) BeginCommit(checkpoint bool) *PendingCommit {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.backlog.endBlock()
	f.commits++
	c := &PendingCommit{
		Discovered: int64(f.young.end()) - f.ranks.uncounted, SeedsRead: f.lists.next, Refused: f.delta.refused,
		DeadEnds: f.delta.deadEnds, LeftOutside: f.delta.leftOutside, Widened: f.delta.widened, Uncounted: f.unsieved() > 0 && f.lists.unread() == nil,
		f: f, snapshot: snapshot{number: f.commits, ranks: f.ranks, postponed: f.window.postponed, pending: f.pending, embeds: f.embeds, spilled: f.spilled, sweepPosition: f.sweep.position},
	}
	if !errors.Is(f.err, ErrDamaged) {
		c.err = f.err // What is in memory cannot be trusted.
	}
	for _, o := range f.objects {
		o.committed = o.named
	}
	if f.backlog.memoryBytes > f.budget.inlineBytes() {
		c.upload = &object{name: f.cfg.NewName(), named: true}
	}
	c.Checkpoint = checkpoint || f.delta.needCheckpoint || c.upload != nil
	c.Parcels = f.outbox.take()
	c.front, c.outside, c.kept = f.takeFront(c.Checkpoint), f.outside, f.young.outside.list
	if c.Checkpoint {
		c.trees, c.urls, c.sources = f.trees, slices.Clone(f.young.urls), slices.Clone(f.backlog.blocks)
		c.records, c.passed = recordsToCommit(maps.Values(f.hosts), f.flushedEpoch), f.filed.passed
		if f.spilled {
			c.nameObjects()
		}
	} else {
		c.urls, c.sources = slices.Clone(f.young.urls[f.delta.firstURL-f.young.first:]), slices.Clone(f.backlog.blocks[f.delta.keptBlocks:])
		c.done, c.droppedBlocks, c.kept = f.delta.done, f.delta.droppedBlocks, c.kept[f.delta.keptLinks:]
		c.records = recordsToCommit(slices.Values(f.delta.hosts), 0)
	}
	for _, b := range c.sources {
		c.blocks = append(c.blocks, *b)
	}
	for _, o := range f.objects {
		if !o.shelved {
			c.StoredBytes += o.size + o.shelvedBytes
		}
	}
	f.resetDelta()
	return c
}

// recordsToCommit copies the records that were edited after an epoch. It leaves out a record that only
// counts URLs, which follows from the young ones. Most hosts of a long list of seeds have such a record.
func recordsToCommit(hosts iter.Seq[*host], epoch uint64) []hostRecord {
	var kept []*host
	for h := range hosts {
		if h.edited > epoch && (h.whole || h.used != Usage{}) {
			kept = append(kept, h)
		}
	}
	records := make([]hostRecord, len(kept))
	for i, h := range kept {
		records[i] = hostRecord{h.id, h.clone()}
	}
	return records
}

func (f *Frontier) resetDelta() {
	for _, h := range f.delta.hosts {
		h.uncommitted = false
	}
	f.delta = delta{firstURL: f.young.end(), keptBlocks: len(f.backlog.blocks), keptLinks: len(f.young.outside.list)}
}

// nameObjects lists what the frontier and its jobs may still read, and lets go of the rest.
func (c *PendingCommit) nameObjects() {
	f, needed := c.f, map[*object]bool{}
	f.trees.objects(needed)
	for _, j := range f.jobs() {
		if j.reading != nil && j.reading != f.trees {
			j.reading.objects(needed)
		}
	}
	for _, b := range f.backlog.blocks {
		needed[b.object] = true
	}
	for _, t := range f.filed.late {
		needed[t.object] = true
	}
	var kept []*object
	for _, o := range f.objects {
		if !needed[o] {
			if !o.shelved {
				c.obsolete = append(c.obsolete, o)
			}
			continue
		}
		if o.shelf != nil {
			c.Shelves = append(c.Shelves, o.shelf)
		}
		kept, c.Objects = append(kept, o), append(c.Objects, o.name)
		if !o.named {
			o.named, c.Fresh = true, append(c.Fresh, o.name)
		}
	}
	f.objects = kept
	if c.upload != nil {
		c.Objects, c.Fresh = append(c.Objects, c.upload.name), append(c.Fresh, c.upload.name)
	}
}

// Finish uploads what the commit needs and returns the bytes to commit. It may run
// beside the frontier's methods, and may be repeated after an error.
func (c *PendingCommit) Finish(ctx context.Context) ([]byte, error) {
	if c.err != nil || c.data != nil {
		return c.data, c.err
	}
	for _, o := range c.obsolete {
		c.f.cfg.Pool.cache.drop(c.f, o)
	}
	// A small crawl's commit must not queue behind the background work of large ones.
	if c.upload == nil && len(c.urls)+len(c.records)+len(c.kept) < blockLinks {
		c.data = c.compress(c.encode(func() {}), func() {})
		return c.data, nil
	}
	_, err := c.f.newJob(ctx, false).do(func(j *job) (time.Duration, error) {
		if c.upload != nil {
			if err := c.uploadBlocks(j); err != nil {
				return 0, err
			}
		}
		if err := j.acquire(j.pool.encoding); err != nil {
			return 0, err
		}
		defer j.pool.encoding.Release(1)
		c.data = c.compress(c.encode(j.pace), j.pace)
		return 0, nil
	})
	if errors.Is(err, ErrPanic) {
		c.f.locked(func() { c.f.fail(err) })
	}
	return c.data, err
}

// uploadBlocks moves the backlog from memory to the store.
func (c *PendingCommit) uploadBlocks(j *job) error {
	plainBytes := 0
	for _, b := range c.blocks {
		plainBytes += len(b.plain)
	}
	data := make([]byte, 0, plainBytes*3/4)
	for i := range c.blocks {
		if b, offset := &c.blocks[i], len(data); b.plain != nil {
			data = appendBlock(data, b.plain)
			b.object, b.extent = c.upload, extentOf(data, offset)
			j.pace()
		}
	}
	c.upload.size = int64(len(data))
	if err := j.upload(c.upload, data); err != nil {
		return err
	}
	f, stopped := c.f, false
	f.locked(func() {
		f.objects, stopped = append(f.objects, c.upload), f.closed || f.err != nil
		unsieved := false
		for i, source := range c.sources {
			c.blocks[i].plain = nil
			if source.plain != nil {
				f.backlog.memoryBytes -= int64(len(source.plain))
				source.plain, source.object, source.extent = nil, c.upload, c.blocks[i].extent
				unsieved = true
			}
		}
		f.delta.needCheckpoint = f.delta.needCheckpoint || !unsieved
	})
	if stopped {
		j.pool.cache.drop(f, c.upload)
	}
	c.upload = nil
	f.cfg.Wake()
	return nil
}

// compress returns the format, the compressed body and a checksum of both.
func (c *PendingCommit) compress(body []byte, pace func()) []byte {
	data := []byte{formatChanges}
	if c.Checkpoint {
		data[0] = formatCheckpoint
	}
	for frame := range slices.Chunk(body, frameBytes) {
		data = c.f.cfg.Pool.encoder.EncodeAll(frame, data)
		pace()
	}
	return pack.AppendChecksum(data)
}

// encode writes the body that replay reads. A checkpoint is the trees, followed
// by the changes that lead from them to the present.
func (c *PendingCommit) encode(pace func()) []byte {
	b := make([]byte, 0, 64+96*len(c.urls)+24*len(c.records))
	objects := objectNumbers{}
	if c.Checkpoint {
		b = appendInt(append(b, c.f.hasher.secret[:]...), c.flags())
		b = appendInt(appendInt(b, c.number-1), c.Discovered+c.ranks.uncounted-int64(len(c.urls)))
		b = appendKey(appendInt(objects.appendTrees(b, c.trees), c.passed.lap), c.passed.key)
	}
	b = appendInt(appendInt(appendInt(b, c.number), c.pending), c.sweepPosition)

	b = appendInt(b, len(c.urls))
	previous := &crawl.Entry{}
	for i, u := range c.urls {
		b = appendBool(b, u.item != nil)
		if u.item != nil {
			b, previous = appendEntry(b, &u.item.Entry, previous, u.item.Again), &u.item.Entry
		} else {
			b = appendKey(b, u.key)
		}
		if i%blockLinks == 0 {
			pace()
		}
	}
	b = appendInt(b, len(c.done))
	for _, number := range c.done {
		b = appendInt(b, number)
	}
	b = appendInt(b, len(c.records))
	for _, r := range c.records {
		b = appendRecord(binary.LittleEndian.AppendUint64(b, r.id), r.record)
	}
	b = appendInt(appendInt(b, c.droppedBlocks), len(c.blocks))
	for _, block := range c.blocks {
		b = appendBytes(appendInt(b, block.links), block.plain)
		if block.plain == nil {
			b = objects.appendExtent(b, block.object, block.extent)
		}
	}
	b = appendTally(appendFront(appendRanks(appendInt(b, c.SeedsRead), c.ranks), c.front), c.postponed)
	b = appendInt(appendInt(appendInt(b, c.ranks.putOff), c.embeds), c.ranks.embedded)
	return c.outside.append(c.ranks.seeds.append(b), c.kept)
}

func (c *PendingCommit) flags() int {
	flags := lapsFlag | outsideFlag
	if c.spilled {
		flags |= spilledFlag
	}
	if !c.f.hasher.scattered {
		flags |= alignedFlag
	}
	if c.f.hasher.bucketed {
		flags |= bucketedFlag
	}
	return flags
}

func appendRanks(b []byte, r ranks) []byte {
	b = appendInt(appendInt(appendInt(b, r.uncounted), r.again), r.shallower)
	b = appendInt(appendInt(b, r.leftOut.count), len(r.leftOut.examples))
	for _, url := range r.leftOut.examples {
		b = appendBytes(b, url)
	}
	return b
}

// objectNumbers spell out each object once, where a commit first mentions it.
type objectNumbers map[*object]int

func (numbers objectNumbers) appendExtent(b []byte, o *object, e extent) []byte {
	if n, ok := numbers[o]; ok {
		b = appendInt(b, n)
	} else {
		b = appendInt(appendBytes(appendInt(b, len(numbers)), o.name), o.size)
		numbers[o] = len(numbers)
	}
	return appendInt(appendInt(appendInt(b, e.offset), e.length), e.crc)
}

func (numbers objectNumbers) appendTrees(b []byte, ts *trees) []byte {
	for _, t := range ts {
		b = appendInt(b, len(t))
		for _, r := range t {
			b = numbers.appendTables(appendInt(appendInt(appendKey(b, r.floor), r.below), r.inputs), r.tables)
		}
	}
	return b
}

func (numbers objectNumbers) appendTables(b []byte, tables []table) []byte {
	b = appendInt(b, len(tables))
	for _, t := range tables {
		b = appendShelf(numbers.appendExtent(b, t.object, t.index), t.object)
		b = appendInt(appendInt(appendKey(appendKey(b, t.first), t.last), t.bytes), t.records)
	}
	return b
}
