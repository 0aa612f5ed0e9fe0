// Package robotstxt remembers what one crawl knows of its origins' robots.txt, and decides how much of that its log keeps.
// Package web/robots reads the files, and the partition fetches them like any other URL.
package robotstxt

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/lru"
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
	// ForEmbeds rules came without the sitemaps that their file may name.
	ForEmbeds bool
}

// Serves reports whether the entry has told the crawl all that it needs for a URL. A nil entry has not.
func (e *Entry) Serves(page crawl.Entry) bool {
	return e != nil && (!e.ForEmbeds || !page.WantsSitemaps())
}

// Size is the memory that the entry takes, in bytes.
func (e *Entry) Size() int {
	return entryBytes + len(e.Origin) + len(e.Detail) + e.Rules.Size()
}

// Encode returns the entry as it is logged, and passed to other crawls.
func (e *Entry) Encode() *wire.RobotsRules {
	return &wire.RobotsRules{Origin: e.Origin, Rules: e.Rules.Encode(), ExpiresUnix: e.Expires.Unix(), ForEmbeds: e.ForEmbeds}
}

// A Cache forgets the origins that were used longest ago.
type Cache struct {
	memory   *memory.Charge
	byOrigin lru.Map[string, *Entry]
	bytes    int
	fetched  []*wire.RobotsRules // since the last commit
}

// NewCache returns an empty cache.
func NewCache(account *memory.Account) *Cache {
	return &Cache{memory: account.Charge(memory.Elastic, 0)}
}

// Get returns nil if the origin is not known. The entry may have expired.
func (c *Cache) Get(origin string) *Entry { return c.byOrigin.Get(origin) }

// Put adds or replaces an entry.
func (c *Cache) Put(e *Entry) {
	if old := c.byOrigin.Peek(e.Origin); old != nil {
		c.remove(old)
	}
	c.byOrigin.Put(e.Origin, e)
	c.bytes += e.Size()
	c.Trim()
}

// Trim keeps the cache to its allowance, which shrinks as other crawls come to need theirs.
func (c *Cache) Trim() {
	least := min(int64(c.bytes), loggedBytes)
	allowance := min(c.memory.Ask(memory.Request{Least: least, Need: int64(c.bytes)}), maxCacheBytes)
	for int64(c.bytes) > allowance && c.byOrigin.Len() > 1 {
		_, oldest := c.byOrigin.Oldest()
		c.remove(oldest)
	}
	c.memory.Resize(int64(c.bytes))
}

// Free gives the cache's memory back.
func (c *Cache) Free() { c.memory.Withdraw() }

func (c *Cache) remove(e *Entry) {
	c.byOrigin.Delete(e.Origin)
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
	for _, e := range c.byOrigin.All() {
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
	return &Entry{Origin: r.Origin, Rules: rules, Expires: time.Unix(r.ExpiresUnix, 0), Why: crawl.FailRobots, ForEmbeds: r.ForEmbeds}
}
