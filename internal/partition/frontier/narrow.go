package frontier

// When a partition is split, both halves open the same commit, and each narrows the frontier to its own buckets.
//
// The hosts tree is written anew with only the half's records. That is enough to hide the other half's URLs, since a URL in the
// queue tree is pending only if its host's record says so. The queues of again.go mix all domains, so their items are queued anew.
// Links that are yet to be sieved stay where they lie, and the sieve passes over those of the other half.

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// A Half says what a split has made of a part.
type Half int

const (
	NotSplit  Half = iota
	OldHalf        // it keeps the counts, but for the pending URLs that it has lost
	OtherHalf      // it has counted only the pending URLs that it has got
)

// maxSplitItems bounds the items in the queues of again.go with which a frontier is worth splitting. Narrowing takes them into memory.
const maxSplitItems = 100_000

func (k key) bucket() int { return int(k.hi >> (64 - bucketBits)) }

// A narrowing is what Open has found out so far about the half's share of a frontier.
type narrowing struct {
	*Frontier
	j *job

	queues        []hostRecord // of again.go
	items         []*Item      // the half's own in those
	own, lost     int64        // URLs that are pending or put off
	pendingURLs   int64
	embeds        int64
	postponed     tally
	asideOnTheWay int64 // the half's seeds that SetAside has given to the sieve
}

// narrow needs a frontier that is not running yet. It returns the items that must be queued again once it is.
func (f *Frontier) narrow(ctx context.Context) ([]*Item, error) {
	if !f.hasher.bucketed {
		return nil, fmt.Errorf("%w: it has no buckets, and cannot be split", ErrDamaged)
	}
	n := &narrowing{Frontier: f}
	_, err := f.newJob(ctx, false).do(func(j *job) (time.Duration, error) {
		n.j = j
		for _, step := range []func() error{n.rewriteHosts, n.readQueues, n.countAsideOnTheWay} {
			if err := step(); err != nil {
				return 0, err
			}
		}
		return 0, nil
	})
	if err != nil {
		return nil, err
	}
	n.dropYoung()
	n.dropTables()
	n.setCounts()
	return n.items, nil
}

func (n *narrowing) keeps(id uint64) bool {
	return (&host{id: id}).isReal() && n.cfg.Part.has(key{hi: id}.bucket())
}

// count takes all that is known of a host.
func (n *narrowing) count(id uint64, r record) {
	switch {
	case !(&host{id: id}).isReal():
		n.queues = append(n.queues, hostRecord{id, r})
	case !n.keeps(id):
		n.lost += r.count
	default:
		n.own, n.pendingURLs, n.embeds = n.own+r.count, n.pendingURLs+r.count, n.embeds+r.pendingIn[embedLane].count
		if p := r.postponed; p != nil {
			n.postponed.hosts[p.Class]++
			n.postponed.urls += p.urls
		}
	}
}

// rewriteHosts counts every host, and leaves the tree with those that the half keeps.
func (n *narrowing) rewriteHosts() error {
	runs := n.trees[hostsTree]
	stored, inTree := n.j.newCursors(hostsTree, runs), map[uint64]bool{}
	readAhead := func(from key) error { return n.j.prefetch(runs, []key{from}, runs.bytes()) } // to the ends of the present tables
	if err := readAhead(key{}); err != nil {
		return err
	}
	if err := stored.seek(key{}); err != nil {
		return err
	}
	var tables []table
	looked := 0
	for stored.least() != nil {
		b := n.j.newBuilder(min(n.j.pool.tableBytes(), int(runs.bytes())) + 2*recordBlockBytes)
		b.begin(hostsTree)
		for c := stored.least(); c != nil && len(b.data) < n.j.pool.tableBytes(); c = stored.least() {
			id := c.key.hi
			if looked++; looked%sweepHosts == 0 {
				if err := readAhead(c.key); err != nil {
					return err
				}
			}
			r, err := stored.record(id)
			if err != nil {
				return err
			}
			if n.keeps(id) && (r.count > 0 || r.used != Usage{}) {
				b.addRecord(hostRecord{id, r})
			}
			if h := n.hosts[id]; h != nil {
				r, inTree[id] = r.then(h.record), true
			}
			n.count(id, r)
		}
		tables = append(tables, b.end()...)
		if err := b.upload(); err != nil {
			return err
		}
		n.addObject(b.object)
	}
	for id, h := range n.hosts {
		if !inTree[id] {
			n.count(id, h.record)
		}
	}
	if n.trees = n.trees.replace(hostsTree, 0, len(runs)); len(tables) > 0 {
		n.trees = n.trees.replace(hostsTree, 0, 0, run{tables: tables, below: runs[len(runs)-1].below})
	}
	return nil
}

// readQueues finds the half's items in the queues of again.go, in their order.
func (n *narrowing) readQueues() error {
	for _, q := range n.queues {
		var tail []*Item
		if h := n.hosts[q.id]; h != nil {
			tail = h.lanes[linkLane].tail
		}
		all := refill{host: &host{id: q.id}, record: q.record, wantURLs: q.count - int64(len(tail)), wantBytes: 1 << 62}
		if err := n.j.prefetch(n.trees[queueTree], []key{{hi: q.id}}, all.wantURLs*itemBytes); err != nil {
			return err
		}
		var c cursor
		for _, run := range n.trees[queueTree] {
			c.reset(n.j, queueTree, run)
			if err := all.readRun(&c, run); err != nil {
				return err
			}
		}
		if !all.full() {
			return fmt.Errorf("%w: the queue lacks some of %d items", ErrDamaged, all.wantURLs)
		}
		for _, item := range append(all.items, tail...) {
			isOwn := n.hasher.isOwn(n.cfg.Part, item.URL)
			if isOwn {
				n.items = append(n.items, item)
			}
			if item.Again == putOff && isOwn {
				n.own++
			} else if item.Again == putOff {
				n.lost++
			}
		}
	}
	return nil
}

