package rules

// A head already counts a crawl's pages and bytes exactly. It also lists the points at which the month or the crawl's
// collection has changed, and the commit that writes the head anyway adds such a point. So counting costs a commit no write.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// MonthLayout is how months are written. They are those of UTC, and sort as texts.
const MonthLayout = "2006-01"

// maxPeriodsPerMonth bounds the head of a crawl that is moved again and again. Its last collection then gets the rest of the month.
const maxPeriodsPerMonth = 8

func monthOf(at time.Time) string { return at.UTC().Format(MonthLayout) }

func workOf(p *wire.Position) *wire.Work {
	return &wire.Work{Saved: p.GetSaved(), ArchiveBytes: p.GetArchiveBytes(), SlotUs: p.GetSlotUs(), BrowserUs: p.GetBrowserUs()}
}

// plus returns a + sign * b. Either may be nil.
func plus(a *wire.Work, sign int64, b *wire.Work) *wire.Work {
	return &wire.Work{
		Saved: a.GetSaved() + sign*b.GetSaved(), ArchiveBytes: a.GetArchiveBytes() + sign*b.GetArchiveBytes(),
		SlotUs: a.GetSlotUs() + sign*b.GetSlotUs(), BrowserUs: a.GetBrowserUs() + sign*b.GetBrowserUs(),
	}
}

// periodsOf returns a crawl's periods. All that it has saved before format 14 counts for the month in which it was made.
func periodsOf(record *wire.CrawlRecord, collection string, head *wire.Head) []*wire.Period {
	if at := head.GetPosition(); len(head.GetPeriods()) > 0 || at.GetSaved()+at.GetArchiveBytes() == 0 {
		return head.GetPeriods()
	}
	return []*wire.Period{{Month: monthOf(time.Unix(0, record.Created)), Collection: collection}}
}

// periodsAtCommit returns the periods that a partition's head has once it advances.
func (s *Usage) periodsAtCommit(t *Tx, c *crawlState) []*wire.Period {
	if c.isPart() { // Its root counts what it has adopted.
		return nil
	}
	periods := periodsOf(c.record, c.spec.Collection, c.head)
	month, collection := monthOf(t.env.Now.Add(-t.env.ClockLead)), s.collections.record(c.record.Collection).GetName()
	if len(periods) == 0 {
		return []*wire.Period{{Month: month, Collection: collection}}
	}
	last := periods[len(periods)-1]
	month = max(month, last.Month) // Coordinators' clocks differ a little.
	isFull := len(periods) >= maxPeriodsPerMonth && periods[len(periods)-maxPeriodsPerMonth].Month == month
	if month == last.Month && collection == last.Collection || isFull {
		return periods
	}
	return append(slices.Clip(periods), &wire.Period{Month: month, Collection: collection, Before: workOf(c.head.Position)})
}

// usedBy returns all that a crawl has used, with a row for each period.
func usedBy(record *wire.CrawlRecord, collection string, head *wire.Head) (rows []*wire.UsageRow) {
	end := workOf(head.GetPosition())
	for _, p := range slices.Backward(periodsOf(record, collection, head)) {
		rows, end = append(rows, &wire.UsageRow{Month: p.Month, Collection: p.Collection, Work: plus(end, -1, p.Before)}), p.Before
	}
	return rows
}

// withPeriods returns the head with which a crawl retires. Its periods tell it from one that retired before usage was counted.
func withPeriods(c *crawlState) *wire.Head {
	periods := periodsOf(c.record, c.spec.Collection, c.head)
	if len(periods) == len(c.head.Periods) {
		return c.head
	}
	head := copyHead(c.head)
	head.Periods = periods
	return head
}
