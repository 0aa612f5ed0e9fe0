// Package timing holds the deadlines on which two nodes must agree.
//
// Each is derived from the one that it depends on, and the package's test states what must
// hold between them and what would break otherwise. A duration that concerns one node alone
// stays with the code that uses it. Nodes of one cluster must have the same values, so a
// change here may call for a new wire.Format.
package timing

import "time"

// A worker's lease.
const (
	// RenewEvery is how often a worker renews its lease, and how often it reports to the leader.
	RenewEvery = 500 * time.Millisecond
	// SilentAfter is two missed renewals. The worker has probably died and is given
	// nothing new, although its lease must stand for longer.
	SilentAfter = 2 * RenewEvery
	// LeaseTTL is how long a renewal lets requests stay open, counted from its sending.
	LeaseTTL = 6 * RenewEvery
	// ShortTTL takes its place for a worker that is not strained, and counts from its last renewal or beat.
	ShortTTL = 3 * RenewEvery
	// StarvedTTL takes its place for a worker whose cores are short. Its loans last as long, so that a late call
	// keeps requests from beginning and aborts none.
	StarvedTTL = 3 * LeaseTTL
	// StarvedGrace is how much longer than usual others wait for such a worker, and it for them.
	StarvedGrace = StarvedTTL - LeaseTTL
	// BeatBelow is what is left of a short lease when a renewal is late, and the worker begins to beat.
	BeatBelow = ShortTTL - ClockMargin - RenewEvery - StrainedAfter
	// LenderBeatsBelow takes its place while the worker lends.
	LenderBeatsBelow = ShortTTL - ClockMargin - BeatEvery
	// BeatEvery is the least time between two beats.
	BeatEvery = RenewEvery / 2
	// LateAfter is the age of its last renewal at which a worker that is being refused beats, however long its lease is, so that it can serve as a juror.
	LateAfter = RenewEvery + StrainedAfter
	// RideFor is how long after its last renewal a jury can keep a worker fetching. It is also how long the ledger waits for a jury that it cannot ask.
	RideFor = 4 * LeaseTTL
	// StrainedAfter is the delay of a timer, or of a beat, after which a worker asks for the long lease.
	StrainedAfter = 150 * time.Millisecond
	// SlowRequest is the mean time of a crawl's requests from which some outlast a short lease if their worker freezes.
	SlowRequest = (ShortTTL - RenewEvery) * 6 / 10
	// RenewTimeout is how long a worker waits for an answer, since a later one would be of little use.
	RenewTimeout = LeaseTTL - RenewEvery
	// ClockMargin is how long before its lease could end that a worker stops its requests.
	// It allows for timers that fire late, and clocks that run apart.
	ClockMargin = LeaseTTL / 20
)

// A loan of visits from a crawl's holder to a borrower.
const (
	// ExchangeEvery is how often, at the least, a borrower calls the holder.
	ExchangeEvery = RenewEvery
	// LoanTTL is how long a borrower may keep requests open after it sent an exchange that was answered, unless its holder is starved.
	LoanTTL = LeaseTTL - RenewEvery
	// LoanOverAfter is how long after the last exchange the holder is certain that a loan is over.
	LoanOverAfter = LoanTTL + RenewEvery/2
	// BorrowerGivesUpAfter is how long a borrower repeats an exchange that is not answered.
	BorrowerGivesUpAfter = LeaseTTL + SilentAfter
)

// Orders to stop, which are a user's or a site's Retry-After.
const (
	// ObeyedWithin is the API's promise of how soon after a change no request is begun against it.
	ObeyedWithin = 2 * time.Second
	// BeginFor is how long after a renewal was sent requests may begin. After that it may have missed an order that is due.
	BeginFor = ObeyedWithin - ClockMargin
	// AwaitHolderFor is how long a coordinator holds that answer back until the holder has obeyed.
	AwaitHolderFor = LeaseTTL + SilentAfter - ObeyedWithin
	// CountLinksFor is how long a cancel waits for a large crawl to count its links.
	CountLinksFor = 6 * time.Second
	// BorrowerStopsAfter is how long after it last asked for recalls a borrower may begin a request.
	BorrowerStopsAfter = ObeyedWithin - RenewEvery
)

// Calls that a coordinator holds open until it has news.
const (
	// WatchWait is how long it waits for a change to a worker's assignments. The caller allows RenewTimeout.
	WatchWait = SilentAfter - SilentAfter/10
	// LongPollWait is how long the leader waits for the gate's orders, or for a job.
	LongPollWait = 5 * time.Second
	// LongPollTimeout is how long the worker waits for that answer.
	LongPollTimeout = LongPollWait + 2*SilentAfter
)

// A worker's health, as it reports it and as the leader judges it.
const (
	// ProbeAfter is how long a worker lets ordinary work end a doubt about the store, its
	// disk or the web before it probes, and the time between its probes.
	ProbeAfter = 2 * time.Second
	// WellBelow is how long anything may fail a worker that the leader still counts as well.
	WellBelow = ProbeAfter + RenewEvery
	// WebDownWithin is how soon after a failed request a worker knows that it may reach no site.
	// A partition gives no host up sooner.
	WebDownWithin = 2 * ProbeAfter

	// DismissAfter is how long a worker may be out of touch with the leader, either way, before
	// it loses its lease. Until then the gate can take no host back from it. A starved worker has StarvedGrace more.
	DismissAfter = 2 * WellBelow
	// OutOfTouchAfter is when the worker itself concludes that, and wants no crawls under its next lease.
	OutOfTouchAfter = DismissAfter - 2*RenewEvery

	// BarAfter is how long the store, its disk or the web may fail a worker before it loses
	// its partitions. Ceph stalls for less when it loses a machine.
	BarAfter = 4 * WellBelow
	// StoreTooSlow is the duration of a call that shows no health, even if it succeeds.
	StoreTooSlow = BarAfter - ProbeAfter
	// BorrowerUploadTimeout is how long a borrower keeps a crawl waiting for an upload.
	BorrowerUploadTimeout = BarAfter * 3 / 2
)

// Strains reports whether a delay is a sign of load. A longer one is that of a freeze or a cut, which says nothing of the time after it.
func Strains(delay time.Duration) bool { return delay > StrainedAfter && delay < SilentAfter }

// These are for the parts of a divided crawl and its root.
const (
	// ReportTimeout bounds a part's call to its root. It is short, so that parts soon find the next holder of a root that has frozen.
	ReportTimeout = 2 * SilentAfter
	// RootUnheardFor is how long a root stays on a worker that most of its parts do not reach. Parts that have died are back by then.
	RootUnheardFor = LeaseTTL + ReportTimeout
	// RootUnreachedFor is how long a part stays on a worker that cannot reach its root. The root moves first, if the fault is its own.
	RootUnreachedFor = 2 * RootUnheardFor
)
