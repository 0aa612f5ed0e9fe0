package partition

// This file tells the gate which of the crawl's requests are pages, and carries a long delay from holder to holder.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// isPage reports whether the request must keep the delay after the last page.
func (t *task) isPage() bool { return t.lookup == nil && keepsDelay(t.item.Entry) }

// IsPage is the same for a task that is lent.
func IsPage(t *wire.Task) bool { return !t.Robots && keepsDelay(EntryOf(t)) }

func keepsDelay(e crawl.Entry) bool { return !e.IsEmbed() && !e.IsExpiringFile() }

// maxEmbedsInHand bounds how far embedsNext looks. No turn has more.
const maxEmbedsInHand = 32

// embedsNext is how many of the host's next requests are known to be no pages.
func (h *host) embedsNext(plan trouble.Plan) int {
	switch {
	case len(h.lookups) > 0:
		return len(h.lookups)
	case h.pageNext || h.trouble.InTrouble() || plan.Test != trouble.NoTest:
		return 0
	case h.thirdParty:
		return plan.Requests
	case plan.Retry >= 0:
		return 0
	}
	inHand := h.pages[:min(len(h.pages), maxEmbedsInHand)]
	if i := slices.IndexFunc(inHand, (*task).isPage); i >= 0 {
		inHand = inHand[:i]
	}
	return int(h.embeds) + max(len(inHand)-1, 0)
}

// noteRest tells a visit's turn what decides its rest. The visit has made so many requests.
func (v *visit) noteRest(end *wire.VisitEnd, requests int) {
	if end.TookNs != nil && !end.Aborted {
		hadPage := v.test != nil || slices.ContainsFunc(v.tasks[:min(requests, len(v.tasks))], (*task).isPage)
		v.turn.Took(time.Duration(*end.TookNs), hadPage)
	}
}

// inheritLongRest makes a new holder wait out the part of the crawl's delay that the gate does not keep.
func (p *hosts) inheritLongRest(now time.Time, last *wire.LastRequest) {
	delay := p.spec.Politeness.Delay()
	if p.token <= 1 || !gate.RestsLong(delay) {
		return
	}
	// Any holder since has waited for the same time. After that only one that gave the crawl up itself can vouch for it.
	// A time far ahead is that of a wrong clock.
	p.restBegan = time.UnixMilli(last.GetEndedUnixMs())
	if last == nil || p.restBegan.Sub(now) > abortMargin || now.Sub(p.restBegan) >= delay && last.NextToken != p.token {
		p.restBegan = now
		p.changes.results++ // Otherwise each crash would begin the wait anew.
	}
	p.table.AssumeEnd(p.restBegan)
}

// lastRequest is for a commit. It is nil while the holder may be making requests.
func (p *hosts) lastRequest(now time.Time) *wire.LastRequest {
	switch {
	case *p.closed:
		last := &wire.LastRequest{NextToken: p.token + 1}
		if end := p.table.LastEnd(now); !end.IsZero() {
			last.EndedUnixMs = end.Add(abortMargin).UnixMilli()
		}
		return last
	case gate.RestsLong(p.spec.Politeness.Delay()) && now.Sub(p.restBegan) < p.spec.Politeness.Delay():
		return &wire.LastRequest{EndedUnixMs: p.restBegan.UnixMilli()}
	}
	return nil
}
