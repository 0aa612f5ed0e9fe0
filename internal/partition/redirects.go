package partition

// A page may send a new visitor through a check of cookies, and back to its own URL. A saved URL is never asked
// for again, so a redirect is held, neither saved nor committed, until its target has an outcome. The target
// enters the frontier at once, and carries the chain so far in its details.
//
// If the chain comes back with new cookies, the page is asked for again. The URLs in between are checks. They
// are not saved, since other pages may need them too, and so they can be asked for outside the frontier.
//
// A page whose redirect finds no room is put off, and asked for again when there is some.
//
// A new holder asks for the held URLs again, before their targets. The log tells it which targets are still awaited, and which are checks.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxReturns ends a circle that sets a new cookie each time round.
const maxReturns = 3

func chainOf(e crawl.Entry) *wire.Chain {
	chain := &wire.Chain{}
	_ = proto.Unmarshal([]byte(e.Details.Get(crawl.Chain)), chain) // Only withChain writes it.
	return chain
}

func withChain(details crawl.Details, chain *wire.Chain) crawl.Details {
	encoded, _ := proto.Marshal(chain) // Cookies are UTF-8.
	return details.With(crawl.Chain, string(encoded))
}

// answered takes the response to a request for a page.
func (p *Partition) answered(now time.Time, t *task, result *wire.Result) {
	switch role := t.item.Details.Get(crawl.WasCheck); {
	case role == checkSavedLast: // This was only to see its links.
		p.addLinks(t.item.InCharset(result.Charset), result.Links)
		p.settle(t)
	case result.Redirect != nil && role == checkSavedAsPage:
		p.fail(now, t, crawl.FailFetch, onlyChecks)
	case result.Redirect == nil, role != "", !p.redirected(now, t, result):
		p.saveAnswer(now, t, result)
	}
}

func (p *Partition) saveAnswer(now time.Time, t *task, result *wire.Result) {
	if t.checkKey != 0 {
		p.checkAnswered(t, result)
		p.settle(t)
		return
	}
	if wasCheck(t) {
		p.redirects.removeCheck(digest(t.item.URL))
	}
	p.changes.addRecords(pack.Run{Records: result.Redirect.GetRecords(), Entries: result.Redirect.GetEntries()})
	p.limits.bytes += result.RecordBytes
	p.keepInnerCookies(now, t, result.Cookies)
	p.save(t, result)
}

// redirected follows a redirect. It reports false if that is to be saved now.
func (p *Partition) redirected(now time.Time, t *task, result *wire.Result) bool {
	chain, to := chainOf(t.item.Entry), digest(result.Redirect.Target)
	set := cookies.List(result.Cookies)
	if len(chain.Earlier) == 0 { // Further on, the page has asked for the switch itself.
		set = set.PassedOn(t.item.URL, result.Redirect.Target)
	}
	chain.Earlier = append(chain.Earlier, digest(t.item.URL))
	chain.Cookies = cookies.List(chain.Cookies).Then(now, set)
	if i := slices.Index(chain.Earlier, to); i >= 0 {
		return p.cameBack(now, t, result.Redirect.Target, chain, i)
	}
	r := &heldRedirect{item: t.item, result: result, awaits: to, unlikely: capture.IsPermanent(int(result.Status)) && len(chain.Cookies) == 0}
	if len(chain.Earlier) == 1 && !r.unlikely && len(result.Redirect.Records) > 0 && len(result.Links) > 0 && p.redirects.isFull(p.cfg.Memory.Crowded()) {
		p.frontier.PutOff(t.item)
		p.drop(t)
		return true
	}
	for link := range crawl.Links(result.Links).Each() { // The only one is the target, unless the crawl leaves that out.
		link.Details = withChain(link.Details, chain)
		p.goTo(now, t, r, link)
	}
	switch awaited := p.redirects.isAwaited(r.awaits); {
	case t.checkKey != 0:
		p.redirects.passOn(t.checkKey, r.awaits)
	case awaited && p.redirects.hold(r, p.cfg.Memory.Crowded()):
		p.drop(t)
		return true
	default:
		p.saveRedirect(now, t, r, !awaited)
		return true
	}
	return false
}

// saveRedirect saves one that has not come back. Its target was not asked for its sake if the crawl had seen that before.
func (p *Partition) saveRedirect(now time.Time, t *task, r *heldRedirect, seenBefore bool) {
	if len(r.result.Redirect.Records) > 0 && !capture.IsPermanent(int(r.result.Status)) && p.askWithInnerCookies(t) {
		return
	}
	if r.broken || seenBefore && p.redirects.mayNeedCheck(r) {
		p.warn(crawl.WarnRedirectLoop, 1, r.item.URL)
	}
	p.saveAnswer(now, t, r.result)
}

