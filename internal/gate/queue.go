package gate

import "github.com/harborlight/fairshare/internal/sys/heaps"

// A place is where its owner stands in at most one queue. Owners embed their
// places, so that queueing allocates nothing.
type place[T any] struct {
	owner *T
	in    *queue[T]
	key   instant
	index int
}

func (p *place[T]) Before(other *place[T]) bool { return p.key < other.key }
func (p *place[T]) MovedTo(index int)           { p.index = index }

// leave takes p out of its queue, if it is in one.
func (p *place[T]) leave() {
	if p.in != nil {
		heaps.Remove(p.in, p.index)
		p.in = nil
	}
}

// A queue orders places by key, smallest first.
type queue[T any] []*place[T]

// put moves p into q under key. If the key is never, it only takes p out.
func (q *queue[T]) put(p *place[T], key instant) {
	if p.in == q && p.key == key {
		return
	}
	if p.in != q || key == never {
		p.leave()
	}
	p.key = key
	switch {
	case p.in == q:
		heaps.Fix(q, p.index)
	case key != never:
		p.in = q
		heaps.Push(q, p)
	}
}

// next is the smallest key, or never.
func (q queue[T]) next() instant {
	if len(q) == 0 {
		return never
	}
	return q[0].key
}

func (q queue[T]) first() *T { return q[0].owner }

// firstWhere returns the first place whose owner passes a test, or nil. Its cost grows with those that fail.
func (q queue[T]) firstWhere(passes func(*T) bool) *place[T] { return q.search(0, passes, nil) }

// search improves on the best place so far with those from index i down.
func (q queue[T]) search(i int, passes func(*T) bool, best *place[T]) *place[T] {
	switch {
	case i >= len(q) || best != nil && best.key <= q[i].key:
		return best
	case passes(q[i].owner):
		return q[i]
	}
	return q.search(2*i+2, passes, q.search(2*i+1, passes, best))
}

// appendBefore appends the owners of the places from index i down whose keys are smaller than key.
func (q queue[T]) appendBefore(owners []*T, i int, key instant) []*T {
	if i >= len(q) || q[i].key >= key {
		return owners
	}
	return q.appendBefore(q.appendBefore(append(owners, q[i].owner), 2*i+1, key), 2*i+2, key)
}

func (q *queue[T]) pop() *T {
	p := (*q)[0]
	p.leave()
	return p.owner
}
