package frontier

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// cacheBytes bounds the disk cache. To be sieved at full speed, a crawl needs 16 bytes of it for each URL.
	cacheBytes = 4 << 30

	maxWarmRate      = 64 << 20 // bytes a second
	warmQuantumBytes = 256 << 10

	// maxBlockBytes bounds what any stored bytes may expand to.
	maxBlockBytes = 64 << 20

	// maxYoungBytes is the most that a frontier holds before it spills or
	// flushes. A checkpoint takes up to a third of it.
	maxYoungBytes = 3 << 20

	// minSwampBytes of excess are more than one frontier has before it stops by itself.
	minSwampBytes = 5 * maxYoungBytes

	// swampPoll is how often a crawl looks whether the pool is still swamped.
	swampPoll = 250 * time.Millisecond

	// maxWindowHosts feed 10,000 pages a second at a delay of 1 s and a latency of 0.6 s.
	maxWindowHosts = 16 << 10
)

// A Pool holds what the frontiers of one worker share: memory, the disk cache,
// time for background work and the rate of downloads. It is safe for
// concurrent use.
type Pool struct {
	limitBytes int64
	usedBytes  atomic.Int64
	large      atomic.Int64 // frontiers that use enough to count in a fair division
	sizable    atomic.Int64 // those, and the others that have outgrown the least of all budgets
	owners     atomic.Int64 // tenants that have large ones
	tenants    sync.Map     // see siblings
	excess     atomic.Int64 // see Frontier.excessBytes
	excessOf   sync.Map     // the same, by tenant
	beside     sync.Map     // by tenant: the bytes given to ChargeBeside
	spanBytes  atomic.Int64 // given to ChargeSpans

	yield     func()
	turn      chan time.Duration  // the right to compute, and how long it was used since its last rest
	merging   *semaphore.Weighted // bounds the tables being built by merges
	warm      *rate.Limiter
	warming   atomic.Int64
	downloads atomic.Int64
	cache     *cache
	encoder   *zstd.Encoder // for commits
	decoder   *zstd.Decoder
	running   sync.WaitGroup
}

// NewPool returns a pool that caches in dir, and whose frontiers together keep
// to about memoryBytes. What an earlier pool left in dir is removed. Background work
// calls yield at least every millisecond.
func NewPool(dir string, memoryBytes int64, yield func()) (*Pool, error) {
	cache, err := newCache(dir, cacheBytes)
	if err != nil {
		return nil, fmt.Errorf("frontier cache: %w", err)
	}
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
		limitBytes: max(memoryBytes, 4<<10),
		yield:      yield,
		turn:       make(chan time.Duration, 1),
		merging:    semaphore.NewWeighted(2),
		warm:       rate.NewLimiter(maxWarmRate, warmQuantumBytes),
		cache:      cache,
		encoder:    encoder,
		decoder:    decoder,
	}
	p.turn <- 0
	return p, nil
}

// Load is the part of the pool's memory that is in use.
func (p *Pool) Load() float64 { return float64(p.usedBytes.Load()) / float64(p.limitBytes) }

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

// A budget is the memory that one frontier may use for now, in bytes. Its
// parts are seldom all full at once.
type budget int64

func (b budget) youngBytes() int64   { return min(int64(b)/4, maxYoungBytes) }
func (b budget) windowBytes() int64  { return int64(b) * 3 / 8 }
func (b budget) windowHosts() int    { return int(min(max(b.windowBytes()/(2<<10), 2), maxWindowHosts)) }
func (b budget) batchLinks() int     { return int(min(b/4/probeBytes, 1<<20)) }
func (b budget) backlogLinks() int   { return 8 * b.batchLinks() }
func (b budget) backlogBytes() int64 { return int64(b) / 4 }
func (b budget) inlineBytes() int64  { return min(int64(b)/8, 256<<10) }
func (b budget) recentLinks() int    { return int(b / 16 / keyBytes) }