// goTo has a redirect's target fetched and awaited, unless the crawl has seen it before.
func (p *Partition) goTo(now time.Time, t *task, r *heldRedirect, link crawl.Link) {
	if p.redirects.isCheck(r.awaits) {
		p.lastID++
		r.awaits, r.broken = r.awaits+uint64(p.lastID), true // Many pages may be at this check, each with a request of its own.
		p.redirects.await(r.awaits, target{since: now})
		p.withTask(now, frontier.Item{Entry: t.item.Follow(link)}, func(check *task) {
			check.checkKey = r.awaits
			p.queue.putBack(check)
		})
		return
	}
	var only crawl.LinksBuilder
	only.AddLink(link)
	links := only.Links()
	r.result.Links = links
	if p.addLinks(t.item.InCharset(r.result.Charset), links) > 0 && !p.redirects.isAwaited(r.awaits) {
		p.redirects.await(r.awaits, target{since: now, unsure: p.frontier.Stats().Spilled})
	}
}

// cameBack deals with a redirect to the chain's own URL at start. It reports false if the chain is simply a circle.
func (p *Partition) cameBack(now time.Time, t *task, url string, chain *wire.Chain, start int) bool {
	page, checks := &t.item, chain.Earlier[start+1:]
	if len(checks) > 0 {
		page = p.redirects.itemOf(chain.Earlier[start])
	}
	had := &wire.Chain{}
	if page != nil {
		had = chainOf(page.Entry)
	}
	if cookies.List(chain.Cookies).Header(now, url) == cookies.List(had.Cookies).Header(now, url) {
		return false // No visitor gets a page either.
	}
	if page == nil || chain.Returns == maxReturns {
		p.warn(crawl.WarnRedirectLoop, 1, url) // If the page is saved already, others can still use its checks.
	}
	if chain.Returns == maxReturns {
		return false
	}
	if page != nil {
		page.Details = withChain(page.Details, &wire.Chain{Cookies: chain.Cookies, Earlier: had.Earlier, Returns: chain.Returns + 1})
	}
	if len(checks) == 0 {
		p.queue.putBack(t)
		return true
	}
	for _, r := range p.redirects.take(func(r *heldRedirect) bool { return r.item.URL == url }) {
		p.withTask(now, r.item, p.queue.putBack)
	}
	p.redirects.checked = now
	p.dropChecks(now, t, checks)
	isOthers := func(r *heldRedirect) bool {
		return slices.Contains(checks, r.awaits) && !slices.Contains(chain.Earlier, r.key)
	}
	for _, r := range p.redirects.take(isOthers) {
		p.withTask(now, r.item, func(t *task) { p.answered(now, t, r.result) }) // It needs a request of its own at the check.
	}
	return true
}

// dropChecks takes the URLs through which a page has come back out of the frontier. The last is t's.
func (p *Partition) dropChecks(now time.Time, t *task, checks []uint64) {
	dropped := p.redirects.take(func(r *heldRedirect) bool { return slices.Contains(checks, r.key) })
	if t.checkKey == 0 {
		dropped = append(dropped, &heldRedirect{item: t.item})
	}
	p.drop(t)
	p.redirects.forget(t.checkKey)
	for _, r := range dropped {
		key := digest(r.item.URL)
		linked := p.redirects.awaited[key].linked
		if p.redirects.isAwaited(key) {
			p.frontier.Done(r.item)
			p.counts.Skips[string(crawl.SkipCookieCheck)]++
		} else { // It has been counted as discovered, so it needs an outcome.
			p.withTask(now, r.item, func(t *task) { p.fail(now, t, crawl.FailFetch, onlyChecks) })
		}
		if p.redirects.addCheck(key); r.item.IsSeed() {
			p.redirects.addCheck(passedBySeed(key))
		}
		if linked {
			var link crawl.LinksBuilder
			link.Add([]byte(r.item.URL), crawl.HopLink)
			p.addLinks(r.item.Entry, link.Links())
		}
	}
}

// withTask makes a task for use to queue or to settle.
func (p *Partition) withTask(now time.Time, item frontier.Item, use func(*task)) {
	h := p.host(now, weburl.Host(item.URL))
	use(p.queue.newTask(h, item))
	p.hostChanged(now, h)
}

// settle ends a task that has its outcome. The redirects that wait for it are saved before the next commit.
func (p *Partition) settle(t *task) {
	p.frontier.Done(t.item)
	p.rereads.Settled(t.item.Entry)
	p.drop(t)
	if len(p.redirects.awaited) > 0 {
		p.redirects.forget(cmp.Or(t.checkKey, digest(t.item.URL)))
	}
}

// reviewRedirects saves those that have nothing more to wait for.
func (p *Partition) reviewRedirects(now time.Time) {
	all := &p.redirects
	p.takeRescued(now)
	p.takeSieved(now)
	if now.Sub(all.reviewed) >= time.Second {
		all.reviewed = now
		p.expireTargets(now)
		p.bringBack()
	}
	p.releaseChecks(now)
	if all.behind = p.checksAwaitSieve(now); len(all.awaited)+len(all.held)+len(all.parked) == 0 {
		return
	}
	if all.due {
		p.takeAllIn(now, all.unpark())
	}
	if limit := p.spec.Limits.MaxPages; limit != nil && p.counts.Saved+int64(len(all.held)) >= *limit {
		for _, r := range all.held { // An earlier holder's redirects will not be saved, so their targets must stay uncounted.
			all.forget(r.awaits)
		}
	} else if p.onlyRedirectsAreLeft() {
		all.forgetAll()
	}
	// The next holder would ask for them again, which those that are unlikely to come back are not worth.
	leaving := !p.stopBy.IsZero()
	for due := leaving; due || all.due; due = false {
		all.due = false
		for _, r := range all.take(func(r *heldRedirect) bool { return !all.isAwaited(r.awaits) || leaving && all.mayLetGo(r) }) {
			all.giveUp(r.awaits)
			p.withTask(now, r.item, func(t *task) { p.saveRedirect(now, t, r, false) })
		}
		p.takeAllIn(now, all.unpark())
	}
}

