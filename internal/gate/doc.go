// Package gate decides when a crawl may send a request to a host, so that politeness holds
// for each crawl and for all of them together, on any workers and through crashes. It does
// no I/O, and takes the time as an argument.
//
// It has two halves. On a worker, a [Table] orders one crawl's hosts by their next allowed
// request and hands out turns, and an [Agent] speaks for all the worker's tables. That half is
// table.go, entry.go, turn.go, demand.go, news.go and agent.go. At the leader, the [Gate] sees
// every table's claim on every host. Read that half from gate.go, claim.go and host.go.
//
// # The rule
//
// A request occupies a connection from its start until the [Rest] after it is over, and may
// start only while fewer connections are occupied than are allowed. A page must also find fewer
// pages than that open, or ended within the delay (rests.go). The rule applies at three levels:
//
//   - A crawl keeps to its own connections and delays at each host.
//   - A host gets the most connections and the shortest delays among the crawls that want it,
//     but no more requests than the fastest of them would make (rate.go).
//     If many sites embed its files, it may get more connections, and so may a crawl of many sites (evidence.go).
//     Crawl-delay and the operator's settings cap the result.
//   - The hosts on one address share a bound (address.go).
//
// The last two find out how many connections a server bears in the same way (width.go, verdicts.go), and only one
// of those is quick (quick.go). A host that refuses requests gets full rests (refusals.go), and gaps between them (pace.go).
//
// # Exclusive grants and tickets
//
// A host that only one crawl wants is granted to it exclusively. Its table then applies the
// rule alone, and makes no call until the host falls idle. When a second crawl wants the
// host, or its address has no connection to spare, the gate recalls the grant. The table reports its
// open turns and its rests, and from then on the gate applies the rule by giving one ticket
// for each turn (tickets.go), in the order of a fair queue (fair.go, choose.go). A crowded address has one too (claimant.go).
// At an address that is crowded but not full, an exclusive grant has a lane, which bounds it to some of the address's connections (lanes.go).
// A request that keeps another crawl waiting for long is cut short, and made again later (overstay.go).
// After a Retry-After, the tenant that got it lets the others have the host for as long (notes.go).
//
// # Messages
//
// An agent has one call open at a time. Reports and orders carry a claim's whole state, so
// repeating one does no harm. Each request says whether the previous reply arrived, so the
// gate knows which tickets a report accounts for, and takes back those that were lost. What
// may have reached a worker is never taken back on a timeout: only the worker's report, or
// the end of its lease, frees a host.
//
// # Failures
//
// When a lease ends, the gate assumes that every request which it could have had open ended
// just then. A new leader's gate learns the claims again from the agents, and until it has
// heard from one it grants no host that the last gate may have given to that one (inventory.go).
// A crawl that is starting may use a host for half a second before the ledger lists it (provisional.go).
//
// Agents keep a claim until its rests are over, even for a closed table. So the only rests
// that a new gate cannot learn are those of leases that have ended, and for these it assumes
// a request to every such host at the moment when the last one did. What lasts too long for that
// assumption is kept in the ledger: Retry-After, Crawl-delay, widths and refusals (notes.go).
// Of a crawl's own delay the gate keeps only a minute (longrests.go).
package gate