func (n *narrowing) countAsideOnTheWay() error {
	if s := n.ranks.seeds; s.ever-s.returned == s.queued {
		return nil
	}
	for _, b := range n.backlog.blocks {
		err := n.visit(n.j, b, func(l link) {
			if l.kind == requeued+linkKind(setAside) && !n.hasher.isForeign(n.cfg.Part, l) {
				n.asideOnTheWay++
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropYoung forgets the hosts in memory that the half does not keep, and their URLs.
func (n *narrowing) dropYoung() {
	for _, u := range n.young.urls {
		switch {
		case u.item == nil:
		case !n.keeps(u.item.host):
			n.young.finish(u.item.number)
		case u.item.lane == targetLane && u.item.countsAsEmbed(): // Those that are flushed go uncounted.
			n.embeds++
		}
	}
	for id, h := range n.hosts {
		if !n.keeps(id) {
			n.editedHosts, n.noteBytes = n.editedHosts-1, n.noteBytes-int64(len(h.note))
			delete(n.hosts, id)
		}
	}
}

// dropTables lets go of those that have only other buckets. Merges drop what else the seen tree has of them.
func (n *narrowing) dropTables() {
	isForeign := func(t table) bool { return t.last.bucket() < n.cfg.Part.First || t.first.bucket() >= n.cfg.Part.End }
	for _, k := range []kind{seenTree, queueTree, evenLapTree, oddLapTree} {
		runs := slices.Clone(n.trees[k])
		for i := range runs {
			runs[i].tables = slices.DeleteFunc(slices.Clone(runs[i].tables), isForeign)
		}
		if !slices.ContainsFunc(runs, func(r run) bool { return r.inputs > 0 }) { // A merge finds its inputs by their places.
			runs = slices.DeleteFunc(runs, func(r run) bool { return len(r.tables) == 0 })
		}
		n.trees = n.trees.replace(k, 0, len(n.trees[k]), runs...)
	}
	n.countFiled()
}

// setCounts divides the discovered URLs by a count that both halves make alike. So their sum stays exact, although a URL may be
// pending under two keys.
func (n *narrowing) setCounts() {
	f, aside := n.Frontier, n.asideOnTheWay
	for _, item := range n.items {
		if item.Again == setAside {
			aside++
		}
	}
	r := ranks{mindDepth: f.ranks.mindDepth, uncounted: int64(f.young.end()) - n.own, seeds: excludedSeeds{ever: aside}}
	if f.cfg.Part.Half == OldHalf {
		r.uncounted, r.leftOut = min(f.ranks.uncounted+n.lost, int64(f.young.end())), f.ranks.leftOut
		r.seeds.ever, r.seeds.returned = f.ranks.seeds.ever, f.ranks.seeds.ever-aside
	}
	if f.ranks.seeds.toReview > 0 {
		r.seeds.toReview = aside
	}
	f.ranks, f.pending, f.embeds = r, n.pendingURLs, n.embeds
	f.window.postponed, f.window.waiting = n.postponed, n.pendingURLs-n.postponed.urls
}

// isForeign reports whether a link that waited for the sieve has gone to the other half of a split.
func (h *hasher) isForeign(part *Part, l link) bool {
	return part != nil && l.kind != scopeKey && l.kind != toRecall && !part.has(h.bucketOf(l.URL))
}

// Divisible reports whether each half of the frontier's buckets seems to have an eighth of its URLs, and the frontier can be narrowed to either.
func (p Post) Divisible() bool {
	f := p.f
	f.mu.Lock()
	defer f.mu.Unlock()
	first, end := 0, 1<<bucketBits
	if part := f.cfg.Part; part != nil {
		first, end = part.First, part.End
	}
	if !f.hasher.bucketed || end-first < 2 || f.items()-f.pending > maxSplitItems {
		return false
	}
	if f.window.waiting > 0 && f.trees[hostsTree] != nil && f.isWindowFull() {
		return true // The window has neighbours, and the other hosts lie all round the ring.
	}
	var halves [2]int64
	looked := 0
	for id, h := range f.hosts {
		if h.isReal() && (key{hi: id}).bucket() < (first+end)/2 {
			halves[0] += h.count
		} else if h.isReal() {
			halves[1] += h.count
		}
		if looked++; looked == sweepHosts {
			break
		}
	}
	return 8*min(halves[0], halves[1]) > halves[0]+halves[1]
}

// Seen returns about how many keys the seen-set has. Unlike Discovered, that is halved by a split.
func (p Post) Seen() int64 {
	p.f.mu.Lock()
	defer p.f.mu.Unlock()
	keys := int64(len(p.f.young.urls))
	for _, r := range p.f.trees[seenTree] {
		keys += r.records()
	}
	return keys
}
