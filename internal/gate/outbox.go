package gate

import "cmp"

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
