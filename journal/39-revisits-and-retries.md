# 39. Revisits and retries look into the earlier crawl's index

A crawl with a *base* looks each URL up in the base's [index](32-index-at-capture.md), on the worker that fetched it, and writes a `revisit` record if the payload is the same.
A retry looks up each link in the same way. Neither adds a message, a field of a head, or a lasting key in the ledger.

## The problem
A second crawl of an unchanged blog stored all its 19 MB again (the spike `review`†), and a crawl with a hole could only be repeated whole.

## Where the lookup happens
We weighed these on paper, and built the last.

| option | why not |
|---|---|
| The holder sends each URL's digest with its visit | All of a giant's lookups fall on one worker, and a slow store delays fetching |
| Workers load the base's digests, or a filter of them | 20 million take hundreds of megabytes on each borrower. A filter cannot name the original |
| Sealing removes the duplicates | Records would change their offsets, which every download and index relies on |
| **The worker that fetched the page asks the index, before the page's turn at the CPU** | chosen |

The lookup holds no slot, and counts in the crawl's own backlog. If one fails or takes 5 s, pages are stored in full while one lookup at a time probes. A worker gives indexes 6% of its memory,
and passes over a base's unsealed records if their entries would crowd that. A revisit's entry has the crawl, offset, length and time of its original. So the next crawl of a chain copies those, and never reads more than one index.

Three workers of 256 MiB fetched 120,600 standard pages from 600 hosts, with 32 slots each, so that most pages were fetched by borrowers. The store was a folder, and the machine's load was 60 to 110 on 32 cores.
The CPU is that of all nodes, sealing included. We made the site for this run alone; any site of unchanging pages will do, with `fairshare crawl --seeds FILE --dedup-against ID`.

| pages per CPU-second (seconds) | round 1 | 2 | 3 |
|---|---|---|---|
| without a base | 1,597 (32.4) | 1,731 (32.0) | 1,635 (30.6) |
| no page has changed | 2,755 (31.8) | 2,697 (31.4) | 2,770 (32.1) |
| every page has changed | 1,534 (35.5) | **1,461** (33.9) | 1,515 (30.9) |

Every unchanged page became a revisit, and no worker passed 162 MiB. A revisit is cheaper than a response, since compressing is most of what a page costs.

We first timed the lookups among 20 million synthetic records alone, in no order, with the cache of a worker of 512 MiB. They took 220 µs of CPU each, and 154 µs among one million, with a heap of 120 MiB.
That is less than a revisit saves, so an unchanged giant should lose nothing. But one whose pages have all changed could fall to 73%, where the aim was 90%. Each lookup inflates a block of 32 KiB for one row, so smaller blocks are what to try.

    FAIRSHARE_EXPORT_URLS=20000000 go test ./internal/archive/export -run Giant -v -timeout 1h

### Against a real base of 20 million
On a quiet machine with 32 cores, 22 workers of 512 MiB saved 20,007,753 pages of 1 KB from 5,000 hosts in 751 s. That made 28 GB in a folder.
We then crawled the unchanged site six times, in turn without and with that base, and restarted the cluster before each. Rates are those of 35 s after the first 10, and the CPU is that of all nodes.

| without the base, and with it | round 1 | 2 | 3 |
|---|---|---|---|
| pages a second | 30,424; 31,455 (103%) | 28,279; 30,379 (107%) | 33,380; 32,177 (**96%**) |
| µs of CPU a page | 211; 300 | 224; 314 | 199; 290 |
| the largest worker's peak RSS, in MiB | 242; 325 | 233; 345 | 252; 345 |
| revisits among the pages saved with the base | all 1,342,275 | all 1,271,663 | 1,335,871 of 1,335,933 |

The crawl kept its speed and its memory budget. We did not find out why 62 pages were stored in full; a lookup that fails has that effect. The figures say less than they seem to:

- **The workers had CPU to spare.** The nodes used 6 to 7 cores without the base, and 9 to 10 with it. The base adds 89 to 91 µs a page, so workers with none to spare would fall to about **70%** on these pages.
- Tiny pages make the lookup's share look large, and leave a revisit little compressing to save. Added to a standard page's 600 µs, 90 µs would give 87% if every page had changed. That is arithmetic, and somewhat hopeful, since the 90 µs are net of what the revisits saved.
- Each run met only the first 7% of the base's URLs, in about the order in which they were saved. So it read only part of the index, and a whole crawl may come nearer to the 220 µs above.

