# After the last fix

An independent review ran [the whole check](../../lab/README.md#the-whole-check) at 7c7d5f9†, on one machine and on separate VMs, and `go test ./...` on twenty VMs.
The tests found a panic. It was mended in b77cd9c†, and both parts of the check were then repeated with new seeds.

**Every run of the check passed, at both commits, and no finished crawl lacked a URL that it could have had. But three of the twenty runs of the tests failed, where the aim is none.**
Those twenty were not repeated at b77cd9c†, and the 1,000 seeds of `internal/faulttest` were no part of this check.
A later run of those seeds at b77cd9c† failed once, on [a wrong status](../34-millions-of-seeds.md#a-later-fix-seeds-for-a-crawl-that-has-just-left-the-ledger). Its fix came after this check.

## On format 8
Nineteen of its workloads ran again at 952644d, with seed 46800, and eighteen passed. The worst shares in `mixed-day`, `mixed-siege` and `fairness` were 98.0%, 96.0% and 97.1%, and `recovery` took 2.75 s at p99.
`mixed-siege` **failed** `warnings`. Three responses that drip for ever gave the warning `live_stream`, and the audit knows only `truncated`. It has not been changed.

The other seven ran with seed 46700, at 02406d9 or just after. Five passed. `mixed-storm` passed at half its size, once two faults of the lab were mended (fd01dfe). `hostile` **fails** `finishes`, [as is known](../../docs/known-issues.md).

The rest of this report is of the last run of the whole.

## Defects
| found, once each in the twenty runs | whose fault | now |
|---|---|---|
| `internal/faulttest` died of a nil function in `archive.View`. It takes a lookup that must read the manifest again, after later records were sealed meanwhile | **The system's,** since 01828ee†. Real nodes contain such a panic, and lose nothing. By reading, it would fail a renderer's round, or pause a crawl that looks into one which is still being sealed | Mended in b77cd9c†. `TestALookupOutlastsTheSealingOfLaterRecords` panics every time without that |
| `TestContractOfSharing/turns_by_weight`: a crawl with a quarter of the weight made 308 of 1,024 requests, and 204 to 307 are allowed | **Probably the test's.** The gate divides a host's time, in turns of up to 32 requests, and the test counts requests. The other crawl still had 93% of its part. Forty runs on two cores, quiet or busy, gave 214 to 288. The log has no times, so this is not proven | **Open.** The test is unchanged |
| `TestContractOfTheAPI` got 503 three times, while etcd timed out for about 10 s | **Probably a lack of CPU,** and then 503 is the promised answer. A worker took 5 s to join. That VM needed the most CPU time of the twenty for the same tests, a third more than the fastest, and its disk's counters were ordinary. The logs cannot tell whether the tests' own load or the VM's host took the CPU just then | **Open,** and [of a known kind](../../CONTRIBUTING.md#tests) |

The documents also did not say that retries, and crawls from a seed list, need the store to start. They do now.
The check does not cover the open defects of report 15 (`git show a22cef2:lab/reports/15-every-feature-at-once.md`) that concern rate limits and scripts' data. Its two failures, of `mixed-storm` and `mixed-day`, did not recur.

## On one machine
`lab/check.sh SEED OUT` had 32 idle cores, with `OUT` in memory. It runs 26 workloads, which the script lists.

| at | 7c7d5f9† | b77cd9c† |
|---|---|---|
| seed | 17102 | 17104 |
| verdicts | **all 26 pass** | **all 26 pass** |
| it took | 10 min 57 s | 11 min 5 s |
| crawls, and pages saved | 10,998 and 1,619,160 | 11,141 and 1,646,331 |
| archived, of the URLs that finished crawls could have | all 302,099 | all 306,723 |
| worst share in five minutes: `mixed-day`, `mixed-siege`, `fairness` | 97.7%, 93.6%, 98.9% | 99.0%, 95.2%, 98.3% |
| starts at p99: `mixed-day`, with its failing sites, and `mixed-siege` | 1.54 s and 0.18 s | 1.34 s and 0.22 s |
| in `mixed-storm`, where these are only measured: worst share, and starts at p99 | 81.8% and 34 s | 83.0% and 31 s |

The count of URLs leaves out crawls that were told to give up on a failing site after 8 s. Each of those was retried, and was whole together with its retry.

The runs on separate VMs have [a later report](power-loss.md).

## The tests on two cores
`go test -count=1 ./...` ran once on each of twenty VMs of two cores, at 7c7d5f9†. It ran as an ordinary user with an empty build cache, vendored modules and no outside tools.
Seventeen runs passed, and the three failures are above. A run took 11 to 13.5 minutes.

## Changes to tests and audits
A planted bug is an edit of one line, run with `go test -overlay`.

| change | verdict |
|---|---|
| dd521f1†, 60187c5†, cb9202a†, bbf03ae†, dff8fd8†, 7c7d5f9† | Right, and stricter. They add cases and remove none, and caught nine of nine planted bugs |
| 97b648e†, the sets of `check.sh` | Right, and as strict. It has the same 26 workloads, and those with a bar now have their cores to themselves |
| b77cd9c† | It adds the checker's own test |
| 2f8edbf†: no start is asked, while the store is away, of a retry, a seed list or an unreachable seed | Right for the first two, which need the store. **Wider than need be** for the third, whose crawl need not even be accepted. An audit that demands that finds no breach in any of the 54 records |
| 2f8edbf†: during faults, a retry may save a page that its crawl has | Right in its reason, but **much wider than the API's guide**, which allows that only while the old crawl cannot be read. Any fault excuses it, so storms do not check this at all, and only calm runs such as `mixed-day` do |

Without that last excuse, 14 retries in the four storms saved 208 pages again. Thirteen did so while the store was away, or within 16 s of its return. One began 16 s after the leader had been cut off, and went on while a rack could not reach the store.
That fits the guide. Both excuses are unchanged.

## A part of it at format 8
Seven workloads ran at 02406d9 with seed 46700, up to three at once on three cores of a busy machine. `old-disks`, `store-away`, `garbage`, `orders-in-faults` and `site-trouble` passed, the last three with DNS.

- `mixed-storm --scale 0.5` failed `answers` and `outputs` by two faults of the lab, which fd01dfe mends. It passed with that. Its giant got 87.4% and 86.2% of its share in the two runs (P2).
- `hostile` failed `finishes` in both of its runs. Its sites `headers` and `broken` refuse `HEAD`, and fail at all their last pages, so only a second GET for a saved page could tell them from a site that is down.
  Beside other load it also failed `shares`, with 43%. Alone on five cores, the worst share was 94.9%.

† This is [lost](../README.md#lost-commits). 6dab2e5 is the first later commit that exists.
