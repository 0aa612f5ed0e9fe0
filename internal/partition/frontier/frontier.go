package frontier

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrDamaged means that the crawl's committed state cannot be read back.
var ErrDamaged = errors.New("damaged frontier")

// Config is what a Frontier needs from its partition. The functions are called
// from any goroutine, and may still be running when Close returns.
type Config struct {
	Pool    *Pool
	Memory  *memory.Account
	CPU     Meter // may be nil
	Store   store.Store
	NewName func() string // returns a fresh object name; must not block
	Wake    func()        // background work changed something; must not block
	Garbled func()        // reads of one object have each brought other bytes; may be nil

	Scope *crawl.Scope        // for its kind, which never changes
	Retry crawl.Retry         // for the depths of seeds
	Lists []*wire.SeedListRef // until SetLists

	Part *Part // nil unless the crawl is divided. Its Scope must then be listed. See post.go

	MindDepth    bool // until the method of that name
	KeepsOutside bool // Widen is to bring back the links that were out of scope. Only New reads it, and only if the scope is listed
}

// An Item is a URL that was taken from the queue.
type Item struct {
	crawl.Entry
	host       uint64
	number     uint64 // how many URLs were admitted before it
	takenBytes int32  // what it counts for while it is taken, so that the caller may change its Entry
	Again      Reason // zero if it is to be fetched
	Awaits     bool   // it is to be read again, and its URL was known to be pending when it was taken
	Fate       Fate   // of its URL, likewise
	lane       laneID
	embed      bool // it is among PendingEmbeds; set like takenBytes
	seed       bool // it is among outside.seeds; likewise
}

func (i *Item) bytes() int64 {
	return int64(itemBytes + len(i.URL) + len(i.Details) + len(i.Via) + len(i.Path))
}

// Stats is the state of a Frontier, committed or not.
type Stats struct {
	Discovered       int64            // URLs ever admitted
	Pending          int64            // admitted and not Done
	Again, Shallower int64            // admitted and not Done, in the two queues of TakeAgain. They are not among the pending
	Stopped          bool             // items are put off, and SetLists has said to leave them
	Widened          bool             // the next commit will say so
	Reviewing        bool             // seeds await ReviewSeed
	Exhausted        bool             // nothing is pending, put off, unsieved, unread or to be reviewed, apart from what SetLists has left
	Dirty            bool             // a commit would hold something
	Throttled        crawl.Bottleneck // why to take no more for now; commits must go on
	Spilled          bool
	WindowFull       bool           // hosts wait for a place in the window, so those that cannot be fetched should be postponed
	Places           int            // in the window
	Postponed        [Classes]int64 // hosts
	HandFull         bool           // the URLs that are taken and not done use up their part of its memory
	Unchecked
	// Err ends the frontier's background work. It is ErrDamaged, ErrPanic or ErrLost,
	// and after the last the frontier should be opened again from its last commit.
	Err error
}

// Unchecked is what a frontier has been given, and has yet to check against its seen-set.
type Unchecked struct {
	Unsieved       int64 // links in the backlog, and those that are filed
	UnsievedEmbeds int64 // among the former. Some may turn out not to be new
	Filed          int64 // about; these may wait for hours
	Unread         bool  // seeds are left in the lists, and the backlog waits for them
}

// A Frontier is one crawl's queue and seen-set.
type Frontier struct {
	cfg    Config
	hasher *hasher
	activity

	// mu is shared with the background jobs, which never hold it over I/O.
	mu sync.Mutex
	counts
	young  young
	hosts  map[uint64]*host
	window window
	lists  lists
	ranks  ranks

	committing
	flushing
	charges
	closed bool
	err    error

	spill
}

// activity is what the background jobs are doing. Any goroutine may read it without the lock.
type activity struct {
	backgroundNanos atomic.Int64
	downloadedBytes atomic.Int64
	warming         atomic.Int64
	behind          atomic.Pointer[job] // the siever, while more than a batch waits for it
}

// counts are those of the URLs that are admitted and not done.
type counts struct {
	pending    int64
	embeds     int64 // among those
	taken      int64
	takenBytes int64
}

// flushing says what the next flush must take.
type flushing struct {
	// An epoch ends when a flush begins.
	epoch, flushedEpoch uint64
	editedHosts         int64 // since flushedEpoch
	noteBytes           int64 // at least those of their notes
}

