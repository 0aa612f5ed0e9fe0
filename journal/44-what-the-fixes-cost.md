# 44. What the fixes cost

The cost of each [bug's fix](README.md#bugs) stands in the decision that it changed. This page compares the whole with 6dab2e5, the last commit before them.

## Speed
Both programs ran in turn on an idle machine of 32 cores, three times each. `cost` ran at b79dc8d, and `bench --seed 1` at 3256029.

| | before | after |
|---|---|---|
| `lab run cost`, pages per CPU-second | 1,769, 1,918, 1,867 | 1,966, 1,901, 1,897 |
| the coordinator's CPU-seconds in that | 2.7, 2.5, 2.8 | 3.1, 3.2, 3.3 |
| `lab run bench`, pages per CPU-second | 774, 662, 531 | 804, 551, 492 |
| a start at p99 in that, in ms | 22, 25, 40 | 22, 33, 52 |
| the median recovery from a killed worker, in s | 3.5, 3.8, 3.5 | 3.7, 3.6, 3.5 |

The coordinator takes about a fifth more CPU in `cost`, and the whole is no slower there. In `bench` the machine grew slower from run to run, so those figures could hide a loss of a tenth.
The fixes after ffef108 were timed in the same way, at 7f8b148. `cost` gave 1,980, 2,008 and 1,804 pages per CPU-second, against 1,772, 2,026 and 2,076 at ffef108, so no difference shows.
Neither workload shows the cost of HTTPS, S3 or deduplication:

- Crawls no longer share connections or TLS sessions, so each makes its own handshakes, at about 2.5 ms on loopback ([W1](19-the-http-client.md#w1-a-response-was-archived-under-another-url-in-another-tenants-crawl)).
- A giant may go above its rate only while half of a worker's burst stays free. In simulation the worst 30 s of a share fell by up to two points (S5).
- An upload of 256 KiB to a small Ceph takes 7 to 9 ms, where it took 6, since the store must prove whose it is ([L3](04-the-object-store.md#l3-whatever-answered-as-the-store-was-believed)).
- A revisit first reads its original ([store 1](39-revisits-and-retries.md#store-1-a-revisit-could-name-an-original-that-was-already-lost)). That was not timed.
- With a `max_depth` below 20, links wait for shallower pages. Simulated crawls take 7% to 9% longer, and a fast host can wait two minutes for a slow one ([W10](46-the-best-way.md#w10-the-order-in-which-urls-were-found-decided-what-was-archived)).
- Suspending a crawl that has outgrown its memory takes one more batch of its sieve while links wait ([W10](46-the-best-way.md#w10-the-order-in-which-urls-were-found-decided-what-was-archived)).
- Each render sends its browser two more commands, which was not timed ([tests 6](36-a-browser-without-a-network.md#tests-6-two-races-of-a-render)).
- On a worker whose memory for frontiers is full, they spill sooner and make more uploads, and a crawl's renders may take turns (H3).
- WASAPI with only an upper bound on time reads the records of old crawls that it used to leave out ([review 7](32-index-at-capture.md#review-7-wasapi-left-out-old-crawls-if-it-was-asked-for-files-before-a-time)).
- An idle coordinator reads from the store every second, where it did every five, and each such check reads three small objects ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)).

## Availability
- A crawl whose last page always fails, or with a page that always answers 429, ends `host_patience_s` late ([L2](23-hosts-in-trouble.md#l2-passing-trouble-at-a-site-cost-tiny-crawls-their-last-pages)).
- The cluster admits only as many crawls as its workers' memory holds: 1,024 for a default worker, and 352 for one of 256 MiB (H3).
- If the ledger stalls, crawls begin no more requests after 1.85 s, where it was 2.85 s ([P5](08-cancel-suspend-and-patch.md#p5-a-cancelled-crawl-fetched-for-23-s-and-a-body-had-to-arrive-within-5-s)). A large crawl's cancel can be answered 6 s later (W11).
- While the store is away, a crawl with a delay of over 1.5 s waits if every worker has taken a new lease since ([P2](11-politeness-across-crawls.md#p2-new-crawls-started-late-after-a-restart-and-on-workers-that-could-not-reach-the-leader)).
- A nearly full ledger refuses new crawls with 429 (H8). Keys are kept for their whole day, which takes over 1.5 GiB of each coordinator at 3,000 keyed crawls a minute ([W8](08-cancel-suspend-and-patch.md#w8-a-key-made-a-second-crawl-a-late-order-undid-a-newer-one-and-a-deleted-crawl-came-back)).
- Coordinators that restore the ledger serve up to 2.5 s later, once the set that they replace must have stopped ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)).
- If the store loses the first spare of the present epoch under `ledger/`, or any before that epoch's first snapshot, coordinators stop until all are restarted. That came with the fix for spares that land late ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)).
- A convening makes one more call to the ledger for each round of markers, and one that starts over for a late object waits 3 s ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)).
- With a store that takes 500 ms a call, a start during a convening took 4.2 s in simulation, where it took 4.1 s. A convening on a full store can read more objects ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)).
- A crawl that has finished, but is still shown as running, cannot be deleted unless the store is full ([ledger 13](24-the-store-witnesses-the-ledger.md#ledger-13-a-restarted-coordinators-list-lacked-crawls-that-were-shown-as-running)).
- While unsealed spans take half of a worker's memory for frontiers, a crawl that has over 4,000 waits for sealing (H3).
- No event is dropped any more. So a tenant whose webhooks are 100,000 events behind, or more than its part of a ledger that is half full, can submit no crawl, and its schedules make no runs (H11).
- A coordinator that has just restarted answers 503 for the list of running crawls while the store lacks a finish, and a schedule's next run waits for that too ([ledger 13](24-the-store-witnesses-the-ledger.md#ledger-13-a-restarted-coordinators-list-lacked-crawls-that-were-shown-as-running)).
- A retry waits for as long as its old crawl's index cannot be read (H11).
- A webhook that has refused an event for a minute gets other crawls' events out of order (H11).
- A browser that always hangs at its start is reported after 75 s, where it was 60 ([tests 5](36-a-browser-without-a-network.md#tests-5-a-browser-that-was-slow-to-start-was-charged-for-the-whole-machine)).
- If renderers are listed but fail, a crawl with pages left to try counts `embed_wait_s` only from when it has nothing else left. Pages that it puts back can take 64 KiB more ([review 33](37-which-pages-are-rendered.md#review-33-one-failing-page-can-stop-the-renders-of-a-crawl-with-many-seeds)).
- The API no longer offers HTTP/2, and it paces its answers to callers without a token (S1, S5).

## Formats
`wire.Format` is still 6, which no release has had. What f72ae09 wrote stays readable, as `TestContractOfUpgrading` shows with a folder and a bucket.

- The ledger's values have checksums, and the store has each object of its copy twice ([L4](06-the-disk-guard.md#l4-one-wrong-bit-on-one-coordinators-disk-was-copied-over-the-good-ones)).
- Each spare under `ledger/` has a second marker, its offer. So up to 36 markers stay where 6 did ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)).
- The witness's record in the ledger has three new fields ([L1](24-the-store-witnesses-the-ledger.md#l1-most-coordinators-returned-on-old-disks-and-saved-pages-were-destroyed)), and the `identity.json` of `up` keeps earlier secrets. Coordinators have one new setting, `FAIRSHARE_OLD_TOKEN` (H11).
- An ended crawl is seven small objects, where it was two (L5, H8), and a deleted one leaves an empty object for 30 days (H11). Logs, heads, leases, index entries and the gate's notes have new fields.
- A style sheet's record that needs a retry can have `Fairshare-Charset` ([W6](19-the-http-client.md#w6-links-of-legal-pages-were-lost-and-some-certificates-were-refused)).
- A cookie that is not UTF-8 is stored in base64 with a negated expiry, so that an older node does not send it. It takes a third more of its site's 8 KiB ([review 20](35-what-a-crawl-fetches.md#review-20-cookies-that-browsers-keep-were-dropped)).
- A status line that only browsers accept is stored well-formed, with the original in `Fairshare-Status-Line` ([W6](19-the-http-client.md#w6-links-of-legal-pages-were-lost-and-some-certificates-were-refused)).
- The API has gained `cursor`, `damaged`, `as_of`, `skip_damaged` and `scope.exclude_was`. It refuses patterns that can be empty ([L9](08-cancel-suspend-and-patch.md#l9-an-empty-pattern-failed-a-crawls-whole-queue)), and a cursor that no page gave ([review 10](03-garbage-and-retention.md#review-10-a-list-with-a-wrong-cursor-left-out-old-crawls)).

## Dependencies
Sites that `crypto/tls` cannot reach are tried with zcrypto, whose authors call it a library for research. It adds 1 MB to the program, and nothing else uses it ([W6](19-the-http-client.md#w6-links-of-legal-pages-were-lost-and-some-certificates-were-refused)).
