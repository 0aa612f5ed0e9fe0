package frontier

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A block of the backlog is admitted in one step under the lock, so it is small.
const (
	blockLinks = 1024
	blockBytes = 64 << 10
)

// A frontier whose backlog may have less than smallBacklogBytes keeps no large buffers between pages.
const smallBacklogBytes = 8 * blockBytes

// maxInherited, in budgets, bounds the backlog of a crawl that keeps losing its holder.
const maxInherited = 3

// maxTrail is how much of the sieve's work may wait before its crawl does. That
// bounds how far Discovered trails, however large the seen-set or busy the worker.
const maxTrail = 5 * time.Second

// The backlog is the links that a spilled frontier has not checked yet, in the
// order in which they came.
type backlog struct {
	blocks      []*block
	open        block // the next block, still growing
	links       int   // in all of them
	embeds      int   // likewise
	memoryBytes int64

	// inherited is room beyond the limit for the links that Open found, or that came while seeds were read. They
	// cannot be sieved until the seen tree is downloaded or the seeds are in it, and must not stop the crawl.
	// It shrinks at half the sieve's pace, which leaves the other half for new links.
	inherited int

	// sievable is how many links the sieve would check and admit in maxTrail, going by its
	// last batch. It is zero until there has been one.
	sievable int

	// Scratch space for a call of Add.
	betterWays    int64 // links that were kept, but are known not to be new
	from          crawl.Entry
	page, checked crawl.LinksBuilder
	ways          []probe
	repeats       []bool

	recent recentLinks // are in the seen-set or the backlog

	awaited bool // a host may be idle until these links are admitted
	hurried bool // the caller is waiting for their count
}

// A block is a series of entries. Each is a seed, a key of the scope, or a page followed by its links.
type block struct {
	links  int
	embeds int     // that are yet to be admitted; not stored
	plain  []byte  // nil once it is stored
	object *object // nil until then
	extent extent
}

// backlogLimit is how many links may wait, beside those that were inherited. It leaves
// room for a fair batch, since smaller ones would slow the sieve further.
func (f *Frontier) backlogLimit() int {
	if f.backlog.sievable == 0 || f.filed.links > 0 { // Discovered trails by a lap then, and a batch may wait for the store.
		return f.budget.backlogLinks()
	}
	return min(max(f.backlog.sievable, f.budget.batchLinks()/2), f.budget.backlogLinks())
}

// sieveIsBehind reports whether so many links wait that the sieve should not rest.
func (f *Frontier) sieveIsBehind() bool {
	return f.backlog.links >= min(f.budget.batchLinks(), f.backlogLimit()/2)
}

// addToBacklog keeps a page's links for the sieve, except those that were added recently.
func (f *Frontier) addToBacklog(kind linkKind, from *crawl.Entry, links crawl.Links) {
	b := &f.backlog
	part := f.cfg.Part
	if part != nil && from.IsSeed() { // So is the page of the links that are too deep.
		links = inAnyOrder(links)
	}
	if f.lists.scoped() && len(links) <= blockBytes {
		links = f.checkByHost(links)
	}
	// An unchecked link may be out of scope now, and in scope when it is next found. The cache knows nothing of routes.
	hasRoutes := from.Details.Get(crawl.Routes) != ""
	uncached := func(link crawl.Link) bool { return link.Unchecked || hasRoutes && link.Hop == crawl.HopRedirect }
	repeats := b.repeats[:0]
	var hop crawl.Hop
	var rank crawl.Rank // that it gives, as far as that matters
	for link := range links.Each() {
		if uncached(link) {
			continue
		}
		if link.Hop != hop {
			if hop, rank = link.Hop, kind.rankOf(from, link.Hop); !f.ranks.mindDepth {
				rank = rank.Role()
			}
		}
		b.ways = append(b.ways, probe{key: f.hasher.fingerprint(link.Key()), rank: rank})
		if len(b.ways) == blockLinks {
			repeats = b.checkRecent(repeats, f.ranks.mindDepth)
		}
	}
	repeats = b.checkRecent(repeats, f.ranks.mindDepth)
	if cap(repeats) <= blockLinks {
		b.repeats = repeats
	}

	before, wasAwaited, kept := b.links, b.awaited, 0
	endPage := func() {
		b.append(kind, from, b.page.Links(), kept, f.budget)
		b.page.Reset()
		kept = 0
	}
	for link := range links.Each() {
		if !uncached(link) {
			recent := repeats[0]
			repeats = repeats[1:]
			if recent {
				continue
			}
		}
		if part != nil {
			if bucket := f.hasher.bucketOf(link.URL); !part.has(bucket) {
				f.outbox.addLink(bucket, kind, from, link)
				continue
			}
		}
		if !b.awaited && f.window.waiting == 0 {
			h := f.hosts[f.hasher.hostOf(link.URL)]
			b.awaited = h == nil || h.untaken() <= h.taken
		}
		b.page.AddLink(link)
		kept++
		if kept == blockLinks || len(b.page.Links()) >= blockBytes {
			endPage()
		}
	}
	f.outbox.endRun(kind, from)
	if kept > 0 {
		endPage()
	}
	if f.budget.backlogBytes() < smallBacklogBytes && cap(b.open.plain) > blockBytes/8 {
		b.page, b.checked, b.ways = crawl.LinksBuilder{}, crawl.LinksBuilder{}, nil
		// The room that appending has just made must stay, or each small page would copy the whole block.
		if held := len(b.open.plain); cap(b.open.plain)-held > blockBytes/8+held/2 {
			b.open.plain = slices.Clone(b.open.plain)
		}
	}
	if b.links > before && (before == 0 || b.awaited != wasAwaited || f.sieveIsBehind()) {
		f.siever.wake()
	}
}

