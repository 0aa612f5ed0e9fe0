package partition

// This file has the limits that stop only links: max_bytes and max_seconds for the whole crawl, and the budgets of pages and
// bytes for each host and each domain (domains.go). They stop no embed, and no chain of redirects that has begun (see passesLimits).
//
// A host's or a domain's usage is part of a record in the frontier, and so is committed with the pages that it
// counts. A link is lent only if the host would still have room for it once every page that is on
// loan there has been saved. Links beyond a limit are taken from the queue and dropped, without
// a turn at their host, so that the embeds among them are found. Those beyond a limit of the whole crawl
// are shown as pending, so they are only put off, and return if the limit is raised.

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// plenty stands for the pages that a crawl without a limit may lend.
	plenty = 1 << 20
	// linksMemory is about how many pages limits.linksPerPage looks back on.
	linksMemory = 64
)

// limits is what a partition measures against the limits of its whole crawl.
type limits struct {
	bytes     int64     // of its archive, uncommitted pages included
	began     time.Time // as if it had run without a break
	committed time.Time // when its running time last was
	reached   crawl.Skip
	example   string // the first link that it has stopped under this holder

	linksPerPage float64 // the most that may be new, lately
	returnSlowly bool    // among its links, this holder has put off pages that lacked room for their redirects
}

func newLimits(now time.Time, position *wire.Position) limits {
	ran := time.Duration(position.GetRanMs()) * time.Millisecond
	soFar := float64(position.GetDiscovered()) / float64(max(position.GetSaved(), 1))
	return limits{bytes: position.GetArchiveBytes(), began: now.Add(-ran), committed: now, linksPerPage: soFar}
}

// commit returns the running time to commit.
func (l *limits) commit(now time.Time) time.Duration {
	l.committed = now
	return now.Sub(l.began)
}

// chargeLimits counts a page that is being saved, and has so many links that may be new.
func (p *budget) chargeLimits(t *task, result *wire.Result, links int64) {
	used := frontier.Usage{Bytes: result.RecordBytes}
	if !p.isEmbed(t.item.Entry) {
		used.Pages = 1
		p.queue.reserve.pages++
	}
	p.frontier.Charge(t.item, used)
	p.limits.linksPerPage = max(float64(links), p.limits.linksPerPage*(1-1.0/linksMemory))
}

// limitReached returns the limit that the whole crawl has reached, if any, and otherwise when it will reach max_seconds.
func (p *budget) limitReached(now time.Time) (_ crawl.Skip, deadline time.Time) {
	p.discountOutages(now)
	limits := p.allowance.Limits
	if limits.MaxSeconds != nil {
		deadline = p.limits.began.Add(time.Duration(*limits.MaxSeconds) * time.Second)
	}
	switch {
	case limits.MaxBytes != nil && p.crawlBytes() >= *limits.MaxBytes:
		return crawl.StopBytes, time.Time{}
	case limits.MaxSeconds != nil && !now.Before(deadline):
		return crawl.StopSeconds, time.Time{}
	}
	return "", deadline
}

// byteRoom returns the wire.Visit.ByteRoom of a visit that has just begun.
func (p *budget) byteRoom() int64 {
	limit := p.allowance.MaxBytes
	if limit == nil || p.limits.reached != "" {
		return 0
	}
	return max(1, p.shareOf(*limit-p.crawlBytes())/int64(2*len(p.queue.turns)))
}

// crawlBytes is the size of the whole crawl's archive, uncommitted pages included.
func (p *budget) crawlBytes() int64 { return p.limits.bytes + p.others.GetArchiveBytes() }

// awaitsOthersBytes reports whether a partition has used its share of what max_bytes had left, and must first hear what the others have used.
func (p *budget) awaitsOthersBytes() bool {
	limit := p.allowance.MaxBytes
	if limit == nil || p.others.GetParts() == 0 || p.limits.reached != "" {
		return false
	}
	return p.heard.IsZero() || p.limits.bytes-p.adoptedBytes > p.shareOf(*limit-p.crawlBytes())
}

