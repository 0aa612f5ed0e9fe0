// Package robotstxt remembers what one crawl knows of its origins' robots.txt, and decides how much of that its log keeps.
// Package web/robots reads the files, and the partition fetches them like any other URL.
package robotstxt

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	maxCacheBytes = 12 << 20
	// The log keeps the rules of a crawl's most recent hosts, so that a new holder
	// neither spends a turn on robots.txt nor forgets a Crawl-delay.
	loggedBytes = 128 << 10
	entryBytes  = 200 // beside the rules themselves
)

// An Entry is what is known of an origin's robots.txt.
type Entry struct {
	Origin  string
	Rules   *robots.Rules
	Expires time.Time

	// Why the URLs that the rules forbid have failed.
	Why    crawl.Skip
	Detail string
	// Guessed rules stand in for a file that could not be had.
	Guessed bool
}

// Size is the memory that the entry takes, in bytes.
func (e *Entry) Size() int {
	return entryBytes + len(e.Origin) + len(e.Detail) + e.Rules.Size()
}

// Encode returns the entry as it is logged, and passed to other crawls.
func (e *Entry) Encode() *wire.RobotsRules {
	return &wire.RobotsRules{Origin: e.Origin, Rules: e.Rules.Encode(), ExpiresUnix: e.Expires.Unix()}
}

// A Pool divides a worker's memory for robots.txt equally among the crawls
// that need more than their log keeps.
type Pool struct {
	limitBytes int64
	large      atomic.Int64
}

// NewPool returns a pool of about limitBytes.
func NewPool(limitBytes int64) *Pool { return &Pool{limitBytes: limitBytes} }

func (p *Pool) part() int {
	return int(max(loggedBytes, min(p.limitBytes/max(1, p.large.Load()), maxCacheBytes)))
}

// A Cache forgets the origins that were used longest ago.
type Cache struct {
	pool     *Pool
	large    bool // it has outgrown loggedBytes, and the pool counts it
	byOrigin map[string]*list.Element
	recent   list.List
	bytes    int
	fetched  []*wire.RobotsRules // since the last commit
}

// NewCache returns an empty cache.
func NewCache(pool *Pool) *Cache {
	return &Cache{pool: pool, byOrigin: map[string]*list.Element{}}
}

// Get returns nil if the origin is not known. The entry may have expired.
func (c *Cache) Get(origin string) *Entry {
	element := c.byOrigin[origin]
	if element == nil {
		return nil
	}
	c.recent.MoveToFront(element)
	return element.Value.(*Entry)
}

// Put adds or replaces an entry.
func (c *Cache) Put(e *Entry) {
	if old := c.byOrigin[e.Origin]; old != nil {
		c.remove(old)
	}
	c.byOrigin[e.Origin] = c.recent.PushFront(e)
	c.bytes += e.Size()
	if !c.large && c.bytes > loggedBytes {
		c.large = true
		c.pool.large.Add(1)
	}
	c.Trim()
}

// Trim keeps the cache to its part, which shrinks as other crawls come to need theirs.
func (c *Cache) Trim() {
	for c.large && c.bytes > c.pool.part() && c.recent.Len() > 1 {
		c.remove(c.recent.Back())
	}
}

// Free gives up the part of the pool.
func (c *Cache) Free() {
	if c.large {
		c.large = false
		c.pool.large.Add(-1)
	}
}

func (c *Cache) remove(element *list.Element) {
	e := c.recent.Remove(element).(*Entry)
	delete(c.byOrigin, e.Origin)
	c.bytes -= e.Size()
}

// Log has the next commit hold an entry that has just been fetched and put, unless the cache has outgrown the log.
func (c *Cache) Log(e *Entry) {
	if c.bytes <= loggedBytes {
		c.fetched = append(c.fetched, e.Encode())
	}
}

// Take returns what the next commit holds, for Restore.
func (c *Cache) Take(checkpoint bool) []*wire.RobotsRules {
	fetched := c.fetched
	c.fetched = nil
	if !checkpoint {
		return fetched
	}
	var kept []*wire.RobotsRules
	size := 0
	for element := c.recent.Front(); element != nil; element = element.Next() {
		e := element.Value.(*Entry)
		size += e.Size()
		if size > loggedBytes {
			break
		}
		if !e.Guessed {
			kept = append(kept, e.Encode())
		}
	}
	slices.Reverse(kept)
	return kept
}

// Restore takes in what an entry of the log holds.
func (c *Cache) Restore(logged []*wire.RobotsRules) {
	for _, r := range logged {
		if e := Decode(r); e != nil { // or they are fetched again
			c.Put(e)
		}
	}
}

// Decode returns nil if the rules cannot be read.
func Decode(r *wire.RobotsRules) *Entry {
	rules, ok := robots.Decode(r.Rules)
	if !ok {
		return nil
	}
	return &Entry{Origin: r.Origin, Rules: rules, Expires: time.Unix(r.ExpiresUnix, 0), Why: crawl.FailRobots}
}