// committing says what the next commit must hold.
type committing struct {
	delta   delta
	commits uint64
}

// spill is the part of a Frontier that a small one leaves empty.
type spill struct {
	spilled  bool
	trees    *trees
	objects  objectList // all that the last commit named, and those made since
	queued   int64      // URLs that the hosts tree holds as pending; negative until a flush has counted them
	backlog  backlog
	sweep    sweep
	rescue   rescue
	front    front
	filed    filed
	outside  outside
	outbox   outbox
	refusals refusals
	targets  []Target

	background
}

// background is the jobs of a spilled frontier.
type background struct {
	loader, siever, lapper *job
	merger, filer          *job // of urlTrees and of filedTrees
	stop                   context.CancelFunc
	hostsInUse             *semaphore.Weighted // keeps a flush from landing while a sweep reads the hosts tree
	startupEnds            time.Time           // see startupPeriod
	scratchBytes           int64               // held by the sieve
}

// young is what was admitted since the last flush. Once the frontier has
// spilled only the sieve's goroutine changes seen, so it may read it unlocked.
type young struct {
	first     uint64 // the number of urls[0]
	urls      []youngURL
	fates     []Fate // for each of urls. They are not stored
	seen      keySet
	outside   keptLinks
	itemBytes int64
}

type youngURL struct {
	key  key   // in the seen-set; zero for an item that is to be read again
	item *Item // nil when it is done
}

func (y *young) add(u youngURL) {
	y.urls, y.fates = append(y.urls, u), append(y.fates, Unknown)
	var place uint32
	if u.item != nil {
		y.itemBytes, place = y.itemBytes+u.item.bytes(), uint32(len(y.urls))
	}
	if u.key != (key{}) {
		y.seen.add(u.key, place)
	}
}

// itemOf returns a URL's item to fetch, if that is young and not done, and what is known of it if it is done.
func (y *young) itemOf(fingerprint key) (*Item, Fate) {
	if place := y.seen.first[fingerprint.least()].item; place > 0 {
		return y.urls[place-1].item, y.fates[place-1]
	}
	return nil, Unknown
}

func (y *young) finish(number uint64) {
	u := &y.urls[number-y.first]
	y.itemBytes -= u.item.bytes()
	u.item = nil
}

func (y *young) end() uint64 { return y.first + uint64(len(y.urls)) }
func (y *young) bytes() int64 {
	return int64(len(y.urls))*youngURLBytes + y.itemBytes + y.outside.bytes
}

// New returns an empty frontier.
func New(cfg Config) *Frontier {
	k := newKeying()
	if cfg.Part != nil {
		k.secret = cfg.Part.Secret
	}
	f := newFrontier(cfg, k)
	f.delta.needCheckpoint, f.outside.keeps = true, cfg.KeepsOutside && f.lists.scoped()
	f.afterChange()
	return f
}

func newFrontier(cfg Config, k keying) *Frontier {
	f := &Frontier{cfg: cfg, hasher: k.newHasher(), hosts: map[uint64]*host{}, flushing: flushing{epoch: 1}}
	f.trees, f.queued, f.lists.refs = &trees{}, -1, cfg.Lists
	f.ranks.mindDepth = cfg.MindDepth
	f.lists.keepsScope = cfg.Scope != nil && cfg.Scope.Listed()
	return f
}

// Seed admits seeds. It must be the first call on a
// new frontier, which then goes on with its lists.
func (f *Frontier) Seed(entries []crawl.Entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.spillForLists()
	for _, e := range entries {
		if !f.hasher.isOwn(f.cfg.Part, e.URL) {
			continue
		}
		e.Depth += f.cfg.Retry.DepthOf(e.Seed)
		f.addOwn(toFollow, e)
		f.afterChange()
	}
}

// Add admits the links of a page that are new, or are better ways to their URLs: at once while the
// frontier is small, and soon when it has spilled. It copies what it keeps.
// It returns how many of them are new, or may be.
func (f *Frontier) Add(from crawl.Entry, links crawl.Links) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.pending + int64(f.backlog.links) + f.outbox.links
	f.backlog.betterWays = 0
	f.add(toFollow, from, links)
	f.afterChange()
	return f.pending + int64(f.backlog.links) + f.outbox.links - before - f.backlog.betterWays
}