// takeSieved saves the redirects whose targets a large frontier has found to be old.
func (p *Partition) takeSieved(now time.Time) {
	all := &p.redirects
	var old map[uint64]bool
	for _, sieved := range p.frontier.Targets() {
		key := digest(sieved.URL)
		switch to := all.awaited[key]; {
		case !to.unsure:
		case sieved.New:
			all.awaited[key] = target{since: now, linked: to.linked}
		case old == nil:
			old = map[uint64]bool{}
			fallthrough
		default:
			all.forget(key)
			old[key] = true
		}
	}
	if old == nil {
		return
	}
	for _, r := range all.take(func(r *heldRedirect) bool { return old[r.awaits] }) {
		p.withTask(now, r.item, func(t *task) {
			if all.isCheck(r.awaits) { // It has become one meanwhile.
				p.answered(now, t, r.result)
			} else {
				p.saveRedirect(now, t, r, true)
			}
		})
	}
}

// expireTargets stops waiting for those that are getting no nearer. Time does not count while
// the seeds are read, or while the target's host is serving the URLs before it.
func (p *Partition) expireTargets(now time.Time) {
	all := &p.redirects
	if len(all.awaited) == 0 {
		return
	}
	for _, r := range all.held {
		h := p.queue.hosts[weburl.Host(r.result.Redirect.Target)]
		if to, ok := all.awaited[r.awaits]; ok && !r.unlikely && h != nil && !h.trouble.InTrouble() && !to.unsure && h.idleSince.After(to.since) {
			all.renew(r.awaits, h.idleSince)
		}
	}
	for _, r := range slices.Backward(all.held) { // A redirect waits for as long as the next of its chain.
		all.renew(r.key, all.awaited[r.awaits].since)
	}
	patience, unread := maxRedirectWait, p.frontier.Stats().Unread
	if all.isFull(p.cfg.Memory.Crowded()) {
		patience = crowdedRedirectWait
	}
	for key, to := range all.awaited {
		if unread {
			all.renew(key, now)
		} else if now.Sub(to.since) > patience {
			all.forget(key)
		}
	}
}

// bringBack lets some of the pages go on that were put off. They may redirect again, so they leave room for those that are on their way.
func (p *Partition) bringBack() {
	all := &p.redirects
	if room := all.room(p.cfg.Memory.Crowded()); room > len(all.awaited) && p.frontier.CountPutOff() > 0 {
		p.frontier.BringBack(room / 4)
		p.cfg.Wake()
	}
}

// takeRescued keeps a large frontier from putting awaited targets behind all the pages that would be held for them,
// and a crowded one from putting embeds behind all its other hosts.
func (p *Partition) takeRescued(now time.Time) {
	room := 0
	if p.queue.window.crowded {
		room = max(maxTasks/4-p.queue.tasks, 0)
	} else if p.redirects.likely > 0 && p.queue.tasks < maxTasks/8 {
		room = maxAwaited
	}
	p.takeAllIn(now, p.frontier.Rescued(room))
}

func (p *Partition) takeAllIn(now time.Time, items []frontier.Item) {
	for _, item := range items {
		h := p.host(now, weburl.Host(item.URL))
		p.takeIn(now, h, item)
		p.hostChanged(now, h)
	}
}

// checksAwaitSieve reports whether to begin no visit until a large frontier has sieved its new links, which it hurries.
// Otherwise pages would go on redirecting to checks that cannot be fetched yet, until there was no room to hold them.
func (p *Partition) checksAwaitSieve(now time.Time) bool {
	if len(p.redirects.held) < maxAwaited/4 || now.Sub(p.redirects.checked) > time.Minute {
		return false
	}
	stats := p.frontier.Stats()
	if stats.Unsieved == stats.Filed || stats.Unread {
		return false
	}
	p.frontier.Hurry()
	return true
}

// onlyRedirectsAreLeft reports whether no awaited URL can be fetched any more.
func (p *Partition) onlyRedirectsAreLeft() bool {
	stats := p.frontier.Stats()
	return p.queue.tasks == 0 && stats.Pending+stats.Unsieved == int64(p.redirects.items()) && !stats.Unread
}

// discovered leaves the checks out of the URLs that were admitted. It must never fall, so neither does it count those that may yet turn out to be checks.
func (p *Partition) discovered(admitted int64) int64 {
	certain := admitted - p.counts.Skips[string(crawl.SkipCookieCheck)] - int64(len(p.redirects.awaited))
	return max(certain, p.log.position.GetDiscovered(), p.counts.Saved+p.counts.Failed)
}