// tableBytes is the size at which a merge ends a table.
func (p *Pool) tableBytes() int { return int(min(p.limitBytes/32, 8<<20)) }

// charge records that a frontier's use went from one size to another, and
// returns its budget: a fair part of the pool, or what the others leave if that
// is more. A quarter of the pool is held back for merges and small crawls. If those are a crowd,
// they divide the rest, and the tenants that have large ones divide that quarter.
// The large frontiers of one tenant, which siblings counts, divide what a single one may have.
func (p *Pool) charge(siblings *atomic.Int64, fromBytes, toBytes int64) budget {
	least := budget(min(p.limitBytes/2, 1<<20))
	if step := crossing(least.youngBytes(), fromBytes, toBytes); step != 0 {
		p.large.Add(step)
		count := siblings.Add(step)
		p.owners.Add(crossing(0, count-step, count))
	}
	p.sizable.Add(crossing((least / 8).youngBytes(), fromBytes, toBytes))
	sharers := p.large.Load()
	if sizable := p.sizable.Load(); (sizable-sharers)*least.youngBytes() > p.limitBytes/4 {
		sharers = sizable // So many small ones could outgrow their quarter, and yet none of them count as large.
	}
	others := p.usedBytes.Add(toBytes-fromBytes) - toBytes
	shared := p.limitBytes * 3 / 4
	fair := shared / max(sharers, 1)
	if toBytes > least.youngBytes() {
		fair = max(fair, p.limitBytes/4/max(p.owners.Load(), 1)/max(siblings.Load(), 1))
	}
	most := p.limitBytes / 2 / max(siblings.Load(), 1)
	if sharers*int64(least) > p.limitBytes || most < int64(least) {
		least /= 8 // A thousand crawls may share a worker, and cannot all have that much.
	}
	return max(least, budget(min(max(fair, shared-others), most)))
}

// crossing is 1 if a number has risen above a threshold, -1 if it has fallen back, and otherwise 0.
func crossing(threshold, from, to int64) int64 {
	switch was, is := from > threshold, to > threshold; {
	case is && !was:
		return 1
	case was && !is:
		return -1
	}
	return 0
}

// excessAt returns a tenant's part of the excess.
func (p *Pool) excessAt(tenant string) *atomic.Int64 {
	sum, _ := p.excessOf.LoadOrStore(tenant, new(atomic.Int64))
	return sum.(*atomic.Int64)
}

// swamped reports whether a tenant's crawls must wait for background work. One page can bring a frontier
// far more than its part, and hundreds of crawls can do that faster than it is flushed.
func (p *Pool) swamped(tenantsExcess int64) bool {
	return p.Load() > 0.75 && (tenantsExcess > max(p.limitBytes/8, minSwampBytes) || p.excess.Load() > max(p.limitBytes/2, minSwampBytes))
}

// ChargeBeside counts more or fewer bytes that a tenant's crawls keep beside their frontiers, and cannot spill.
// Frontiers make room for them. It reports whether the tenant now has more of those than a quarter of the pool.
func (p *Pool) ChargeBeside(tenant string, bytes int64) (tooMany bool) {
	p.usedBytes.Add(bytes)
	sum, _ := p.beside.LoadOrStore(tenant, new(atomic.Int64))
	return sum.(*atomic.Int64).Add(bytes) > p.limitBytes/4
}

// ChargeSpans counts more or fewer bytes in which crawls remember where their unsealed records lie.
// Frontiers make room for them. It reports whether those now take more than half of the pool.
func (p *Pool) ChargeSpans(bytes int64) (tooMany bool) {
	p.usedBytes.Add(bytes)
	return p.spanBytes.Add(bytes) > p.limitBytes/2
}

// siblings returns the count of a tenant's large frontiers. A frontier without a tenant has one to itself.
func (p *Pool) siblings(tenant string) *atomic.Int64 {
	if tenant == "" {
		return new(atomic.Int64)
	}
	count, _ := p.tenants.LoadOrStore(tenant, new(atomic.Int64))
	return count.(*atomic.Int64)
}
