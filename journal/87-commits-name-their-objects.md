# 87. Commits name their objects, and the store is listed only for strays

The collector learns of objects from the heads in the ledger. It reads a crawl's log once for about 64 commits, and deletes what no crawl holds any more.

## The problem
[A pass](03-garbage-and-retention.md#collecting-garbage) read every old log, and found garbage by listing each generation, again whenever an eighth of it had died. Listing is what a busy Ceph does worst, and at the design target [the store filled](03-garbage-and-retention.md#h10-garbage-collection-could-stop-on-a-busy-store).
A log that could not be read kept every object of its generations.

## Options
A pack is shared, so no commit can call it garbage. It can only say that its own crawl has let go.

| | |
|---|---|
| each commit, seal and repack lists what it drops | A checkpoint drops up to thousands of names, which must pass through the ledger. One wrong name deletes saved pages, and nothing checks it |
| the worker counts the uses of its own packs | It knows nothing once a crawl has moved or ended, and a giant's records lie in its borrowers' packs |
| counts in the ledger | A write for each pack, and another for each use that ends |
| **commits name what they add, and the log shows what is dropped** | Chosen. Holding too much costs only room, and only the log itself, which a new holder would read, makes a crawl let go |

A head already names the packs in which its log lies, and most commits add no other. So `Position.added` is usually empty, and costs two bytes and no write. It takes 0.3 µs for a commit, which is under 0.1% of one page.
The collecting coordinator notes each change of a head as its mirror applies it (`rules/trail.go`). A commit that skips a sequence, or adds over 256 objects, has its log read. A reload of the mirror, as after any restore, starts the collector afresh.

A pass reads one log for 64 commits, or for one seal, and at least 100. It takes those with the most changes and the longest wait. A crawl that does not change costs nothing, and one that ends frees all its objects without a read.

**Strays keep the old rule.** An object that no commit has named is deleted only below the floor at which every log that could name it was read. So a commit that fails to name an object of its own loses nothing.
A pass lists 1,000 objects, and goes on while an eighth of them are strays. A small store is thus still listed whole each time, which [a full one needs](03-garbage-and-retention.md#wrong-guesses).

**A damaged log** keeps what its crawl holds, and nothing else. Once the crawl has no holder, the collector stores that list beside the log for its successors. Only a collector that meets the damage at its start, without such a note, keeps whole generations.

## Measured
    FAIRSHARE_TEST_LONG=1 FAIRSHARE_WORKERS=1000 go test ./internal/coordinator/upkeep -run StaysFlat -v

That is the design target on a simulated clock, with the real ledger's rules and collector: 10,000 crawls commit each second, in 61,000 objects a minute. The store takes 20 ms for a call, and lists 400 objects a second. One run each; the old collector is that of 8e8a70d.

| objects in the store at minute | 2 | 4 | 6 | 8 | 10 | 12 | listed a minute | logs read a minute |
|---|---|---|---|---|---|---|---|---|
| before | 123,020 | 229,352 | 304,737 | 396,977 | 481,127 | 554,192 | 24,000, all that it can | 1,300 |
| after | 119,059 | 125,141 | 114,916 | 115,086 | 115,756 | 115,288 | 3,900 | 9,400 |

The 115,000 are the 90 s of grace, and the packs that wait to be repacked. The old collector read fewer logs only because its passes were stuck in listing. No real store has been tried at this rate, and it must still delete a thousand objects a second.

## Wrong guesses
- **Any failed delete failed the pass,** and the leader then asked another coordinator. That was cheap when each pass began anew. Now the other would read every log, so a pass fails only if it could delete nothing.
- **The storm stopped finding the planted bug "unread logs protect no pack".** A crawl now holds its objects although its log is unread, so the bug needs a commit that names nothing, and an object that another crawl lets go of. `TestAnObjectThatOneCrawlLetsGoOfStaysForAnotherWhoseLogCannotBeRead` sets exactly that up.
