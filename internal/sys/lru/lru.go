// Package lru is a cache whose bound is the bytes that its values hold.
package lru

import (
	"container/list"
	"sync"
)

// A Cache drops the values that were used longest ago. It is safe for concurrent use.
// Keys of different types never collide, so several users can share one bound.
type Cache struct {
	mu         sync.Mutex
	limitBytes int64
	roomBytes  int64
	byKey      map[any]*list.Element
	order      list.List // of item, the latest used first
}

type item struct {
	key, value any
	bytes      int64
}

// bytesPerItem is what the cache itself spends on a value and its key.
const bytesPerItem = 256

// New returns a Cache of about limitBytes.
func New(limitBytes int64) *Cache {
	return &Cache{limitBytes: limitBytes, roomBytes: limitBytes, byKey: map[any]*list.Element{}}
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
	for c.roomBytes < 0 && c.order.Len() > 1 {
		c.removeLocked(c.order.Back())
	}
}

// Get returns the value under a key, or nil.
func (c *Cache) Get(key any) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return nil
	}
	c.order.MoveToFront(e)
	return e.Value.(item).value
}

// Put adds or replaces a value. It stays until the next Put even if it alone exceeds the bound.
func (c *Cache) Put(key, value any, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[key]; e != nil {
		c.removeLocked(e)
	}
	bytes += bytesPerItem
	for c.roomBytes < bytes && c.order.Len() > 0 {
		c.removeLocked(c.order.Back())
	}
	c.byKey[key] = c.order.PushFront(item{key, value, bytes})
	c.roomBytes -= bytes
}

// Delete removes the value under a key, if there is one.
func (c *Cache) Delete(key any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byKey[key]; e != nil {
		c.removeLocked(e)
	}
}

func (c *Cache) removeLocked(e *list.Element) {
	it := c.order.Remove(e).(item)
	delete(c.byKey, it.key)
	c.roomBytes += it.bytes
}
