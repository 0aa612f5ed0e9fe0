package frontier

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// cacheBytes bounds the disk cache. A seen tree, which has 16 bytes for each URL, is kept whole while it takes half of that.
	cacheBytes = 4 << 30

	reachPieces = 512 // a second, for a batch of the sieve

	maxWarmRate      = 64 << 20 // bytes a second
	warmQuantumBytes = 256 << 10

	// maxFlushingBytes of young URLs may be on their way to the store at once. A flush takes about half as much again.
	maxFlushingBytes = 48 << 20
	// maxEncodings of large commits run at once.
	maxEncodings = 4

	// maxBlockBytes bounds what any stored bytes may expand to.
	maxBlockBytes = 64 << 20
)

// A Pool holds what the frontiers of one worker share: the disk cache,
// time for background work and the rate of downloads. It is safe for
// concurrent use.
type Pool struct {
	mostBytes int64 // of memory, for any one frontier
	sizes
	seenBytes atomic.Int64 // of all its frontiers

	yield   func()
	turn    chan time.Duration  // the rights to compute, one for two cores, and how long each was used since its last rest
	merging *semaphore.Weighted // bounds the tables being built by merges
	// Jobs take turns, so without these a crowd's would all have their buffers at once, which no account holds.
	flushing, encoding *semaphore.Weighted

	warm      *rate.Limiter
	warming   atomic.Int64
	downloads atomic.Int64
	cache     *cache
	encoder   *zstd.Encoder // for commits
	decoder   *zstd.Decoder
	running   sync.WaitGroup
}

// sizes are constants, except in tests.
type sizes struct {
	wholeSeenBytes                      int64
	reachPieces, lapPieces, shelfTables int
}

// NewPool returns a pool that caches in dir, and none of whose frontiers uses more than mostBytes of memory.
// What an earlier pool left in dir is removed. Background work calls yield at least every millisecond.
func NewPool(dir string, mostBytes int64, yield func()) (*Pool, error) {
	cache, err := newCache(dir, cacheBytes)
	if err != nil {
		return nil, fmt.Errorf("frontier cache: %w", err)
	}
	return poolWithCache(cache, mostBytes, yield)
}

// poolWithCache takes a nil cache for frontiers that are only read, straight from the store.
func poolWithCache(cache *cache, mostBytes int64, yield func()) (*Pool, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(256<<10))
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(maxBlockBytes))
	if err != nil {
		return nil, err
	}
	p := &Pool{
		sizes:     sizes{cacheBytes / 2, reachPieces, lapPieces, shelfTables},
		mostBytes: mostBytes,
		yield:     yield,
		turn:      make(chan time.Duration, max(runtime.GOMAXPROCS(0)/2, 1)),
		merging:   semaphore.NewWeighted(2),
		flushing:  semaphore.NewWeighted(maxFlushingBytes),
		encoding:  semaphore.NewWeighted(maxEncodings),
		warm:      rate.NewLimiter(maxWarmRate, warmQuantumBytes),
		cache:     cache,
		encoder:   encoder,
		decoder:   decoder,
	}
	for range cap(p.turn) {
		p.turn <- 0
	}
	return p, nil
}

// SetWarmRate bounds the bytes a second that the pool downloads into its cache, from
// 256 KiB to 64 MiB. The few blocks that a frontier needs to give out URLs do not count.
func (p *Pool) SetWarmRate(bytesPerSecond int64) {
	p.warm.SetLimit(rate.Limit(min(max(bytesPerSecond, warmQuantumBytes), maxWarmRate)))
}

// Warming is the number of downloads that are running or waiting for the rate.
func (p *Pool) Warming() int { return int(p.warming.Load()) }

// Downloads is the number that have begun so far.
func (p *Pool) Downloads() int64 { return p.downloads.Load() }

// Close waits for background work to end. Close every frontier first.
func (p *Pool) Close() {
	p.running.Wait()
	p.decoder.Close()
}

// tableBytes is the size at which a merge ends a table.
func (p *Pool) tableBytes() int { return int(min(p.mostBytes/16, 8<<20)) }

// isLarge reports whether a seen tree is too large to be kept whole, by itself or beside the others.
func (p *Pool) isLarge(seen tree) bool {
	bytes := seen.bytes()
	return bytes > p.wholeSeenBytes || bytes > p.largeRunBytes() && p.seenBytes.Load() > p.wholeSeenBytes/2*3
}

// largeRunBytes of keys are more than a batch is likely to find in the cache, once their tree is large.
func (p *Pool) largeRunBytes() int64 { return p.wholeSeenBytes / 8 }
