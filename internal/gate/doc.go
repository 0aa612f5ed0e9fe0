// Package gate decides when a crawl may send a request to a host, so that
// politeness holds for each crawl and for all of them together, on whatever
// workers and through crashes. It does no I/O, and time is an argument.
//
// A [Table] orders one crawl's hosts by their next allowed request and hands
// out turns. An [Agent] speaks for the tables of one worker. The [Gate], at the
// leader, sees every table's claim on every host.
//
// # The rule
//
// A request occupies a connection from its start until its rest is over, and a
// request may start only while fewer connections are occupied than allowed.
// The same rule is applied to a crawl, with its own limits, and to a host, with
// the largest connections and smallest delay among the crawls that want it.
// The operator's settings and Crawl-delay cap both.
//
// # Charters and tickets
//
// A host that one crawl wants is chartered to it. Its table then applies the rule
// alone, and the gate hears no more until the host falls idle. When a second
// crawl wants the host, the charter is recalled; the table reports its open turns
// and its rests, and from then on the gate applies the rule, handing out one
// ticket for each turn. Tickets go to newcomers first, and then to whoever has
// had least of the host's time for its weight. They are given shortly before a
// rest ends, so that the messages travel during the rest. Where the crawls' limits
// differ, a connection may also be kept idle for one that is short of its part of
// the host, if that costs only one that has had nearly all of its own.
//
// # Messages
//
// An agent has one call open at a time. Reports and orders carry a claim's
// whole state, so repeating one does no harm. Each request says whether the
// previous reply arrived, so the gate knows exactly which tickets a report
// accounts for, and takes back those that were lost. Nothing that may have
// reached a worker is ever taken back on a timeout: only the worker's word, or
// the end of its lease, frees a host.
//
// # Failures
//
// When a lease ends, the gate assumes that whatever it was allowed to have open
// ended just then. A gate gives out a host only once its inventory in the ledger
// lists it. The next gate grants none of those hosts until each lease has reported
// all its claims or has ended; other hosts do not wait for that.
//
// Agents keep a claim until its rests are over, even
// for a closed table, so the only rests that a new gate cannot relearn are those
// of leases that are gone; for these it assumes a request to every host at the
// moment of the last such loss. Rests too long for that assumption, Retry-After
// and Crawl-delay, are kept in the ledger as a [Note]. A Retry-After puts the host
// under an embargo for every crawl. That also comes by [Gate.Embargo], from
// whoever saw it, since its table may never learn of it.
package gate
