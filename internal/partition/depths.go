package partition

// This file keeps the order in which pages are served from changing what max_depth lets in. A URL keeps the depth at which it is first
// found. So while a page is queued, is being fetched, or has failed and may yet be served, the links of deeper pages are held back, and its own go first.
// The deeper pages themselves are fetched and saved meanwhile, and their links are committed with them.

import (
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Links wait for a page for so long, and only so many bytes of them.
	maxHold      = 2 * time.Minute
	maxHeldBytes = 512 << 10
	// In a crawl that a limit may end first, they wait only so long for a page that has not failed.
	briefHold = 3 * time.Second
	// A new holder has this long to come upon the pages that had failed.
	holdAfterMove = 3 * time.Second
	// From the default on, max_depth only ends traps, and is not worth a wait.
	unboundDepth = 20
	// The queues of a crawl's hosts are looked at for each page, unless it has more hosts than this.
	maxOrderedHosts = 256

	heldPageBytes = 150 // beside its URL and its links
)

type depths struct {
	awaited map[*task]time.Time // pages that have failed, and until when links wait for each
	lent    [unboundDepth]int   // pages on loans, by their depth
	held    []*wire.HeldPage
	bytes   int64
	links   int64
	unseen  int64     // distinct URLs among them that the frontier lacks; counted only for a suspension
	crowded bool      // the tenant has no memory for more
	changed bool      // since the last commit
	movedAt time.Time // when this holder took over
	// Links have waited for too long, or too many have. From then on they wait only for pages that have
	// failed. Otherwise a large crawl with one slow host would write all that wait with each of its commits.
	outgrown bool
}

// MindsDepth reports whether the crawl's max_depth is low enough for links to wait.
func (t *Terms) MindsDepth() bool { return t.Spec.Scope.MaxDepth < unboundDepth }

// noteLent has deeper pages' links wait for a task that is being lent, unless it is a probe.
func (d *depths) noteLent(t *task) {
	if t.ordered = t.lookup == nil && !t.host.troubled() && !t.item.IsEmbed() && t.item.Depth < unboundDepth; t.ordered {
		d.lent[t.item.Depth]++
	}
}

func (d *depths) noteReturned(t *task) {
	if t.ordered {
		d.lent[t.item.Depth]--
	}
}

// awaitPage has deeper pages' links wait for one that has failed, unless its site has never answered.
func (p *Partition) awaitPage(now time.Time, t *task) {
	d := &p.depths
	if t.awaitedOnce || int(t.item.Depth)+1 >= p.spec.Scope.MaxDepth || !p.terms.MindsDepth() {
		return
	}
	if !t.item.IsEmbed() && len(d.awaited) < maxHostRefused && p.history.hasAnswered(weburl.Origin(t.item.URL)) {
		if d.awaited == nil {
			d.awaited = map[*task]time.Time{}
		}
		d.awaited[t], t.awaitedOnce = now.Add(maxHold), true
	}
}

// openDepth returns the least depth of a page whose links are still to come. Those of deeper pages must be held back.
func (p *Partition) openDepth() uint32 {
	d, least := &p.depths, uint32(math.MaxUint32)
	for t := range d.awaited {
		least = min(least, t.item.Depth)
	}
	for _, page := range d.held {
		least = min(least, page.Depth)
	}
	if d.outgrown || !p.terms.MindsDepth() {
		return least
	}
	if depth := slices.IndexFunc(d.lent[:], func(n int) bool { return n > 0 }); depth >= 0 {
		least = min(least, uint32(depth))
	}
	if len(p.queue.hosts) <= maxOrderedHosts {
		for _, h := range p.queue.hosts {
			least = min(least, p.queuedDepth(h))
		}
	}
	return least
}

// queuedDepth returns the least depth among the next pages of a host that is well.
func (p *Partition) queuedDepth(h *host) uint32 {
	least := uint32(math.MaxUint32)
	if h.troubled() {
		return least
	}
	// Links may be queued behind an embed, unless the host is a third party's.
	if first, ok := p.frontier.Peek(h.name); ok && !(h.thirdParty && first.IsEmbed()) {
		least = first.Depth
	}
	for _, list := range [][]*task{h.pages, h.holderOnly, {h.control, h.blockedBy}} {
		for _, t := range list {
			if t != nil && !t.item.IsEmbed() {
				least = min(least, t.item.Depth)
			}
		}
	}
	return least
}

// holdBack keeps those of a saved page's links that must wait, and returns the others.
func (p *Partition) holdBack(from crawl.Entry, links crawl.Links) crawl.Links {
	if len(links) == 0 || from.Depth <= p.openDepth() {
		return links
	}
	var held, others crawl.LinksBuilder
	for url, hop := range links.All() {
		if from.Child("", hop).Depth > from.Depth {
			held.Add(url, hop)
		} else {
			others.Add(url, hop)
		}
	}
	if len(held.Links()) > 0 {
		p.hold(&wire.HeldPage{Url: from.URL, Path: from.Path, Depth: from.Depth, Seed: from.Seed, Links: slices.Clone(held.Links())})
	}
	return others.Links()
}

func heldSize(page *wire.HeldPage) int64 {
	return int64(heldPageBytes + len(page.Url) + len(page.Links))
}

func countLinks(page *wire.HeldPage) (n int64) {
	for range crawl.Links(page.Links).All() {
		n++
	}
	return n
}