// reviewLimits stops the crawl's links once it has reached a limit. It returns when to look again, or zero.
func (p *budget) reviewLimits(now time.Time) time.Time {
	reached, deadline := p.limitReached(now)
	if reached != p.limits.reached {
		p.applyLimits(now)
	}
	if deadline.IsZero() {
		return deadline
	}
	if p.inOutage() {
		return now.Add(reviewEvery)
	}
	if now.Sub(p.limits.committed) > clockCommit {
		p.changes.results++
	}
	return now.Add(min(deadline.Sub(now), reviewEvery))
}

// applyLimits must follow a change of the limits or the lists.
func (p *budget) applyLimits(now time.Time) {
	if p.limits.reached, _ = p.limitReached(now); p.limits.reached == "" {
		p.limits.example, p.redirects.due = "", true
	}
	p.queue.window.terms = 0
	clear(p.backlog.rounds.full)
	p.frontier.SetLists(p.lists, p.limits.reached != "")
	for _, h := range p.queue.hosts {
		p.hosts.hostChanged(now, h)
	}
	p.lender.recallAll()
}

// finishReason is why a crawl that has nothing left has finished early, or "".
func (p *budget) finishReason() string {
	for _, why := range []crawl.Skip{crawl.StopBytes, crawl.StopSeconds} {
		if p.limits.reached == why || p.counts.Skips[string(why)] > 0 {
			return string(why)
		}
	}
	return ""
}

// roomAt returns how many more links may be lent at a host now. If no result that is still
// to come can make room, it also returns the limit that has been reached.
func (p *budget) roomAt(h *host) (room int64, reached crawl.Skip) {
	limits := p.allowance.Limits
	if p.limits.reached != "" {
		return 0, p.limits.reached
	}
	room = min(p.linkRoom(), plenty)
	if b := (quota{limits.MaxPagesPerHost, limits.MaxBytesPerHost, crawl.FailHostPages, crawl.FailHostBytes}); b.pages != nil || b.bytes != nil {
		own, reached := b.room(p.frontier.Used(h.name), p.redirects.pagesAt[h.name], h.lent, limits.MaxBodyBytes)
		if room = min(room, own); reached != "" {
			return 0, reached
		}
	}
	if limitsDomains(limits) {
		shared, reached := p.roomIn(p.domainOf(h))
		return min(room, shared), reached
	}
	return room, ""
}

// A quota is the limits for each host, or those for each domain.
type quota struct {
	pages, bytes     *int64
	byPages, byBytes crawl.Skip
}

// room is roomAt for one budget, of which so much is used, with so many links held as redirects and so many pages on loan.
func (b quota) room(used frontier.Usage, held int64, lent int, maxBodyBytes int64) (room int64, reached crawl.Skip) {
	room = plenty
	if b.pages != nil {
		if room = *b.pages - used.Pages - held; room <= 0 {
			return 0, b.byPages
		}
	}
	if b.bytes != nil {
		if used.Bytes >= *b.bytes {
			return 0, b.byBytes
		}
		// Only the last link may pass the limit, whatever the size of those before it.
		room = min(room, max(1, (*b.bytes-used.Bytes)/maxBodyBytes))
	}
	return room - int64(lent), ""
}

// checkLimits drops a link that is beyond a limit, and postpones one that might be.
func (p *budget) checkLimits(t *task, chosen int) verdict {
	room, reached := p.roomAt(t.host)
	switch {
	case room > int64(chosen), p.isEmbed(t.item.Entry), reached != "" && p.passesLimits(t.item.Entry):
		return allowed
	case reached == "":
		return postponed
	}
	p.dropLink(t, reached)
	return givenUp
}

