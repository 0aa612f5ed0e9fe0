# Attacks on the latest changes

An independent search read the changes from 9689948† to f0ed56c†, for new ways in which one tenant with default settings, and sites of its own, can hurt a node or another tenant.

**Seven new ways worked, and one of them killed a worker.** The same person then mended four, so nobody else has checked those fixes. Three [still work](#what-still-works).
So the claim that no new way works does not hold. No way was found to read or change another tenant's data.

Runs used `fairshare up` on loopback, with one coordinator and a folder as the store, on one to four cores of a busy machine. The sites ran on the same cores. Each figure is from one run.
Memory is a process's peak resident size. A start is the time from a victim's POST to its first request.

## What worked, and was mended
| the attack | before | after | its test |
|---|---|---|---|
| 1. Crawl 50,000 pages and 3,000 scripts that fail, and retry that 30 times. For each script that a retry saves, a renderer names all the site's pages, and the holder takes them in outside any share of its CPU | **The only worker reached 1,012 of its 512 MiB, and died.** After the first 10 s the victim saved 1 page in 30 s, where it had saved 760 a second | 349 MiB, and 423 with 100 retries. The victim kept at least 269 a second, which is about its share of the slots | `TestRetriesOfManyScriptsDoNotSwellAWorker` |
| 2. Give 60 names two addresses: that of the victim's server, which the gate takes for theirs, and one's own, which answers. Answer every third request with 503, or answer fast and then slowly. The victim's server sees no request of the attacker | The address was halved down to one connection. **The victim's 16 sites there gave 17 to 19 pages a second**, against 190 to 240 beside the same crawl without trouble | 286 to 290 | `TestOneTenantsTroubleNarrowsAnAddressForNoOther` |
| 3. Ask for `cdxj?version=N` on 64 connections, with ever new lengths within a sealed file of 50,000 pages. Each makes the file's rows anew, even if the answer is 404 | The coordinator took 2.7 of 3 cores, and the median start went from 9 to 66 ms | 0.25 cores, and 10 ms | `TestAVersionWithinASealedFileIsMadeInItsTenantsTurn` |
| 4. Make 15,000 schedules, and try again and again to delete the base of the last. Each try looks at all of them under the ledger's lock | 0.8 of the one core, and the median start went from 8 to 83 ms | 0.3, and 14 ms | none, since only its speed changed. `TestNoScheduleNamesABaseThatIsDeleted` checks the answers |

The three new tests fail without their fixes. [The journal](../33-no-tenant-can-hurt-another.md#later-a-third-search) has the fixes.

## What still works
These were run:
- **Starving workers that share a machine with a renderer.** A page starts 200 web workers that never stop. Its CPU is bounded for each render, but not its threads, and the kernel divides a machine among threads.
  Alone that cost the victim nothing, since its worker needed little. The attacker then added 85 crawls, half of them of heavy pages. The table has the victim's pages a second, of 320, in two spans of ten seconds.
- **The brake cuts each crawl, and not each tenant.** So it cuts a victim with one wide crawl, and spares an attacker with many narrow ones. It did not engage by itself with a core for each worker.

  | | with the brake | built without it |
  |---|---|---|
  | 4 workers on 4 cores, hostile browsers | 296 and 286 | not run |
  | 16 workers on 2 cores, no hostile browsers | 229 and 253 | 253 and 279 |
  | 16 workers on 2 cores, hostile browsers | **36 and 31**, and starts of up to 0.9 s | 48 and 78, and up to 1.8 s |
- **Doubling another tenant's `Retry-After`.** A tenant that got one stays away as long again while another wants the host, and wanting it costs nothing. A site served 20 pages, and then asked for 3 s of rest.
  The victim saved 260 pages in a minute alone, and 144 beside a crawl with a delay of 2.5 s, which made at most 26 requests. Beside one that used the host in earnest it saved 139.

These follow from the code, and were not run:
- A tenant that is alone at an address can still narrow it to one connection. Whoever comes next has that for up to 30 s, and then one more each second.
- A tenant that can get a 429, a 503 or slow answers from a widened host halves its connections for everyone, as the rules for such hosts demand.

## What did not work
- **Trying a page for ever.** A site dropped every request on a kept connection, and every other one on a new one. Its pages were asked for six times at most, and the crawl ended after 16 s. `TestASiteThatDropsKeptConnectionsCannotKeepAPageBeingTried` keeps the attempt.
- **Keeping another's crawl from being deleted.** A schedule that named it as its base got 422, and its owner could delete it.
- **Swelling a holder through ordinary renders.** Thirty crawls had pages whose scripts make 50,000 links. The largest of eight workers had 61 MiB, and the victim kept its speed. Its own render took 5 s, against 3 s.

These were only read, and gave no idea that was worth a run: the visit that costs no gap, the first turn at a crowded address, the names that scripts look for, the bounds on open views and on render state,
the mark of a damaged crawl, and collection by a follower. Batching in the bulkhead had been taken out again. Nothing was tried with several coordinators, or on S3.

† This is [lost](../README.md#lost-commits). 6dab2e5 is the first later commit that exists.