func (f *Frontier) add(kind linkKind, page crawl.Entry, links crawl.Links) {
	from := &f.backlog.from
	*from = page
	for l := range links.Each() {
		if f.spilled { // If it has spilled within this page, those admitted already are sieved out.
			f.addToBacklog(kind, from, links)
			return
		}
		f.admitNow(link{Link: l, kind: kind, from: from})
	}
}

// Changed reports the hosts whose number of takeable URLs has changed since the
// last call, other than by Take. A spilled frontier may hold more for a host
// than it reports, and may withdraw a host to give others their turn.
// A host that was postponed has its note with it, once.
func (f *Frontier) Changed(report func(host string, ready int, note string)) {
	for _, h := range f.takeChanged() {
		f.mu.Lock()
		name, ready, note := h.name, h.takeable(), f.takeNote(h)
		h.changed = false
		f.mu.Unlock()
		report(name, ready, note)
	}
}

func (f *Frontier) takeChanged() (changed []*host) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changed, f.window.changed = f.window.changed, nil
	if f.window.isLoaded() || f.isWindowFull() && !f.rescue.due {
		f.window.newEmbeds = 0
	}
	return changed
}

// Take returns up to n of the host's URLs, embeds and targets of redirects first and then the oldest, and how many
// more can be taken. It may return fewer than were ready (see embedded.go). Taking is volatile: what is not Done at a commit is queued again after Open.
func (f *Frontier) Take(host string, n int) (items []Item, ready int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.afterChange()
	return f.takeFrom(f.hosts[f.hasher.hostID([]byte(host))], n)
}

func (f *Frontier) takeFrom(h *host, n int) (items []Item, ready int) {
	if h == nil || !h.active {
		return nil, 0
	}
	items = make([]Item, 0, max(min(n, h.takeable()), 0))
	for len(items) < n && h.takeable() > 0 {
		if item := f.take(h, f.nextLane(h)); !f.redeem(item) {
			items = append(items, item)
		}
	}
	if h.untaken() == 0 {
		f.deactivate(h)
	} else {
		f.supply(h)
	}
	if f.spilled && h.untaken() <= h.taken {
		f.noteLowHost()
	}
	return items, h.takeable()
}

// Peek returns the ready URL that has waited longest at a host.
func (f *Frontier) Peek(host string) (oldest crawl.Entry, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil {
		if item := h.oldestReady(); item != nil {
			return item.Entry, true
		}
	}
	return crawl.Entry{}, false
}

// Done removes a taken item for good. Items may be done in any order, and doing
// one again has no effect.
func (f *Frontier) Done(item Item) { f.locked(func() { f.done(item) }) }

func (f *Frontier) done(item Item) {
	h := f.hosts[item.host]
	if h == nil || !h.release(&item) {
		return
	}
	if h.taken == 0 {
		f.window.inHand--
	}
	f.count(&item, -1)
	if item.embed {
		f.embeds = max(f.embeds-1, 0) // A split may have missed some.
	}
	if h.isReal() {
		f.taken--
	}
	f.takenBytes -= int64(item.takenBytes)
	if item.number >= f.young.first {
		f.finishYoung(item.number)
	} else {
		f.front.done++
	}
	f.markEdited(h)
	f.forget(h)
}

func (f *Frontier) finishYoung(number uint64) {
	f.young.finish(number)
	if number < f.delta.firstURL {
		f.delta.done = append(f.delta.done, number)
	}
}

// Stats returns the state of the frontier.
func (f *Frontier) Stats() Stats {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Stats{
		Unchecked: Unchecked{
			Unsieved:       f.unsieved(),
			UnsievedEmbeds: int64(f.backlog.embeds),
			Filed:          f.filed.links,
			Unread:         f.lists.unread() != nil,
		},
		Discovered: int64(f.young.end()) - f.ranks.uncounted,
		Pending:    f.pending,
		Again:      f.ranks.again,
		Shallower:  f.ranks.shallower,
		Stopped:    f.lists.skip && f.ranks.putOff > 0,
		Widened:    f.delta.widened,
		Exhausted:  f.pending == 0 && (f.ranks.putOff == 0 || f.lists.skip) && f.unsieved() == 0 && f.lists.unread() == nil && f.ranks.seeds.toReview == 0,
		Reviewing:  f.ranks.seeds.toReview > 0,
		Dirty:      f.dirty(),
		Throttled:  f.throttled(),
		Spilled:    f.spilled,
		WindowFull: f.isWindowFull(),
		Places:     f.budget.windowHosts(f.cfg.Part),
		Postponed:  f.window.postponed.hosts,
		HandFull:   f.spilled && f.takenBytes > f.budget.windowBytes(),
		Err:        f.err,
	}
}

