package partition

import (
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Deliver takes the result of a task that ran on this worker. Its records are
// either given, or stored already in spans.
func (p *Partition) Deliver(now time.Time, result *wire.Result, records pack.Run, spans []*wire.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.departure.closed || p.lender.local.tasks[result.Task] == nil {
		return
	}
	p.commitLog.changes.addRecords(records)
	p.commitLog.changes.spans = append(p.commitLog.changes.spans, spans...)
	p.results.applyResult(now, p.lender.takeBack(p.lender.local, result.Task), result)
	p.departure.checkEnding(now)
	p.cfg.Wake()
}

// applyResult applies a result whose records have just been added to the changes.
func (p *results) applyResult(now time.Time, t *task, result *wire.Result) {
	p.changes.results++
	t.noteAnswer(now)
	if result = p.jars.compareVisitors(now, t, result); result == nil {
		p.hosts.hostChanged(now, t.host)
		return
	}
	p.changes.addRecords(pack.Run{Records: result.Held.GetRecords(), Entries: result.Held.GetEntries()})
	p.jars.keepCookies(now, t, result)
	switch result.Outcome {
	case wire.Outcome_CAPTURED:
		if t.lookup != nil {
			p.limits.bytes += result.RecordBytes
			p.permits.lookupAnswered(now, t, result)
		} else {
			if result.Status < http.StatusBadRequest {
				p.mailEmbedder(p.hosts.noteEmbed(now, t.host, t.item.Entry, true), crawl.Links(result.Links))
			}
			p.triage.notePassed(now, t, result)
			judgeInnerCookies(t, result)
			p.chains.answered(now, t, result)
			p.takeFromCollection(result) // What is new today goes before what earlier runs have left.
		}
	case wire.Outcome_UNRECORDED:
		p.triage.retryUnrecorded(now, t)
		*p.unrecorded = slices.MaxFunc([]time.Time{now.Add(unrecordedBackoff), t.failures.Due()}, time.Time.Compare).Add(unrecordedBackoff)
	case wire.Outcome_ASK_AGAIN:
		if t.firstAnswer != nil && !wasTurnedAway(t) {
			p.chains.judgeLaterAnswer(now, t, result.Redirect.GetTarget())
		} else if !result.WantsCookies || !p.jars.askWithInnerCookies(now, t, "") {
			t.item.Details = crawl.Details(result.Details)
			p.queue.putBack(t)
		}
	case wire.Outcome_UNSENT:
		p.triage.retryLater(now, t)
	case wire.Outcome_REFUSED:
		p.triage.addressRefused(now, t, result.Error)
	default:
		p.tally.fail(now, t, crawl.FailFetch, result.Error)
	}
	p.hosts.hostChanged(now, t.host)
	if p.changes.bytes > urgentBytes {
		p.cfg.RequestCommit()
	}
}

func (p *tally) countSkips(skips map[string]int64) {
	for why, n := range skips {
		p.counts.Skips[why] += n
	}
}
