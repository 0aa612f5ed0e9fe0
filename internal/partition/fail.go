package partition

import (
	"bytes"
	"cmp"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// fail gives a task up. The archive says why, except for exclusions, of which
// there may be millions that nobody wants to read about. An excluded seed of a list has a record, since the list will be deleted.
func (p *tally) fail(now time.Time, t *task, why crawl.Skip, detail string) {
	if t.lookup != nil {
		p.permits.abandonLookup(now, t, why, detail)
		return
	}
	if t.checkKey != 0 { // It is in no count.
		p.chains.settle(t)
		return
	}
	t.item.Entry = p.rereads.BestWay(t.item.Entry)
	if e := t.item.Entry; why != crawl.FailExcluded || e.Path == "" && int(e.Seed) >= len(p.spec.Seeds) && !p.spec.IsRetry() {
		var record bytes.Buffer
		from := capture.Provenance{Entry: t.item.Entry, Lease: p.lease, SignedIn: p.terms.SignedIn, Charset: t.item.Details.Get(crawl.Charset)}
		if !p.terms.Session.SignsIn() {
			from.Cookie = cmp.Or(p.cookies.For(cookies.Everyone, t.host.name).With(now, p.jars.lackedIDs(now, t).Merged(p.jars.cookiesOf(now, t))).Header(now, t.item.URL), p.spec.Retry.WayTo(t.item.Entry).Cookie)
		}
		// A bytes.Buffer does not fail.
		entry, _ := capture.Failure(&record, from, why, detail, now)
		p.addOwnRecord(record.Bytes(), entry.Append(nil))
	}
	p.chains.settle(t)
	p.counts.Failed++
	p.counts.Skips[string(why)]++
	if why == crawl.FailRobots && p.spec.Politeness.Robots == crawl.RobotsLinks {
		p.budget.exemptAsEmbed(t.item.Entry)
	}
	if !p.hosts.servedByOtherScheme(t.item.Entry) {
		p.warnOfFailure(t.item.Entry, why, detail)
	}
}

// addOwnRecord adds a record that no request has made. It stays in memory until it is committed.
func (p *tally) addOwnRecord(record, entry []byte) {
	run := pack.Run{Records: bytes.Clone(record), Entries: entry}
	p.changes.addRecords(run)
	p.limits.bytes += int64(len(run.Records))
	p.changes.failureBytes += run.Size()
	p.failureBytes += run.Size()
	if p.cfg.ChargeRecords != nil {
		p.cfg.ChargeRecords(run.Size())
	}
}