The CPU is from `/proc/PID/stat`, and the peak from `VmHWM`, for the pids in `cluster.json`. The base needs 35 GB of disk.

    for p in 1 2 3 4; do lab web --listen 127.0.0.1:780$p & done
    fairshare up --data giant --workers 22 --browser off --gc-grace 10s --gc-period 5s --store-capacity 500GB \
      --connect-to '*.test=127.0.0.1:7801,127.0.0.1:7802,127.0.0.1:7803,127.0.0.1:7804' &
    crawl() { fairshare crawl --cluster giant -d --scope domain --max-depth 1000 --delay 0 --connections 2 "$@" http://www-n5000-k1-a4-f2-l5.giant.test/; }
    base=$(crawl)                    # cancel it at 20 million, and let sealing end
    crawl                            # restart the cluster before each of these two, and cancel and delete it after 45 s
    crawl --dedup-against "$base"

## What it saves
The aim was 5% of the first crawl. A revisit takes 614 bytes and its request 412, so that needs URLs of 20 KB each, compressed. **None of our sites has those.**

| site | URLs | first crawl | second | |
|---|---|---|---|---|
| Python's manual | 574 | 9.5 MB | 631 KB | 6.6% |
| `scripts/sites.sh`: the Hexo blog, whose pictures are gradients | 59 | 430 KiB | 59 KiB | 14% |
| the same with 200 articles | 715 | 2.2 MiB | 718 KiB | 31% |

Leaving out the requests would bring the manual to 4%, and the blogs to 8% and 19%. We kept them, since a request is part of the evidence, and the saving is 400 bytes a URL.

jwarc accepts the third crawl of a chain, and cdxj-indexer makes our index of it. pywb replays it from the WACZ and straight from the cluster. ReplayWeb.page 2.4.6 showed a page of the blog from its signed link, which we checked by eye.
Replay tools join the revisit's headers to the original's body as it lies. So a page is stored in full if only one of the two came in chunks.

## Keeping the base
A crawl [leaves the ledger](03-garbage-and-retention.md) an hour after its end, but must protect its base for years.

| option | why not |
|---|---|
| A key in the ledger for each dependent, or a count for each base | 10,000 daily schedules add 3.6 million keys a year |
| Delete the base, but keep its files while they are needed | The tenant pays for bytes that it cannot see, and the collector needs the same list of dependents |
| **The ledger knows its own dependents, and a retired one leaves a mark in the store** | chosen |

A dependent retires after its base, so only deleting a retired crawl needs the store. Three conditions close the races. A submission depends on the base's mark of deletion being absent.
A deletion depends on a key that each of the tenant's dependents touches when it is submitted. And it begins again if any crawl has retired since it asked the store.
A restored ledger is an earlier state of the same history, and nothing is purged before the store has witnessed its deletion. Tenants cannot be deleted.

`TestOfADeletionAndANewDependentExactlyOneWins` fails within 30 rounds without any one of the three. A seeded test runs chains and racing deletions through storms and old disks, and finds each original by the standard's fields alone.
100 seeds passed. It fails if a revisit names a wrong date, or if the renderer does not follow one.

    FAIRSHARE_SEEDS=400 go test ./internal/faulttest -run NoRevisit

## Downloads that stand alone
Putting every earlier WARC into the package would be simplest, but a year's chain would bring 52 crawls. So only the originals are added, after the crawl's own records and in the order of their URLs.
Their lengths are in the index, so the CDXJ knows their offsets without reading them. Each is read by itself and checked by its gzip checksum, since our own checksums cover 4 MiB. 120,600 came at 83 MiB a second from a folder.

## What a retry fetches
| option | why not |
|---|---|
| Only the failed URLs | If a section's front page failed, the section is still missing |
| The failed URLs as ordinary seeds | Each page links to the home page, so the whole site is fetched again. A failed embed makes its host part of the scope, and gets the crawl's secret headers |
| **The old scope, without links to what the old crawl has** | chosen |

The old crawl's seed lists may be gone, so a page also vouches for what it would cover as a seed. Failed embeds must not, so they are the first seeds, and the spec says how many they are.
Failed links come next, and are counted too. We first took them for seeds like the user's, and an independent review showed that one which redirects to another site then had all of that site crawled.
A saved 429 is retried too. We had left it out, and an independent check showed that it is just the loss that a slow rate limit causes.

### A later fix: what a retry takes for a seed
A check found that retries include the URLs that robots.txt forbade, and then warn `seed_blocked`. We meant to leave those URLs out, but kept them. The contract counts them as failed, an archivist who has
been given permission wants just those, and trying costs one request for robots.txt. What was wrong is that the partition took every retried URL for a seed. So a picture that had become a 404 was `seed_failed`.
And a page that always answers 503 was waited for as if the whole crawl hung on it: a retry of one to five such pages took 164 to 175 s in the simulation. Both now go by what the URL was in the first crawl, and a retry of three takes 14 s.

An independent check then found two more of the kind. An embed's host that still answered 503 held its retry for an hour, as a seed's would; it now gets two minutes. And a retried link's redirect was followed wherever it led, as a seed's is,
with its target then kept from widening the scope. In a crawl of a seed list that lost the links of a target on the same site, 24 of 408 URLs, without a warning. Such a redirect is now judged as any link's is, which also made the rule for guests shorter.

### A later fix: a script that comes back
A retry saved a script that had failed, but ran it in no page, and did not say so. The difficulty is that nothing records which pages lacked it. The index names only the first that asked, and `auto` has passed over most of the others.

| option | why not |
|---|---|
| That first page is a seed too | It mends an application with one page, and leaves 29 of 30 articles without their pictures |
| Follow links from that page for as long as pages use the script | A list of articles that does not use it ends the search |
| The coordinator makes all the site's pages seeds | Many old sites name a script that is gone for good. Each of their retries would be a whole crawl |
| Write a record for each page that lacked something | It has the same fault, and `auto` could no longer pass over such pages |
| **Wait until the file is saved, and then have a renderer name the site's pages** | built |

The file awaits a "round" as a page would. So it is committed, tried again after a fault, and costs nothing on a cluster without renderers. That round reads the old indexes, and uses no browser.
A render that lacks a script or data now warns `render_incomplete`; it used to do so only if the file never arrived at all. The count decides: at none nothing is fetched again, at one only the first page, and beyond that all pages of its host, which `auto` then samples afresh.
That errs towards too much, since two pages whose own data failed bring their whole site back. It errs the other way for a script that several sites of one crawl share.

### A later fix: links led to the error that a retry had replaced
*View* gives the replay tool a retry together with the crawls before it. The tool takes the copy that is nearest in time, so a link on an old page led to the old 5xx. One package with a merged index would need a layout over several crawls.
Instead the old crawls' packages leave out of their index just what a retry asks for. Their records stay. The price is that a truncated file is not shown there until the retry has saved it; the old crawl's own *View* still has it.

### A later fix: damage was inherited for ever
A revisit is made from the index alone. So once an original was lost, every later crawl of the chain named it again, even after a download had broken on it. Reading each original before naming it would rule that out,
but costs a request to the store for every unchanged page, and all the bytes of every film. A note in the ledger would outlast no retirement. So a reader that meets damage leaves an empty object in that crawl's folder, and a worker looks for it
once for each crawl in which it finds originals. The mark does not say where the damage is, so all of that crawl's pages are stored again, once. It goes when the crawl is deleted.

## Wrong guesses
- We expected deduplication to cost CPU, and 5% to be easy. It is the other way round.
- Rows with one key come in an order that depends on sealing. That never mattered until it decided where originals lie, so they are now sorted first.
- A WACZ's index took the originals' offsets from a pooled buffer, which carried on from the last download. pywb did not notice. A test that reads ranges at another node did.

## Limits
- An original was not read when a revisit was written, until [a later fix](#store-1-a-revisit-could-name-an-original-that-was-already-lost). A worker that meets a damaged table makes it again, as a coordinator would.
- A WACZ with originals, or a range of any download with them, waits while they are all read.
- A chain is deleted newest first. A base that cannot be sealed keeps its dependents in the ledger.
- A retry reads the old index while its caller waits, at 0.8 s for each million URLs, and up to four times if its seeds need a list.

## Bugs that were found later

### store 1: a revisit could name an original that was already lost

**How it showed.** A base's sealed file was removed, and nothing had read it since. The next crawl counted its pages as saved, but stored only revisits, so their payloads were nowhere. Every later crawl of the chain would have done the same.

**The cause.** A revisit was made from the base's index alone.

**The fix.** A worker reads the original first, and stores the page in full unless it is sound (`archive/original.go`). A small sealed record is judged by gzip's checksum, and any other by those of its spans. Nothing is held in memory.

**Tests.** `TestNoRevisitNamesAnOriginalThatWasLostUnnoticed` and `TestOnlyAnOriginalThatCanBeReadCountsAsHeld`.

**The cost.** One read from the store for each page that the base has, of about that page's stored size, and inflating it, which is outside the crawls' turns at the CPU. That is less than storing and sealing the page again would take.

**Checked independently,** by review, and by believing the index again, which fails the first test.

### ledger 4: a retry crawled its site again if the store was away for a moment

**How it showed.** A retry follows only the links that the old crawl lacks. For 5 s after any failed lookup every link counted as new, so it saved pages again that the old crawl has.

**Cause.** It shared its lookups with deduplication, which must not wait for the store.

**Fix.** A retry's lookup waits out an outage (`Earlier.Has`). It does not wait for a crawl that is deleted or damaged.
At first it gave up after ten minutes, and then saved pages again (H11). It now waits for as long as the outage lasts. A lookup has 5 s, which a store that is only slow might never meet, so each try gets more time, up to 65 s.

**Test.** `TestARetrysLookupWaitsOutAnOutage` in `archive/export`.

**Cost.** A retry stands still while the store is away, when it could save nothing anyway. It also does while the store answers a read of the old crawl's index with any error other than "not found".

**The wait without a limit was checked independently,** by review of each error that a lookup can end with, and by putting back the ten minutes and the fixed 5 s, each of which fails the test.

### review 1: a retry of a large crawl that had just ended saved its pages again

**How it showed.** A review found it. A retry follows only links to what the old crawl lacks, but until that crawl was sealed it could take all the unsealed pages for new.

**The cause.** A lookup leaves out the unsealed records if their entries would take more than an eighth of the worker's index cache, or if the tenant has read that much in the last 5 s.
That suits deduplication, which then stores a page in full. A retry got the same "not found", and nothing told it that the answer was partial.

**The fix.** Such a lookup is not sure (`Earlier.TryHas`), and the retry waits and asks again. The old crawl has ended, so its sealing is due already.

**Test.** `TestARetryFindsPagesThatAreTooManyToLookUpBeforeTheyAreSealed` in `archive/export`.

**The cost.** Such a retry follows no link until the old crawl is sealed, and for up to 15 s longer.

**Checked independently,** by review, and by undoing the fix, which fails the test.

### review 2: a retry followed its scripts' links to old pages if one lookup failed

**How it showed.** A review found it. [A worker waits](#ledger-4-a-retry-crawled-its-site-again-if-the-store-was-away-for-a-moment) while the retried crawl cannot be read, but a renderer took every link of the round for new, and the retry saved those pages again.
If the old crawl had been deleted, each round also kept its browser's turn for seconds, while the lookup tried again.

**The cause.** The renderer used the lookup that is meant for deduplication, and ignored its error.

**The fix.** The round fails unless the lookup is sure, and the holder calls again. A crawl that is deleted, or whose record is damaged, is passed over at once.

**Test.** `TestARetrysRoundTakesNoLinkForNewUnlessTheOldCrawlLacksItOrIsGone` in `renderer`.

**The cost.** A retry's round that finds new links makes one more call to a coordinator for each old crawl. If rounds fail for all of `embed_wait_s`, the pages are given up with a warning, as in any outage.

**Checked independently,** by review of whether a round can fail for ever, and by undoing the fix, which fails the test.

### review 6: a retry skipped links to pages that no crawl had saved

**How it showed.** A review suspected it, and a local cluster showed it. Two pages that link to each other fail. A retry with `max_pages` of 1 asks for one, which fails again.
A retry of that retry saves it, and skips its link to the other as `in_retried_crawl`.

**The cause.** The lookup took any entry of an old crawl for a page that it has, also that of a failure. That is harmless in a first retry, whose seeds are all those failures. But a later one has only the failures of the crawl before it.

**The fix.** An entry that needs a retry counts as not found (`Earlier.TryHas`).

**Test.** `TestARetryTakesNoURLThatWentWrongForOneThatAnOldCrawlHas` in `archive/export`.

**The cost.** A link to one of a retry's own seeds is no longer counted in `skips`. It is dropped like any link that the crawl has seen.
A failed page that no link of the later retry leads to is still not asked for. Retrying the first crawl again gets it.

It was checked independently, by reading, and by undoing the fix, which fails the test.

**Checked independently.** The test fails with the fix undone. On a local cluster, a retry was cut short and then retried twice. Every page was saved, and none that an earlier crawl had was fetched again.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
