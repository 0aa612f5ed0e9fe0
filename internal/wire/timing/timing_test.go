package timing

import (
	"testing"
	"time"
)

func TestDeadlinesAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{RenewEvery, SilentAfter, "a healthy worker looks dead between two renewals"},
		{SilentAfter, LeaseTTL, "new crawls wait on a dead worker until its lease ends"},
		{SilentAfter + RenewEvery, LeaseTTL - ClockMargin, "two lost renewals abort every open request"},
		{SilentAfter, ShortTTL, "new crawls wait on a dead worker until its short lease ends"},
		{2 * BeatEvery, BeatBelow, "two lost beats abort every open request"},
		{BeatBelow, ShortTTL - ClockMargin - RenewEvery, "a worker beats although its renewals are in time"},
		{LateAfter, ShortTTL - 2*ClockMargin, "requests cease to begin before any juror has missed the coordinators"},
		{StarvedTTL, RideFor, "a starved worker's lease ends while its permit lasts"},
		{RenewTimeout, LeaseTTL - ClockMargin, "a renewal is awaited after it has become useless"},

		{ExchangeEvery, BorrowerStopsAfter, "a healthy borrower stops between two exchanges"},
		{BorrowerStopsAfter, LoanTTL, "a borrower begins requests that it must abort at once"},
		{LoanTTL + ClockMargin, LoanOverAfter, "a host is given away while a borrower has a request open there"},
		{LoanOverAfter + ClockMargin, LeaseTTL, "ending a dead lender's lease early saves no time"},
		{LoanOverAfter, BorrowerGivesUpAfter, "a borrower throws away pages that the holder still waits for"},

		{LeaseTTL, AwaitHolderFor + ObeyedWithin, "a silent holder makes requests after a user was promised none"},
		{SilentAfter + RenewEvery, BeginFor, "two lost renewals stop every crawl"},
		{ExchangeEvery + RenewEvery, BeginFor, "a healthy holder's borrower stops between two exchanges"},
		{BorrowerStopsAfter, ObeyedWithin, "a borrower that is cut off ignores a Retry-After"},

		{WatchWait, RenewTimeout, "a worker takes a coordinator without news for a dead one"},
		{LongPollWait, LongPollTimeout, "a worker takes a leader without news for a dead one"},

		{ProbeAfter, WellBelow, "a worker counts as unwell before it could probe, which excuses those that are"},
		{ProbeAfter/4 + ProbeAfter + ProbeAfter/2, WebDownWithin, "a host is given up before the first probe of the web has timed out"},
		{WebDownWithin + ProbeAfter + RenewEvery, BarAfter, "a worker is barred in an outage, before the others have reported it"},
		{WellBelow, DismissAfter, "the first worker to lose the leader is dismissed, although all have"},
		{OutOfTouchAfter + RenewEvery, DismissAfter, "a dismissed worker takes crawls again under its next lease"},
		{StoreTooSlow + RenewEvery, BarAfter, "a worker whose calls are all slow is barred and readmitted in turns"},
		{BarAfter, BorrowerUploadTimeout, "borrowers throw pages away during a stall of the store that moves no holder"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v must be less than %v, or else %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
