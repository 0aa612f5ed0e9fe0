package export

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/scratch"
)

const (
	maxItems  = 256 // that nobody uses; each holds a few files and up to about 2 MiB
	maxBuilds = 64  // of one tenant, running or waiting

	abandonAfter = time.Minute      // a build that nobody asks for any more
	productLife  = 30 * time.Minute // unused. A running crawl leaves many versions behind
	catalogLife  = 24 * time.Hour   // unused. A giant's takes hours to make again

	// Beyond a modest cache, this much of the disk is left to the ledger whatever the budget.
	modestBytes    = 64 << 20
	leaveFreeBytes = 4 << 30
)

type key struct {
	crawl, kind string
	version     int64 // zero for what is brought up to date in place
}

// An item is something in the cache. Its value and err may be read once done is closed.
type item struct {
	key    key
	tenant string
	files  fileSet
	done   chan struct{}
	value  any
	err    error

	users   int                // apart from its builder
	used    time.Time          // when the last one left
	abandon context.CancelFunc // nil unless it is being built
}

// A cache keeps items while they are used, and then for as long as there is room.
type cache struct {
	dir        string
	limitBytes int64
	encoder    *zstd.Encoder // of blocks, like decoder
	decoder    *zstd.Decoder
	ctx        context.Context
	stop       context.CancelFunc
	running    sync.WaitGroup

	mu          sync.Mutex
	items       map[key]*item
	builds      map[string]int   // by tenant
	tenantBytes map[string]int64 // on disk
	totalBytes  int64
}

func newCache(dir string, limitBytes int64) *cache {
	c := &cache{dir: dir, limitBytes: limitBytes, items: map[key]*item{}, builds: map[string]int{}, tenantBytes: map[string]int64{}}
	// These fail only for options that are not valid.
	c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(blockBytes), zstd.WithEncoderConcurrency(4))
	c.decoder, _ = zstd.NewReader(nil)
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.running.Go(func() {
		for ticks := time.Tick(abandonAfter / 4); ; {
			select {
			case now := <-ticks:
				c.expire(now)
			case <-c.ctx.Done():
				return
			}
		}
	})
	return c
}

func (c *cache) close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
	c.dropIf(func(*item) bool { return true })
}

// hold returns the item under k, with a value from create if there was none.
func (c *cache) hold(k key, tenant string, create func(*fileSet) any) *item {
	c.mu.Lock()
	defer c.mu.Unlock()
	it := c.items[k]
	if it == nil {
		it = c.add(k, tenant)
		it.value = create(&it.files)
		close(it.done)
	}
	it.users++
	return it
}

// build returns the item under k, and starts making it if there was none. One
// that fails, or has no value, is not kept.
func (c *cache) build(k key, tenant string, work func(context.Context, *fileSet) (any, error)) (*item, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if it := c.items[k]; it != nil {
		it.users++
		return it, nil
	}
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	if c.builds[tenant] == maxBuilds {
		return nil, ErrBusy
	}
	c.builds[tenant]++
	it := c.add(k, tenant)
	ctx, cancel := context.WithCancel(c.ctx)
	it.users, it.abandon = 1, cancel
	c.running.Go(func() {
		defer c.finish(it)
		defer cancel()
		defer func() { // What one crawl has archived must not take the ledger down.
			if p := recover(); p != nil {
				it.err = fmt.Errorf("export of %s panicked: %v", k.crawl, p)
			}
		}()
		it.value, it.err = work(ctx, &it.files)
	})
	return it, nil
}

func (c *cache) add(k key, tenant string) *item {
	for len(c.items) >= maxItems && c.evict(func(*item) bool { return true }) {
	}
	it := &item{key: k, tenant: tenant, done: make(chan struct{}), files: fileSet{cache: c, tenant: tenant}}
	c.items[k] = it
	return it
}

func (c *cache) finish(it *item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.builds[it.tenant]--
	it.abandon = nil
	if it.err != nil || it.value == nil {
		c.drop(it)
	}
	close(it.done)
}

