package gate

import (
	"cmp"
	"container/heap"
)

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
	if p.in != nil {
		heap.Remove(p.in, p.index)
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
		heap.Fix(q, p.index)
	case key != never:
		heap.Push(q, p)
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

func (q *queue[T]) pop() *T { return heap.Pop(q).(*place[T]).owner }

func (q queue[T]) Len() int           { return len(q) }
func (q queue[T]) Less(i, j int) bool { return q[i].key < q[j].key }

func (q queue[T]) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue[T]) Push(x any) {
	p := x.(*place[T])
	p.in, p.index = q, len(*q)
	*q = append(*q, p)
}

func (q *queue[T]) Pop() any {
	last := len(*q) - 1
	p := (*q)[last]
	p.in, (*q)[last] = nil, nil
	*q = (*q)[:last]
	return p
}

const (
	// maxBatch bounds the reports in a request and the orders in a reply.
	maxBatch = 1024
	// smallTable is the number of hosts up to which a table's claims are urgent.
	smallTable = 64
)

// urgency says how soon a claim must be spoken of.
type urgency uint8

const (
	unposted urgency = iota
	bulk             // a large table taking and returning exclusive grants
	routine          // a crawl that is under way taking its next turn
	urgent           // a small crawl is starting, or the gate must stop or slow somebody
)

// An outbox lists the claims that the next messages must speak of, urgent ones
// first. Each claim has a mark, which keeps it from being listed twice.
type outbox[T any] struct {
	lists [urgent + 1][]posting[T]
	size  int
}

type posting[T any] struct {
	claim *T
	mark  *urgency
}

func (o *outbox[T]) post(claim *T, mark *urgency, u urgency) {
	if *mark == unposted {
		o.size++
	}
	if *mark < u {
		*mark = u
		o.lists[u] = append(o.lists[u], posting[T]{claim, mark})
	}
}

// take returns the claims for one message. Bulk always gets part of it, so that
// a stream of urgent claims cannot keep a new gate from relearning. Unless allowance
// is zero, it bounds the routine claims, and the bulk.
func (o *outbox[T]) take(allowance int) []*T {
	allowance = cmp.Or(allowance, maxBatch)
	batch := o.drain(nil, urgent, maxBatch/2)
	batch = o.drain(batch, routine, min(len(batch)+allowance, maxBatch*3/4))
	batch = o.drain(batch, urgent, maxBatch*3/4)
	return o.drain(batch, bulk, min(len(batch)+allowance, maxBatch))
}

func (o *outbox[T]) drain(batch []*T, u urgency, limit int) []*T {
	list := o.lists[u]
	for ; len(list) > 0 && len(batch) < limit; list = list[1:] {
		if p := list[0]; *p.mark == u {
			*p.mark = unposted
			o.size--
			batch = append(batch, p.claim)
		}
	}
	if len(list) == 0 {
		list = nil
	}
	o.lists[u] = list
	return batch
}
