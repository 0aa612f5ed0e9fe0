package lru

import (
	"container/list"
	"iter"
)

// A Map knows the order in which its keys were used. It has no lock and no bound, so its owner decides what goes, and when.
// The zero Map is empty. A missing key has the zero value.
type Map[K comparable, V any] struct {
	byKey map[K]*list.Element
	order list.List // of pair, the latest used first
}

type pair[K comparable, V any] struct {
	key   K
	value V
}

func (m *Map[K, V]) at(e *list.Element) (p pair[K, V]) {
	if e != nil {
		p = e.Value.(pair[K, V])
	}
	return p
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return len(m.byKey) }

// Peek returns a key's value, which does not count as a use.
func (m *Map[K, V]) Peek(key K) V { return m.at(m.byKey[key]).value }

// Get returns a key's value, which is then the latest used.
func (m *Map[K, V]) Get(key K) V {
	e := m.byKey[key]
	if e != nil {
		m.order.MoveToFront(e)
	}
	return m.at(e).value
}

// Put adds or replaces a value, which is then the latest used.
func (m *Map[K, V]) Put(key K, value V) {
	if m.byKey == nil {
		m.byKey = map[K]*list.Element{}
	}
	m.Delete(key)
	m.byKey[key] = m.order.PushFront(pair[K, V]{key, value})
}

// Delete removes a key, and returns its value.
func (m *Map[K, V]) Delete(key K) V {
	e := m.byKey[key]
	if e != nil {
		m.order.Remove(e)
		delete(m.byKey, key)
	}
	return m.at(e).value
}

// Oldest returns the key that was used longest ago, and its value.
func (m *Map[K, V]) Oldest() (K, V) {
	p := m.at(m.order.Back())
	return p.key, p.value
}

// All yields the latest used first. The map must not change meanwhile.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for e := m.order.Front(); e != nil; e = e.Next() {
			if p := m.at(e); !yield(p.key, p.value) {
				return
			}
		}
	}
}