func (c *cache) release(it *item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	it.users--
	it.used = time.Now()
	c.freeIfDropped(it)
}

func (it *item) idle() bool { return it.users == 0 && it.abandon == nil }

// drop takes an item out of the cache. Its files last as long as it is used.
func (c *cache) drop(it *item) {
	if c.items[it.key] == it {
		delete(c.items, it.key)
	}
	if it.abandon != nil {
		it.abandon()
	}
	c.freeIfDropped(it)
}

func (c *cache) freeIfDropped(it *item) {
	if it.idle() && c.items[it.key] != it {
		for s := range it.files.open {
			it.files.closeLocked(s)
		}
	}
}

func (c *cache) dropIf(unwanted func(*item) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, it := range c.items {
		if unwanted(it) {
			c.drop(it)
		}
	}
}

func (c *cache) forget(id string) { c.dropIf(func(it *item) bool { return it.key.crawl == id }) }

func (c *cache) expire(now time.Time) {
	c.dropIf(func(it *item) bool {
		life := productLife
		if it.abandon != nil {
			life = abandonAfter
		} else if it.key.version == 0 {
			life = catalogLife
		}
		return it.users == 0 && now.Sub(it.used) > life
	})
}

// evict drops one idle item of those that may go, and reports whether there was
// one. It takes the one whose loss matters least: that has been unused for
// longest, counting a catalog as the younger the more it would cost to make again.
func (c *cache) evict(may func(*item) bool) bool {
	worth := func(it *item) time.Time {
		if it.key.version == 0 {
			return it.used.Add(time.Duration(it.files.bytes>>20) * time.Minute)
		}
		return it.used
	}
	var victim *item
	for _, it := range c.items {
		if it.idle() && may(it) && (victim == nil || worth(it).Before(worth(victim))) {
			victim = it
		}
	}
	if victim != nil {
		c.drop(victim)
	}
	return victim != nil
}

// A fileSet is the files of one item. The cache's lock guards it.
type fileSet struct {
	cache  *cache
	tenant string
	open   map[*spill]int64 // what each has reserved
	bytes  int64
}

// reserve makes room for a spill to grow.
func (f *fileSet) reserve(s *spill, bytes int64) error {
	c := f.cache
	free := freeBytes(s.file)
	c.mu.Lock()
	defer c.mu.Unlock()
	limit := min(c.limitBytes, max(modestBytes, c.totalBytes+free-leaveFreeBytes))
	for c.tenantBytes[f.tenant]+bytes > c.limitBytes/2 {
		if !c.evict(func(it *item) bool { return it.tenant == f.tenant && it.files.bytes > 0 }) {
			return ErrNoRoom
		}
	}
	for c.totalBytes+bytes > limit {
		if !c.evict(func(it *item) bool { return it.files.bytes > 0 }) {
			return ErrNoRoom
		}
	}
	f.open[s] += bytes
	f.charge(bytes)
	return nil
}

func freeBytes(on *os.File) int64 {
	var fs unix.Statfs_t
	if unix.Fstatfs(int(on.Fd()), &fs) != nil {
		return 0
	}
	return int64(fs.Bavail) * int64(fs.Bsize)
}

func (f *fileSet) charge(bytes int64) {
	f.bytes += bytes
	f.cache.tenantBytes[f.tenant] += bytes
	f.cache.totalBytes += bytes
}

// create gives a spill its file.
func (f *fileSet) create(s *spill) error {
	file, err := scratch.File(f.cache.dir)
	if err != nil {
		return err
	}
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.open == nil {
		f.open = map[*spill]int64{}
	}
	s.file, f.open[s] = file, 0
	return nil
}

func (f *fileSet) close(s *spill) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	f.closeLocked(s)
}

func (f *fileSet) closeLocked(s *spill) {
	if bytes, ok := f.open[s]; ok {
		delete(f.open, s)
		f.charge(-bytes)
		go s.file.Close() // Freeing gigabytes takes the kernel a while.
	}
}