// checkRecent appends to repeats whether each of b.ways is in the cache of recent
// links, and moves them all into that cache. The first loop has no branch, so that the
// processor's cache misses overlap. It settles most links, which repeat with the very same rank.
func (b *backlog) checkRecent(repeats []bool, mindDepth bool) []bool {
	first := len(repeats)
	for _, way := range b.ways {
		repeats = append(repeats, b.recent.holds(way.key, way.rank))
	}
	for i, way := range b.ways {
		if repeats[first+i] {
			continue
		}
		known := b.recent.slot(way.key).least() == way.least() && !b.recent.holds(way.key, crawl.RankTooDeep)
		if repeats[first+i] = b.recent.repeats(way.key, way.rank, mindDepth); known && !repeats[first+i] {
			b.betterWays++
		}
	}
	b.ways = b.ways[:0]
	return repeats
}

// isEmbed reports whether a link leads to an embed to fetch, whatever seeds are still to be read.
func (l link) isEmbed() bool {
	return (l.Hop == crawl.HopEmbed || (l.Hop == crawl.HopRedirect || l.own) && l.from.IsEmbed()) &&
		!l.Unchecked && (l.kind == toFollow || l.kind == foundAgain) && l.Details.Get(crawl.SavedIn) == ""
}

// guessEmbeds is for a block that Open has found. Any link of one that lies in the store may be an embed.
func (b *block) guessEmbeds() {
	err := eachLink(b.plain, b.links, func(l link) {
		if l.isEmbed() {
			b.embeds++
		}
	})
	if err != nil {
		b.embeds = b.links
	}
}

// Hurry makes the sieve check the present backlog, and for a while the filed links, with hardly a rest.
func (f *Frontier) Hurry() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := time.Now(); f.filed.links > 0 && f.filed.hurriedUntil.Sub(now) < hurriedFor/2 {
		f.filed.hurriedUntil = now.Add(hurriedFor)
		f.lapper.wake()
	}
	if f.backlog.links > 0 && !f.backlog.hurried {
		f.backlog.hurried = true
		f.siever.wake()
	}
}

// noteLowHost notes that a host is about to have no URL left, so that links which
// may be for it do not wait.
func (f *Frontier) noteLowHost() {
	if f.backlog.links > 0 && f.window.waiting == 0 {
		f.backlog.awaited = true
		f.siever.wake()
	}
}

// tellSieve gives the sieve an entry that is no page's link. Once a frontier has spilled, nobody else may admit anything.
func (f *Frontier) tellSieve(kind linkKind, e crawl.Entry) {
	f.backlog.append(kind, &e, nil, 1, f.budget)
	f.backlog.awaited = true
	f.siever.wake()
}

func (b *backlog) append(kind linkKind, e *crawl.Entry, links crawl.Links, count int, limits budget) {
	before := len(b.open.plain)
	b.open.plain = appendBytes(appendEntry(b.open.plain, e, &crawl.Entry{}, kind), links)
	b.open.links += count
	if len(links) > 0 { // Each would allocate a buffer for every seed.
		for l := range links.Each() {
			if (link{Link: l, kind: kind, from: e}).isEmbed() {
				b.open.embeds++
				b.embeds++
			}
		}
	} else if e.IsEmbed() && ownLink(kind, e).isEmbed() {
		b.open.embeds++
		b.embeds++
	}
	b.links += count
	b.memoryBytes += int64(len(b.open.plain) - before)
	if b.open.links >= min(blockLinks, limits.batchLinks()) || len(b.open.plain) >= blockBytes {
		b.endBlock()
	}
}

