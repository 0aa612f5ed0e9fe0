package partition

import (
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

func (p *results) save(t *task, result *wire.Result) {
	failpoint.PoisonHolder(t.item.URL)
	redirects := t.item.IsSeed() && hasTarget(result)
	if t.item.IsSeed() && p.spec.OnlyNew != nil {
		p.backlog.rounds.noteSeed(t.item.Entry)
	}
	if t.item.IsSeed() && !redirects {
		p.history.noteAnswer(seedKey(weburl.Origin(t.item.URL)))
		p.intake.trySitemap(t.item.Entry)
	}
	noteTwin(p.history, t.item.Entry, result)
	if redirects && !p.spec.IsRetry() {
		p.intake.warnOfFolder(t.item.URL, result.Links)
	}
	p.tally.warnOfResponse(t.item.Entry, result, redirects)
	p.tally.watchSession(t.item.Entry, result)
	p.renders.Offer(t.item.Entry, result, p.seedRoutes.Of(t.item.Entry))
	if !p.intake.plantLateLinks(t, result) {
		p.budget.chargeLimits(t, result, p.intake.follow(t.item.Entry, result))
	}
	p.hosts.returnFromTwin(t.item.Entry, result)
	if result.Status/100 != 3 {
		fate := frontier.NoRedirect
		if result.LeadsNowhere && !wentWrong(result) {
			fate = frontier.LeadsNowhere
		}
		p.frontier.DoneForGood(t.item, fate)
		p.rereads.SavedForGood(t.item.Entry, fate)
	}
	p.chains.settle(t)
	p.counts.Saved++
	p.tally.countSkips(result.Skips)
	p.counts.Outside = countOutside(p.counts.Outside, result.Outside)
	p.intake.noteLeftOut(result.LeftOut, t.item.URL)
	if p.resumed {
		p.resumed = false
		p.cfg.RequestCommit() // recovery ends with this page's commit
	}
}