func (p *Partition) hold(page *wire.HeldPage) {
	p.depths.held = append(p.depths.held, page)
	links := countLinks(page)
	p.depths.links += links
	p.limits.linksPerPage = max(p.limits.linksPerPage, float64(links)) // or frontierRoom would take pages to have few
	p.chargeHeld(heldSize(page))
}

func (p *Partition) chargeHeld(bytes int64) {
	d := &p.depths
	d.bytes, d.changed, d.crowded = d.bytes+bytes, true, p.cfg.Pool.ChargeBeside(p.owner.GetTenant(), bytes)
}

// reviewHeld lets the links go that need not or cannot wait any longer. It returns when to look again, or zero.
func (p *Partition) reviewHeld(now time.Time) time.Time {
	d := &p.depths
	for t, until := range d.awaited {
		if now.After(until) {
			delete(d.awaited, t)
		}
	}
	if len(d.held) == 0 {
		return time.Time{}
	}
	for i, page := range d.held {
		if page.UntilUnixMs == 0 {
			d.setDeadline(i, now.Add(maxHold).UnixMilli())
		}
	}
	d.outgrown = d.outgrown || p.holdHarmsLimits(now)
	open := p.openDepth()
	p.releaseLinks(func(page *wire.HeldPage) bool {
		left := time.UnixMilli(page.UntilUnixMs).Sub(now)
		d.outgrown = d.outgrown || d.bytes > maxHeldBytes || left <= 0
		tooMany := d.bytes > maxHeldBytes || d.crowded || p.heldFillFrontier()
		return tooMany || left.Abs() > maxHold || left <= 0 || page.Depth <= open && now.Sub(d.movedAt) > holdAfterMove
	})
	return now.Add(minRest)
}

// setDeadline replaces a held page, since a commit that is under way may have the old one.
func (d *depths) setDeadline(i int, unixMS int64) {
	page := d.held[i]
	d.held[i] = &wire.HeldPage{Url: page.Url, Path: page.Path, Depth: page.Depth, Seed: page.Seed, Links: page.Links, UntilUnixMs: unixMS}
	d.changed = true
}

// suspendHeld prepares the last commit before a suspension. The links stay held, and their wait begins anew
// under the next holder. They are counted all the same, since the crawl may be cancelled and never get one.
func (p *Partition) suspendHeld() {
	for i := range p.depths.held {
		p.depths.setDeadline(i, 0)
		p.changes.results++
	}
	p.depths.unseen, _ = p.countHeld()
}

// countHeld returns how many URLs among the held links are new, unless the sieve is still busy with that.
func (p *Partition) countHeld() (unseen int64, busy bool) {
	var links []crawl.Links
	for _, page := range p.depths.held {
		links = append(links, page.Links)
	}
	return p.frontier.CountUnseen(links)
}

// discovered returns the count to commit. After a suspension it is ahead of the frontier's, until the held links have been admitted.
func (p *Partition) discovered(admitted int64) int64 {
	if !p.terms.MindsDepth() {
		return admitted
	}
	return max(admitted+p.depths.unseen, p.log.position.GetDiscovered())
}

// holdHarmsLimits reports whether the crawl's limits speak against waiting any longer for pages that have not failed. Some links must be held.
func (p *Partition) holdHarmsLimits(now time.Time) bool {
	d, limits := &p.depths, p.spec.Limits
	// The pages of its other hosts may be all that such a crawl needs, or has time for.
	mayEndEarly := limits.MaxPages != nil || limits.MaxBytes != nil || limits.MaxSeconds != nil
	longest := maxHold - time.UnixMilli(d.held[0].UntilUnixMs).Sub(now)
	return mayEndEarly && longest > briefHold || p.heldFillFrontier()
}

// heldFillFrontier reports whether the held links, which are not pending yet, take more than the half of the room that frontierRoom leaves.
func (p *Partition) heldFillFrontier() bool {
	limit := p.spec.Limits.MaxFrontier
	return limit != nil && p.depths.links > (*limit-p.frontier.Stats().Pending)/2
}

func (p *Partition) releaseLinks(due func(*wire.HeldPage) bool) {
	p.depths.held = slices.DeleteFunc(p.depths.held, func(page *wire.HeldPage) bool {
		if !due(page) {
			return false
		}
		p.frontier.Add(crawl.Entry{URL: page.Url, Path: page.Path, Depth: page.Depth, Seed: page.Seed}, page.Links)
		p.depths.links -= countLinks(page)
		p.chargeHeld(-heldSize(page))
		p.changes.results++
		return true
	})
}

func (p *Partition) releaseAllLinks() { p.releaseLinks(func(*wire.HeldPage) bool { return true }) }

// take returns what a commit has to hold, or nil.
func (d *depths) take(checkpoint bool) *wire.HeldLinks {
	changed := d.changed
	if d.changed = false; !changed && (!checkpoint || len(d.held) == 0) {
		return nil
	}
	return &wire.HeldLinks{Pages: slices.Clone(d.held)}
}

func (p *Partition) restoreHeld(now time.Time, log []*wire.LogEntry) {
	var latest *wire.HeldLinks
	for _, entry := range log {
		if entry.Held != nil {
			latest = entry.Held
		}
	}
	for _, page := range latest.GetPages() {
		p.hold(page)
	}
	if len(p.depths.held) > 0 {
		p.depths.movedAt = now
	}
}