// endBlock adds the open block to the others.
func (b *backlog) endBlock() {
	if b.open.links > 0 {
		b.blocks = append(b.blocks, &block{links: b.open.links, embeds: b.open.embeds, plain: append([]byte(nil), b.open.plain...)})
		b.open = block{plain: b.open.plain[:0]}
	}
}

// dropBlock removes the backlog's first block, which has been sieved.
func (f *Frontier) dropBlock() {
	b := &f.backlog
	first := b.blocks[0]
	b.blocks[0], b.blocks = nil, b.blocks[1:]
	b.links -= first.links
	b.embeds -= first.embeds
	b.inherited = max(b.inherited-(first.links+1)/2, 0)
	b.memoryBytes -= int64(len(first.plain))
	first.plain = nil
	if f.delta.keptBlocks > 0 {
		f.delta.keptBlocks--
		f.delta.droppedBlocks++
	}
	if first.object != nil {
		f.delta.needCheckpoint = true // to let go of the object
	}
}

// A linkKind says what the sieve is to do with the links of an entry in the backlog.
type linkKind uint8

const (
	toFollow     linkKind = iota
	scopeKey              // it is a crawl.Scope.SeedKey, and no URL
	tooDeep               // see LeaveOut
	fetchedApart          // see NoteFetched
	foundAgain            // like toFollow, but in a page that has been read before
	toReadAgain           // see ReadAgain
	requeued              // see Requeue. The item's Reason is added to this. No reasons that hold together add up to one of the next three

	dropped  linkKind = 128 // see Dropped
	stopped  linkKind = 129 // see Stop
	toRecall linkKind = 130 // see outside.go
	refusal  linkKind = 131 // only in parcels: see waysout.go
)

func (k linkKind) isMark() bool     { return k == dropped || k == stopped }
func (k linkKind) isRequeued() bool { return requeued < k && !k.isMark() && k != toRecall }

// A link is one member of a block. Its URL is valid until the next.
type link struct {
	crawl.Link
	kind linkKind
	from *crawl.Entry
	own  bool // from is its own entry, as with a seed, and not that of its page
}

func ownLink(kind linkKind, e *crawl.Entry) link {
	return link{Link: crawl.Link{URL: []byte(e.URL), Details: e.Details}, kind: kind, from: e, own: true}
}

// rank returns that which the link would give its URL. One that is no way to it has crawl.RankUnknown.
func (l link) rank() crawl.Rank {
	switch {
	case l.kind == dropped:
		return crawl.RankDropped
	case l.kind == stopped:
		return crawl.RankPutOff
	case l.kind >= toReadAgain:
		return crawl.RankUnknown
	case l.own && l.kind != tooDeep:
		return l.from.Rank()
	}
	return l.kind.rankOf(l.from, l.Hop)
}

func (k linkKind) rankOf(from *crawl.Entry, hop crawl.Hop) crawl.Rank {
	switch k {
	case tooDeep:
		return crawl.RankTooDeep
	case fetchedApart:
		return from.Rank()
	}
	return from.RankOf(hop)
}

// hasRoutes reports whether the link is a seed that names routes, or its target. The seen-set knows nothing of routes.
func (l link) hasRoutes() bool {
	return (l.own || l.Hop == crawl.HopRedirect) && l.from.Details.Get(crawl.Routes) != ""
}

func (l link) isAddedSeed() bool {
	return l.own && l.kind == toFollow && l.Details.Get(crawl.AddedAt) != ""
}

func (l link) entry() crawl.Entry {
	if l.own {
		return *l.from
	}
	if l.kind == fetchedApart {
		return crawl.Entry{URL: string(l.URL), Path: l.from.Path, Depth: l.from.Depth, Seed: l.from.Seed}
	}
	return l.from.Follow(l.Link)
}

var errMalformedLinks = fmt.Errorf("%w: malformed links", ErrDamaged)

// eachLink visits the links of a block, which must number count.
func eachLink(plain []byte, count int, visit func(link)) error {
	d := decoder{rest: plain}
	counted := func(l link) {
		count--
		if count >= 0 {
			visit(l)
		}
	}
	for len(d.rest) > 0 {
		from, tag := d.entry(&crawl.Entry{})
		links := crawl.Links(d.bytes())
		if len(links) == 0 {
			counted(ownLink(linkKind(tag), &from))
			continue // Each would allocate a buffer for every seed.
		}
		for l := range links.Each() {
			counted(link{Link: l, kind: linkKind(tag), from: &from})
		}
	}
	if d.bad || count != 0 {
		return errMalformedLinks
	}
	return nil
}