func (f *Frontier) unsieved() int64 { return int64(f.backlog.links) + f.filed.links }

// BackgroundTime is how long the jobs have computed. Any goroutine may ask, at any time.
func (f *Frontier) BackgroundTime() time.Duration { return time.Duration(f.backgroundNanos.Load()) }

func (f *Frontier) throttled() crawl.Bottleneck {
	if !f.spilled {
		return ""
	}
	storeFails := false // That stops nothing while there are URLs to give, and room for their links.
	for _, j := range f.jobs() {
		if j.trouble == crawl.ByDisk {
			return crawl.ByDisk
		}
		storeFails = storeFails || j.trouble == crawl.ByStore
	}
	full := f.backlog.links > f.backlogLimit()+min(f.backlog.inherited, maxInherited*f.budget.backlogLinks())
	short := full || f.backlog.memoryBytes > f.budget.backlogBytes() || f.unflushedBytes() > 4*maxYoungBytes ||
		f.overdrawn && !f.cfg.Memory.MayFetch() // The account alone would not stop the borrowers.
	switch {
	case full && f.warming.Load() > 0, f.filed.full, storeFails && (short || f.window.readyBytes == 0):
		return crawl.ByStore
	case short:
		return crawl.ByMemory
	}
	return ""
}

// Close gives the frontier's memory back and ends its background
// work, without waiting for it. What was not committed is lost.
func (f *Frontier) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return
	}
	f.closed = true
	f.free()
	if f.spilled {
		f.stop()
	}
}

func (f *Frontier) unflushedBytes() int64 {
	return f.young.bytes() + f.editedHosts*editBytes + f.noteBytes
}

func (f *Frontier) needsFlush() bool { return f.unflushedBytes() > f.budget.youngBytes() }

// afterChange must follow every change. It updates the crawl's account, and
// wakes the jobs that now have work.
func (f *Frontier) afterChange() {
	if f.closed {
		return
	}
	if f.charge() {
		f.spillNow()
	}
	if f.sieveIsBehind() {
		f.behind.Store(f.siever)
	} else if f.behind.Load() != nil {
		f.behind.Store(nil)
	}
	if f.spilled && f.loadDue() {
		f.loader.wake()
	}
}

func (f *Frontier) jobs() [5]*job { return [...]*job{f.loader, f.siever, f.lapper, f.merger, f.filer} }

// spillNow makes sure that the frontier is a spilled one, and has the sieve look for work.
func (f *Frontier) spillNow() {
	if !f.spilled {
		f.delta.needCheckpoint = true
		f.start()
	}
	f.siever.wake()
}

// start makes the frontier a spilled one.
func (f *Frontier) start() {
	ctx, stop := context.WithCancel(context.Background())
	f.spilled, f.stop, f.hostsInUse = true, stop, semaphore.NewWeighted(1)
	f.loader, f.siever, f.merger, f.filer = f.newJob(ctx, false), f.newJob(ctx, true), f.newJob(ctx, true), f.newJob(ctx, true)
	f.lapper = f.newJob(ctx, true)
	f.backlog.recent = make([]key, 1) // The sieve sizes it.
	f.charge()                        // A spilled frontier has another budget.
	f.cfg.Pool.running.Go(func() {
		var jobs sync.WaitGroup
		jobs.Go(func() { f.loader.loop((&loader{Frontier: f, stride: 1}).step) })
		jobs.Go(func() { f.newSieve().run(f.siever) })
		jobs.Go(func() { f.lapper.loop(f.newLapper().step) })
		for _, among := range [][]kind{urlTrees, filedTrees} {
			jobs.Go(func() {
				f.mergerOf(among[0]).loop(func(j *job) (time.Duration, error) { return f.mergeStep(j, among) })
			})
		}
		jobs.Wait()
		f.cfg.Pool.cache.dropAll(f, false)
	})
}

// locked runs a job's change to the frontier. The lock is released if it panics.
func (f *Frontier) locked(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.afterChange()
}
