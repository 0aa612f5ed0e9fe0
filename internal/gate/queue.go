package gate

// A place is where its owner stands in at most one queue. Owners embed their
// places, so that queueing allocates nothing.
type place[T any] struct {
	owner *T
	in    *queue[T]
	key   instant
	index int
}

// leave takes p out of its queue, if it is in one.
func (p *place[T]) leave() {
	if p.in == nil {
		return
	}
	q, end := *p.in, len(*p.in)-1
	last := q[end]
	q[end], *p.in, p.in = slot[T]{}, q[:end], nil
	if p.index < end {
		q[:end].fill(p.index, last)
	}
}

// A queue orders places by key, smallest first. It is a binary heap that has its own copies of the keys, unlike those of
// package heaps. A gate's hosts are far too many for the processor's cache, so to read a key from its owner costs a miss.
type queue[T any] []slot[T]

type slot[T any] struct {
	key instant
	*place[T]
}

// put moves p into q under key. If the key is never, it only takes p out.
func (q *queue[T]) put(p *place[T], key instant) {
	if p.in == q && p.key == key {
		return
	}
	if p.in != q || key == never {
		p.leave()
	}
	if p.key = key; key == never {
		return
	}
	if p.in == nil {
		p.in, p.index, *q = q, len(*q), append(*q, slot[T]{})
	}
	q.fill(p.index, slot[T]{key, p})
}

// fill takes index i as empty, and moves that gap down or up to where s belongs.
func (q queue[T]) fill(i int, s slot[T]) {
	from := i
	for child := 2*i + 1; child < len(q); child = 2*i + 1 {
		if child+1 < len(q) && q[child+1].key < q[child].key {
			child++
		}
		if q[child].key >= s.key {
			break
		}
		q.set(i, q[child])
		i = child
	}
	for i <= from && i > 0 && s.key < q[(i-1)/2].key {
		q.set(i, q[(i-1)/2])
		i = (i - 1) / 2
	}
	q.set(i, s)
}

func (q queue[T]) set(i int, s slot[T]) { q[i], s.index = s, i }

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
		return q[i].place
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
