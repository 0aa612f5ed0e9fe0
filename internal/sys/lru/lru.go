// Package lru has a cache whose bound is the bytes that its values hold, and the map in order of use that it is made from.
package lru

import "sync"

// A Cache drops the values that were used longest ago. It is safe for concurrent use.
// Keys of different types never collide, so several users can share one bound.
type Cache struct {
	mu         sync.Mutex
	limitBytes int64
	roomBytes  int64
	items      Map[any, item]
}

type item struct {
	value any
	bytes int64
}

// bytesPerItem is what the cache itself spends on a value and its key.
const bytesPerItem = 256

// New returns a Cache of about limitBytes.
func New(limitBytes int64) *Cache {
	return &Cache{limitBytes: limitBytes, roomBytes: limitBytes}
}

// Size returns the bytes that the cache holds.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limitBytes - c.roomBytes
}

// SetLimit changes the bound. As with Put, the value that was used last stays in any case.
func (c *Cache) SetLimit(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roomBytes += bytes - c.limitBytes
	c.limitBytes = bytes
	for c.roomBytes < 0 && c.items.Len() > 1 {
		c.evictLocked()
	}
}

// Get returns the value under a key, or nil.
func (c *Cache) Get(key any) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.items.Get(key).value
}

// Put adds or replaces a value. It stays until the next Put even if it alone exceeds the bound.
func (c *Cache) Put(key, value any, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roomBytes += c.items.Delete(key).bytes
	bytes += bytesPerItem
	for c.roomBytes < bytes && c.items.Len() > 0 {
		c.evictLocked()
	}
	c.items.Put(key, item{value, bytes})
	c.roomBytes -= bytes
}

// Delete removes the value under a key, if there is one.
func (c *Cache) Delete(key any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roomBytes += c.items.Delete(key).bytes
}

func (c *Cache) evictLocked() {
	oldest, _ := c.items.Oldest()
	c.roomBytes += c.items.Delete(oldest).bytes
}
