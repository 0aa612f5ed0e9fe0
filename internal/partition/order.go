package partition

// This file keeps saved pages complete: a host's embeds go before its links, and
// links leave room within max_pages for the embeds that are known or to be expected.

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// An embedReserve is what a partition knows of the embeds that max_pages must leave room for.
type embedReserve struct {
	waiting int64          // at all hosts together: see embedsAt
	held    map[*host]bool // hosts whose links wait for room

	taken, pages int64 // embeds that this holder has taken from the frontier, and other URLs that it has saved
}

// embedAnswers counts the embeds that pages name and a host has answered, and its redirects of any embeds.
type embedAnswers struct{ named, redirects int64 }

func (a *embedAnswers) count(e crawl.Entry, result *wire.Result) {
	if strings.HasSuffix(e.Path, string(crawl.HopEmbed)) {
		a.named++
	}
	if e.IsEmbed() && result.Redirect != nil {
		a.redirects++
	}
}

// withTargets is how many URLs so many more will take, if they redirect as often.
func (a embedAnswers) withTargets(embeds int64) int64 {
	return embeds + embeds*min(a.redirects, 2*a.named)/max(a.named, 1) // Its redirects may be those of other hosts' embeds.
}

// linkRoom is how many more links may be lent before max_pages might leave their pages
// without embeds. It expects twice as many new embeds of each URL on loan as pages have had so far,
// since a few pages, such as a blog's lists, have far more than the others.
func (p *budget) linkRoom() int64 {
	r := &p.queue.reserve
	left, limited := p.allowance.pagesLeft(p.counts.Saved)
	if !limited {
		return plenty
	}
	waiting := r.waiting + p.renders.ExpectedURLs() + p.frontier.UnreportedEmbeds() + p.embedsElsewhere()
	embeds := r.taken + waiting
	if r.pages == 0 && p.counts.Saved > 0 { // A new holder does not know what the last one saw.
		embeds = max(embeds, 1)
	}
	if embeds == 0 {
		return plenty
	}
	unheard := p.unheardOf(p.counts.Saved + p.counts.Failed)
	left, pages := min(left-int64(len(p.redirects.held))-waiting-unheard, math.MaxInt32), max(r.pages, 1)
	if waiting+unheard == 0 { // Held redirects may be waiting for links.
		left = max(left, 1)
	}
	room := p.shareOf(left * pages / (pages + 2*embeds))
	// One page is always worth beginning, or the crawl would end short of max_pages.
	return max(room, min(left, 1)) - *p.reserved
}

// embedsAt returns how many embeds could be a host's next pages, as far as limits need to know. Those of a
// host in trouble do not count: it is given up only when all links are done, so links must not wait for it.
func (p *budget) embedsAt(h *host) int64 {
	switch {
	case h.trouble.InTrouble(), h.trouble.GivenUp() != "", h.trouble.Overdue(), !h.takesNew():
		return 0
	case h.thirdParty:
		return p.frontier.InWindow(h.name) + int64(h.tasks-h.lent)
	case len(h.pages) == 0:
	case h.pages[0].item.IsEmbed():
		taken := sort.Search(len(h.pages), func(i int) bool { return !h.pages[i].goesFirst() })
		return int64(taken + p.frontier.Embeds(h.name))
	case h.pages[0].awaited:
		return 0
	case p.allowance.limitsPages():
		return h.embedsBehindTargets() + int64(p.frontier.Embeds(h.name))
	}
	return int64(p.frontier.Embeds(h.name))
}

// firstPages returns those in hand that go before the links.
func (h *host) firstPages() []*task {
	if n := slices.IndexFunc(h.pages, func(t *task) bool { return !t.goesFirst() }); n >= 0 {
		return h.pages[:n]
	}
	return h.pages
}

func (h *host) embedsBehindTargets() (n int64) {
	for _, t := range h.firstPages() {
		if t.item.IsEmbed() {
			n++
		}
	}
	return n
}

// passTargets puts the embeds in hand before the targets of links' redirects, which need room as links do.
func (h *host) passTargets() {
	first := h.firstPages()
	if len(first) == 0 || first[0].awaited || first[0].item.IsEmbed() {
		return
	}
	var embeds, targets []*task
	for _, t := range first {
		if t.item.IsEmbed() {
			embeds = append(embeds, t)
		} else {
			targets = append(targets, t)
		}
	}
	copy(first, append(embeds, targets...))
}

// checkRoom decides whether a host's links must wait for room within the limits, or have reached one.
func (p *budget) checkRoom(h *host) {
	r, embeds := &p.queue.reserve, h.answers.withTargets(p.embedsAt(h))
	r.waiting, h.embeds = r.waiting+embeds-h.embeds, embeds
	room, limit := p.roomAt(h)
	if room <= 0 && p.allowance.limitsPages() {
		h.passTargets()
	}
	onlyLinks := embeds == 0 || h.ready == 0 && len(h.pages) > 0 && !slices.ContainsFunc(h.pages, func(t *task) bool { return t.item.IsEmbed() }) // Its embeds are being loaded.
	h.held, h.limit = room <= 0 && limit == "" && onlyLinks, limit
	if forDomain := p.waitForDomain(h); h.held && !forDomain {
		r.held[h] = true
	} else {
		delete(r.held, h)
	}
}

// forget takes a host out of the reserve. It may have embeds that the frontier has yet
// to report, which are counted again when the host comes back.
func (r *embedReserve) forget(h *host) {
	r.waiting, h.embeds = r.waiting-h.embeds, 0
	delete(r.held, h)
}

// releaseHeld lets the hosts go on that waited for other hosts' embeds.
func (p *budget) releaseHeld(now time.Time) {
	switch {
	case !p.allowance.limitsPages():
	case p.linkRoom() > 0:
		for h := range p.queue.reserve.held {
			p.hosts.hostChanged(now, h)
		}
	default:
		p.hurryEmbeds()
	}
}

// hurryEmbeds keeps embeds from waiting for a long list, and reports whether some still do. A retry's list has embeds among its seeds.
func (p *budget) hurryEmbeds() (waiting bool) {
	return !p.spec.IsRetry() && p.frontier.Stats().Unread && p.frontier.HurryEmbeds()
}

// addPage puts t at the end of the host's pages, or before the links among them.
func (h *host) addPage(t *task) {
	at := len(h.pages)
	for at > 0 && t.goesFirst() && !h.pages[at-1].goesFirst() {
		at--
	}
	h.pages = slices.Insert(h.pages, at, t)
}

// goesFirst is true of embeds, of links that expire, and of the requests that a held answer waits for.
func (t *task) goesFirst() bool {
	return t.item.IsEmbed() || t.item.Expires() || t.item.Details.Get(crawl.Chain) != "" || t.newcomers != nil
}

// filesLast puts a page's links to files behind its other links. A sitemap names each post and then its
// pictures. In this order the post is saved, and has made embeds of them, before their turn as links can come.
func filesLast(links crawl.Links) crawl.Links {
	isFile := func(link crawl.Link) bool {
		return link.Hop == crawl.HopLink && crawl.MayBeEmbedded(link.URL, link.Details)
	}
	var files crawl.LinksBuilder
	others := links.Without(func(link crawl.Link) bool {
		if !isFile(link) {
			return false
		}
		files.AddLink(link)
		return true
	})
	return append(slices.Clip(others), files.Links()...) // The first of the files shares nothing with the link before it.
}
