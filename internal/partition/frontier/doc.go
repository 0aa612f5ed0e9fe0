// Package frontier is one crawl's queue of URLs and its exact seen-set.
//
// URLs are numbered as they are admitted, and each host gives them out in that
// order, except that embeds and the targets of redirects go first (see lanes.go), also if they were first met as links (see embedded.go).
// One goroutine at a time calls a Frontier's methods, and none of them
// waits for I/O. State becomes durable through commits: first a checkpoint, and
// then changes. The caller stores their bytes, and later hands them to Open.
//
// Its unit is a request, which it knows by crawl.Request.Key, and which is called a URL here. Each is given out to be
// fetched once. When a better way to it turns up, it is given out to be read again: see ranks.go and again.go.
//
// # Small
//
// A new frontier is two maps and a slice, without a goroutine, a file or an
// object. Links are checked as they are added. The URLs that have been admitted
// but not flushed are called young. They are in memory and in the commits, like
// the memtable and the log of an LSM tree.
//
// # Spilled
//
// When the young URLs outgrow their budget they are flushed to the store, as
// one more sorted run in each of three trees:
//
//	seen    fingerprint, rank            every URL ever admitted, and each better way to it
//	queue   host, lane, number -> entry  URLs that were pending when flushed
//	hosts   host -> record               which of the host's numbers are pending, and its usage
//
// Runs are immutable and the local disk only caches them. Finishing a URL
// changes its host's record and nothing else, so the queue needs no tombstones.
// From then on some goroutines work for the frontier:
//
//	Add -> backlog -> sieve -> young -> flush -> trees <-> merge
//	                             |                 |
//	Take <- window <-------------+------ load <----+
//
// The sieve checks the backlog against the seen tree in sorted batches, admits
// what is new, and flushes. The backlog is part of every commit, which therefore never
// waits for the sieve, nor for a seen tree that is still being downloaded. The
// loader keeps the first URLs of a window of hosts in memory, and moves that
// window round the ring of all hosts. The merger keeps the runs few.
//
// A crawl with lists of seeds is always spilled. Its sieve reads the lists first, and
// keeps the scope that they define in the seen-set: see lists.go. A host's record also
// says how much has been saved of it, and so stays after its last URL.
// Until every seed has an outcome, it keeps the links that are out of scope in a further tree: see outside.go.
//
// A host that cannot be fetched for now can be postponed. It then leaves memory, and
// its record says when the loader is to bring it back: see postpone.go.
//
// # Large
//
// A seen tree of over 2 GiB is not downloaded. The sieve reads the pieces that a batch's links pay for (reach.go), and
// files the other links in runs of their own (filed.go), with which a lap goes round the tree (lap.go):
//
//	sieve -> filed -> lap -> sieve
//
// Such a link is admitted after later ones. That changes which of its ways a URL is fetched by, and not what the crawl fetches.
//
// # Divided
//
// The frontier of a part of a divided crawl has only some registered domains, and sends other links to the other parts: see post.go.
// When a part is split, each half narrows a copy of the frontier: see narrow.go.
//
// # Commits
//
// A checkpoint lists the trees' tables, most of them by their shelves (shelf.go), and holds only the young
// URLs and the records changed since the last flush, and the front of the queue (front.go). Open
// therefore reads nothing, and has its first URLs at once, whatever the crawl's size.
//
// Checksums form a chain: a commit covers its shelves, these and the commit cover the indexes of tables,
// and an index covers its blocks.
package frontier
