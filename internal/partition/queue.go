package partition

import (
	"container/heap"
	"maps"
	"time"

	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	maxTries     = 3
	retryBackoff = time.Second // doubles with each try

	// A page that was lost with this many borrowers may be what killed them, and is lent no
	// more. If it kills the holder too, the ledger sees that, and quarantines the crawl.
	maxLostLoans = 2

	// A host gets no new URL while this many of its own wait for a retry, and the
	// crawl gets none while it has this many in hand. Both wait in the frontier.
	maxHostRetries = 64
	maxTasks       = 100_000
)

// A task is a URL that has left the frontier's queue and has no outcome yet, or
// a robots.txt. It is in one place at a time: a host's list, the retries, or a loan.
type task struct {
	item   frontier.Item
	host   *host
	tries  int // that ended badly
	aborts int32
	lost   int       // loans that expired with it
	due    time.Time // of a retry
	vetted bool      // robots.txt allows it

	lookup *lookup // set if it fetches a robots.txt
}

func (t *task) encode(id int64) *wire.Task {
	return &wire.Task{
		Id: id, Url: t.item.URL, Via: t.item.Via, Path: t.item.Path, Depth: t.item.Depth, Seed: t.item.Seed,
		Robots: t.lookup != nil, LastTry: t.tries == maxTries-1, Aborts: t.aborts,
	}
}

// A host is known only while the crawl has work for it.
type host struct {
	name    string
	ready   int     // URLs that the frontier can give at once
	pages   []*task // came back untried, or are due a retry; they go first
	kept    []*task // likewise, but only for the holder
	lookups []*task
	tasks   int // alive, wherever they are

	retrying   int
	blocked    bool // its pages wait for a robots.txt
	crawlDelay time.Duration
}

// waiting is how many URLs could be lent now.
func (h *host) waiting() int {
	switch {
	case h.blocked:
		return len(h.lookups)
	case h.retrying >= maxHostRetries:
		return len(h.lookups) + len(h.kept) + len(h.pages)
	}
	return len(h.lookups) + len(h.kept) + len(h.pages) + h.ready
}

// queue is the partition's work between the frontier and the loans.
type queue struct {
	hosts   map[string]*host
	turns   map[*gate.Turn]*visit // running, on all loans
	retries retryHeap
	tried   tried
	tasks   int // alive
	lent    int // tasks on loans
}

func newQueue(tries map[uint64]int32) queue {
	q := queue{hosts: map[string]*host{}, turns: map[*gate.Turn]*visit{}, tried: tried{}}
	maps.Copy(q.tried, tries)
	return q
}

func (q *queue) host(name string) *host {
	h := q.hosts[name]
	if h == nil {
		h = &host{name: name}
		q.hosts[name] = h
	}
	return h
}

func (q *queue) newTask(h *host, item frontier.Item) *task {
	h.tasks++
	q.tasks++
	return &task{item: item, host: h, tries: q.tried.of(item.URL)}
}

func (q *queue) drop(t *task) {
	t.host.tasks--
	q.tasks--
	q.tried.forget(t)
}

// putBack makes a task wait for its host's next turn.
func (q *queue) putBack(t *task) {
	switch {
	case t.lookup != nil:
		t.host.lookups = append(t.host.lookups, t)
	case t.lost >= maxLostLoans:
		t.host.kept = append(t.host.kept, t)
	default:
		t.host.pages = append(t.host.pages, t)
	}
}

func (q *queue) retry(t *task, due time.Time) {
	t.due = due
	t.host.retrying++
	heap.Push(&q.retries, t)
}

// announce tells the table what waits for a host, and forgets a host that has
// no work left. It follows every change to a host.
func (p *Partition) announce(now time.Time, h *host) {
	p.table.Want(now, h.name, h.waiting())
	if h.ready == 0 && h.tasks == 0 {
		delete(p.queue.hosts, h.name)
	}
}

// refresh takes in news from the frontier, the gate and the clock. It returns
// when the next retry is due.
func (p *Partition) refresh(now time.Time) time.Time {
	p.frontier.Changed(func(name string, ready int) {
		h := p.queue.host(name)
		h.ready = ready
		p.announce(now, h)
	})
	for _, turn := range p.table.Recalled() {
		if v := p.queue.turns[turn]; v != nil {
			v.recall()
		}
	}
	if len(p.local.recalled) > 0 {
		p.cfg.Wake()
	}
	for len(p.queue.retries) > 0 {
		t := p.queue.retries[0]
		if t.due.After(now) {
			return t.due
		}
		heap.Pop(&p.queue.retries)
		t.host.retrying--
		p.queue.putBack(t)
		p.announce(now, t.host)
	}
	return time.Time{}
}

type retryHeap []*task

func (h retryHeap) Len() int           { return len(h) }
func (h retryHeap) Less(i, j int) bool { return h[i].due.Before(h[j].due) }
func (h retryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *retryHeap) Push(t any)        { *h = append(*h, t.(*task)) }

func (h *retryHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
