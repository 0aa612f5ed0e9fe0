# Queues for a million hosts, without tombstones

## The problem
Each host's URLs leave in order, and are done in any order. A crawl may have one host with 20 million URLs or a
million hosts with a few each, and its checkpoint must stay at hundreds of kilobytes either way.

## The options
These were weighed on paper; only the last was built.

- **One queue of append-only chunks**, feeding per-host queues in memory, as in Mercator. Nothing is ever
  rewritten. But a small host's URLs lie behind millions of a large host's, which politeness lets out at one a second.
- **Chunks, with a chain of pieces for each host.** With 20,000 hosts and 13,000 URLs to a flush, most pieces are
  one URL. The chains become as large as the queue, and every URL costs a random read.
- **A table of hosts that numbers each host's URLs.** Counts are exact, but every flush needs the record of every
  host that it touches, which is a pass over the table.
- **Runs sorted by host and by a crawl-wide number, and a tree of host records.** A record says "these few, and
  all from this number on, are pending". Finishing a URL changes only the record. Admitting one writes a record that
  merely adds to the one before, so it reads nothing.

## The choice
The last. It pays for merges of the queue (an eighth of a hot frontier's CPU in a profile at 5 M, for all three
trees), and the number of waiting hosts is an estimate. The number of waiting URLs is exact, and that is enough to
know when nobody waits. Then a new host enters the window at once, so crawls with few hosts never sweep.

A merge writes one table at a time, and is part of the tree meanwhile. So it needs no double space, names no
object that a commit does not, and goes on where it was after a change of holder.

## What failed
- The first estimate of waiting hosts came from how densely the sweep met them. A window that fills before the
  first sweep has met none, and the estimate was 1 for 173. It now comes from the hosts tree.
- I judged that done URLs could wait for an ordinary merge. In 7 of 50 runs of a test the queue was then more than
  half the size of the seen-set, with a twentieth of the URLs pending. A queue that is mostly done is now rewritten.
- Breaking the code on purpose in eight places showed two that no test noticed: a flush that trims a host during a
  load, and a merge that replaces what a load is reading. Each now has a test that stops the load halfway.