// hasLinksToDrop reports whether dropLinks has work at a host.
func (p *budget) hasLinksToDrop(h *host) bool {
	hasLink := func(tasks []*task) bool {
		return slices.ContainsFunc(tasks, func(t *task) bool { return !p.passesLimits(t.item.Entry) })
	}
	return h.limit != "" && (h.ready > 0 && len(h.pages) == 0 && p.queue.tasks < maxTasks ||
		hasLink(h.pages) || hasLink(h.holderOnly) || hasLink(h.trouble.Retries) || slices.ContainsFunc(h.lookups, p.isForStoppedLink))
}

// isForStoppedLink reports whether a lookup of robots.txt is for a page that a limit of the whole crawl stops. That page waits in no host's lists.
func (p *budget) isForStoppedLink(t *task) bool {
	return p.limits.reached != "" && !p.passesLimits(t.lookup.page)
}

// dropLinks drops some links of a host that has reached a limit, and returns how many.
func (p *budget) dropLinks(now time.Time, h *host) int {
	for i := slices.IndexFunc(h.lookups, p.isForStoppedLink); i >= 0; i = slices.IndexFunc(h.lookups, p.isForStoppedLink) {
		p.hosts.hostChanged(now, p.permits.endLookup(takeAt(&h.lookups, i)))
	}
	if len(h.pages) == 0 {
		p.hosts.takeFromFrontier(now, h, maxFailedAtOnce)
	}
	before := h.tasks
	for _, list := range h.lists() {
		*list = slices.DeleteFunc(*list, func(t *task) bool {
			if !p.passesLimits(t.item.Entry) {
				p.dropLink(t, h.limit)
			}
			return !p.passesLimits(t.item.Entry)
		})
	}
	return before - h.tasks
}

// passesLimits is true of embeds, and of every request in a chain of redirects that has begun, since a chain is one fetch.
// That includes its first URL, if that is asked for again: with new cookies, or by a new holder.
func (p *budget) passesLimits(e crawl.Entry) bool {
	return p.isEmbed(e) || e.IsTarget() || p.redirects.hasBegun(e.URL)
}

// dropLink leaves no record, since there may be millions.
func (p *budget) dropLink(t *task, why crawl.Skip) {
	if why == p.limits.reached {
		p.frontier.Stop(t.item)
		p.limits.example = cmp.Or(p.limits.example, t.item.URL)
	}
	if p.chains.settle(t); why == p.limits.reached {
		return
	}
	if frontier.IsSecondTry(t.item.Entry) {
		p.frontier.SetAside(t.item.Entry)
	}
	p.counts.Skips[string(why)]++
	p.exemptAsEmbed(t.item.Entry)
	p.backlog.notes.dropLink(t.item.Entry, p.spec.Collection != "")
	p.carryover.stopBacklog(t.host.name, why) // A large frontier forgets what a host without work has used.
	switch why {
	case crawl.FailDomainPages, crawl.FailDomainBytes:
		p.counts.Failed++
		p.tally.warn(crawl.WarnDomainLimit, 1, t.item.URL)
	default:
		p.counts.Failed++
		p.tally.warn(crawl.WarnHostLimit, 1, t.item.URL)
	}
}

// frontierRoom is how many more pages may be lent before their links could take the crawl past
// max_frontier. It takes all unsieved links for new, and leaves half of the room for pages
// with more links than expected. Once nothing is left to count it allows one more.
func (p *budget) frontierRoom() int64 {
	limit := p.allowance.MaxFrontier
	if limit == nil {
		return plenty
	}
	stats, uncounted := p.frontier.Stats(), *p.reserved
	if !p.heard.IsZero() { // The root has yet to see the mail of these.
		uncounted += p.counts.Saved + p.counts.Failed - p.adoptedURLs
	}
	room := int64(float64(p.shareOf(*limit-stats.Pending-stats.Unsieved-p.others.GetPending()))/2/max(p.limits.linksPerPage, 1)) - uncounted
	if stats.Unsieved+uncounted == 0 {
		room = max(room, 1)
	}
	return min(max(room, 0), plenty)
}
