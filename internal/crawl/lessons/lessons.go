// Package lessons keeps what one crawl's renders have learnt of its sites, so that a browser need not try the same on every page.
//
// A lesson only spares a click or a request that has been made before. So lessons are never committed, and any may be forgotten.
package lessons

import (
	"maps"

	"github.com/zeebo/xxh3"
)

const (
	// Max bounds the lessons of one generation, and those that one render may add.
	Max = 2000
	// MaxValueBytes bounds what a lesson says.
	MaxValueBytes = 24
)

// A Set has lessons by the Key of their subjects. What they say is the browser's affair.
type Set map[uint64]string

// Key names the subject of a lesson.
func Key(parts ...string) (key uint64) {
	for _, part := range parts {
		key = xxh3.HashStringSeed(part, key)
	}
	return key
}

// A Book is the holder's lessons of one crawl. It has two generations, and drops the older when the newer is full.
// A render reports the lessons that it has used too, so those of a site's menus stay. A subject's first lesson stands.
type Book struct {
	newer, older Set
	all          Set // nil unless it is up to date. Jobs share it, so it never changes
}

// Says returns the lesson about a subject, or "".
func (b *Book) Says(key uint64) string {
	if value, ok := b.newer[key]; ok {
		return value
	}
	return b.older[key]
}

// Learn takes what a render has learnt or used.
func (b *Book) Learn(learnt Set) {
	for key, value := range learnt {
		if _, ok := b.newer[key]; ok || len(value) > MaxValueBytes {
			continue
		}
		if first, ok := b.older[key]; ok {
			value = first
		}
		if b.newer == nil || len(b.newer) >= Max {
			b.newer, b.older = Set{}, b.newer
		}
		b.newer[key], b.all = value, nil
	}
}

// All returns the lessons for a job, which must not change them.
func (b *Book) All() Set {
	if b.all == nil && b.newer != nil {
		b.all = maps.Clone(b.newer)
		maps.Copy(b.all, b.older)
	}
	return b.all
}

// Bytes is about the memory that the book takes.
func (b *Book) Bytes() int { return 48 * (len(b.newer) + len(b.older) + len(b.all)) }
