package partition

import (
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

func (p *Partition) save(t *task, result *wire.Result) {
	failpoint.PoisonHolder(t.item.URL)
	redirects := t.item.IsSeed() && hasTarget(result)
	if t.item.IsSeed() && p.spec.OnlyNew != nil {
		p.backlog.rounds.noteSeed(t.item.Entry)
	}
	if t.item.IsSeed() && !redirects {
		p.history.noteAnswer(seedKey(weburl.Origin(t.item.URL)))
		p.trySitemap(t.item.Entry)
	}
	noteTwin(p.history, t.item.Entry, result)
	if redirects && !p.spec.IsRetry() {
		p.warnOfFolder(t.item.URL, result.Links)
	}
	p.warnOfResponse(t.item.Entry, result, redirects)
	p.watchSession(t.item.Entry, result)
	p.renders.Offer(t.item.Entry, result, p.seedRoutes.Of(t.item.Entry))
	if !p.plantLateLinks(t, result) {
		p.chargeLimits(t, result, p.follow(t.item.Entry, result))
	}
	p.returnFromTwin(t.item.Entry, result)
	if result.Status/100 != 3 {
		p.frontier.DoneForGood(t.item)
		p.rereads.SavedForGood(t.item.Entry)
	}
	p.settle(t)
	p.counts.Saved++
	p.countSkips(result.Skips)
	p.counts.Outside = countOutside(p.counts.Outside, result.Outside)
	p.noteLeftOut(result.LeftOut, t.item.URL)
	if p.resumed {
		p.resumed = false
		p.cfg.RequestCommit() // recovery ends with this page's commit
	}
}
