# Trouble on the web, and coordinators on old disks

Checked independently, from outside, with real processes. The audit wants every page that a site serves when it is well, counts the pages behind
a lost page as lost too, and wants a warning for whatever is never served.

**At e8421ce† no run lost a page.** Two losses were found on the way there and mended. What a dead host costs is still above its target in three cases.

## Sites, names and workers in trouble
The figures for e8421ce† are from seed 3, on a VM of its own. Each workload ran with half a minute of trouble, with and without a holder killed every
10 to 20 s. Each also ran with ten minutes of trouble and those kills, and `site-trouble` without them too. The top of each workload's file has the commands.

| trouble | workload | archived at f72ae09 | at e8421ce† | resumed after 30 s, within | after 600 s |
|---|---|---|---|---|---|
| robots.txt answers 500 from the start | `site-trouble` | 0% | 100% | 5 s | 247 s |
| resets begin just after robots.txt | | 0% | 100% | 20 s | 194 s |
| a site answers 500 | | 7 to 27% | 100% | 20 s | 192 s |
| a site answers 503 | | 40 to 57% | 100% | 21 s | 167 s |
| the same, with up to 8 connections | | 10 to 22% | 100% | 15 s | 268 s |
| the same, with one page left | | 80% | 100% | 20 s | 196 s |
| the same, with four crawls of the site | | 25 to 28% | 100% | 4 s | 199 s |
| a site resets connections | | 7 to 70% | 100% | 21 s | 196 s |
| the same, on 60 hosts and borrowed slots | | 39% | 100% | 1 s | 107 s |
| a site hangs | | 100% | 100% | 1 s | 26 s |
| 429 beyond four requests a second, without `Retry-After` | also `rate-limits` | 21 to 27% | 100% | | |
| one worker, the holder, and then all workers reach no site | `cut-off` | 40% of all pages, and 0% of some crawls | 100% | 23 s | 30 s |
| a seed's name fails or times out | `dns-trouble` | 0%, at 73b4e33† | 100% | 25 s | not run |
| the resolver fails for every name | | 0 to 100%, at 73b4e33† | 100% | 24 s | 26 s |

f72ae09 has no `--resolver`, so the last two rows use a commit from before hosts were rested. A seed whose own name fails for ten minutes is given up
after two, as the API's guide says, so that was not run.

A host that was down got at most 18 requests from a crawl in five minutes, where 30 are allowed. At f72ae09 one got 900 in half a minute.
A site with a limit refused at most 7% of a crawl's requests, where it had refused 90%. Such a crawl takes 40 to 46 s, and the limit needs 37.

### What failed on the way
| commit | what was lost | mended by |
|---|---|---|
| 5aaed6f† | With ten minutes of trouble and kills, crawls that were submitted meanwhile were given up with nothing: 15% of all pages in `cut-off`, and 13% in `dns-trouble`. Restarted workers knew of no site that should answer, so they blamed the seed | 1503d73† and the commits that follow it. Seed 1 passes at 81c2681† |
| a3cce49† | A 429 was saved in place of a page, once, in `site-trouble` with seed 2 and kills. A new holder began at full speed when the page had one try left. We wrote `rate-limits` for this, and it lost 0.3 to 0.4% of all pages under each of three seeds | 646c7e9†. The same seeds pass |

The lab had a flaw too. A cut of all workers spared one that had just been killed, so one ten-minute run passed without its outage. We saw that from the
report's "outages of up to 30 s", mended the lab, and left that run out.

## What dead hosts cost
`lab run dead-hosts`. Two crawls of three pages each embed five images on the same dead host. The figure is how much later than its ideal the slower of them
finished. The target is 15 s.

| the dead host | late by | |
|---|---|---|
| has no name | 0.1 s | |
| resets connections, or answers 503 | 9 to 10 s | |
| has a name that fails | 11 s | |
| drops packets, or has a name that times out | **23 s** | a miss |
| accepts connections and hangs | **24 s**, and 34 s at 81c2681† | a miss; it was 123 s at 5aaed6f† |
| none, but three of 30 pages always fail | 14 s | 17 s before 1c97ed5† |

At 5aaed6f† the first of the two crawls at a host that drops packets was 12 s late, which meets the target. The second waits behind it for the host's one connection.

A crawl of 5,000 pages that links to **100,000 dead hosts** was 45 s late, and its twin without them 3 s, on an ideal of 64 s. That is a miss on speed.
No worker passed 192 MiB of its 512. At a3cce49†, on an overloaded VM, it was 242 s late and took a worker to 405 MiB.

A dead seed is given up after two minutes and 11 requests, with `seed_failed`. A page that trickles for 94 s is saved whole.

## Old disks, and a store that is away
Each ran with seed 1 at 18bb63a† and seed 3 at e8421ce†, on a folder and on Ceph, on a busy machine. Garbage was collected with 3 s of grace, and the audit
fails a run in which it sees none deleted.

| workload | faults | f72ae09 | now, in all four runs |
|---|---|---|---|
| `old-disks` | One, two and three coordinators on old or empty disks; two mixes of both; all empty, then `ledger restore`; and then disks from before that restore, while every worker is wiped | From the moment that all three came back old, 10,354 answers broke the promise on counts. Crawls vanished, records were destroyed, and 41 crawls were paused as damaged | Every check held, over 57,000 to 63,000 pages and about 2,000 deleted objects |
| `old-disk-alone` | A lone coordinator goes back 17 s, and later 35 s | 29,013 answers broke the promise on counts, tokens went back and records were destroyed. It fails on Ceph too | Every check held, over 10,000 pages and about 300 deleted objects |
| `store-away` | The store refuses for a minute, and later is silent for one | Passes | Every check held. Starts took at most 0.2 s, and answers about crawls at most 0.92 s |

f72ae09 has no `ledger restore`, so its `old-disks` left out the fault that empties all disks. In `store-away` the folder is behind the lab's S3 front.
Our first runs on Ceph failed only because the lab could not see deletions there. It now watches them through its meter, and those runs were repeated.

Short forms of all these but `dead-hosts` run with `FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run NoPageIsLost`.

† This is [lost](../README.md#lost-commits). 6dab2e5 is the first later commit that exists.
