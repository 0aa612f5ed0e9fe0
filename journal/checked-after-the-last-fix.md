# Checked on one machine, after the last fix

Checked independently, by someone who wrote none of the system. The whole check ran at f7b401c, and found a defect. It ran again at e67d5b3, which has the fix.
The verdicts are in [the promises](../docs/promises.md), and [another page](checked-on-vms-after-the-last-fix.md) has the runs on separate VMs.

## The method
Each round ran unattended from a fresh clone, on 32 cores, in under 25 minutes. The seeds were chosen beforehand: 9100 + the number below at f7b401c, and 9200 + it at e67d5b3.
Seeds that had failed were run again on the next commit, and none was repeated to get a pass. The runs that judge five-minute shares came first, side by side, at a load of up to 25, and for a while in the first round 49.
`siege` and `hostile` came next, beside 7, 12 and 21, and the suites last.

    go run ./lab/cmd/lab run WORKLOAD --seed N
    go run ./lab/cmd/lab run tight --seed N --set cluster.workers=4 --set cluster.slots=8
    eval "$(scripts/ceph.sh start)"
    export FAIRSHARE_TEST_LONG=1 FAIRSHARE_TEST_SEED=9200
    FAIRSHARE_TEST_PATIENT=1 FAIRSHARE_TEST_OLD=fairshare-3023e40 go test ./lab/e2e -timeout 1h    # we ran the two patient tests apart
    FAIRSHARE_TEST_OLD=fairshare-da60950 go test ./lab/e2e -run OfOperating/upgrade
    FAIRSHARE_SEEDS=1000 go test ./internal/faulttest -timeout 2h
    .ci/run

## The runs
Unless a row says otherwise, the figure is the worst crawl's share in five minutes, and the bar is 90%. Times are the start at p99.

| | workload | f7b401c | e67d5b3 |
|---|---|---|---|
| 1 | `bad-week` | 94.5%; 1.02 s | 95.3%; 0.93 s |
| 17 | the same, begun on da60950's program, which is replaced after 25 s | 94.4%; **2.18 s** | 94.6%; 0.72 s |
| 2 | `tides` | 95.7%; 142 ms | 94.5%; 122 ms |
| 4 | `odd-mix` | 97.6%; 80 ms | 97.9%; 107 ms |
| 6 | `pile-up` | 97.8%; 104 ms | 97.7%; 100 ms |
| 8 | `musical-chairs` | 92.1%; 344 ms | 95.0%; 125 ms |
| 3 | `tight`, on workers of 3 slots | **failed:** 78.8%, 31 of 57 crawls | **failed:** 88.2%, 28 crawls; with 9103, 76.9% |
| 10 | on 4 workers of 8 | 92.3% | **failed:** 89.8%, one crawl |
| | with seed 8210, which had failed | 90.7% | 92.2% |
| 11 | on 2 of 16 | 93.5% | 93.7% |
| 22 | `narrow` | 94.8% | 93.7% |
| 18 | `popular-host` | **failed:** 64.8%, one crawl | 95.6%; with 9118, 95.6% |
| 13 | `shared-host`: turns, with a bar of 85% | 90.1% | 91.4% |
| | with seed 8113, which had failed | 87.9% | 90.8% |
| 16 | `hostile`: 30 s | 95.1% | 95.7% |
| 14 | `siege`: 30 s | **failed:** 88.6% | 90.4%; with 9114, 91.6% |
| 15 | the same in 148 MiB | **failed:** 87.2% | **failed:** 79.0%; with 9115, 89.7% |

These have no bar for shares or starts, and passed.

| | workload | f7b401c | e67d5b3 |
|---|---|---|---|
| 5 | `odd-faults` | **76.9%**; **4.3 s** | **85.2%**; **5.0 s** |
| 9 | `outages` | **81.9%** | **82.3%** |
| 12 | `repacked`, on Ceph | **89.2%**; **4.7 s** | 91.0%; **4.4 s** |
| 7 | `garbage` | **3.1 s** | **3.4 s** |
| 19 | `starts-in-faults`; of 1,350 crawls, those that took over 2 s | **3.06 s**; 27 | **3.06 s**; 24 |
| 23 | `pauses` | **2.4 s** | **2.3 s** |
| 21 | `second-thoughts` | **3.9 s** | no p99, as some crawls were cancelled first |
| 20 | `first-come`, where most starts are meant to wait | passed | passed |

| suite | f7b401c | e67d5b3 |
|---|---|---|
| `lab/e2e`: long, patient, on Ceph, and upgrading from 3023e40 and da60950 | passed | passed |
| `FAIRSHARE_SEEDS=1000`, which are not new seeds | 7,750 runs passed | the same |
| an ordinary user with empty caches, on 2 cores: the demo; the tests | 91 s; 7.9 min | 103 s; 7.5 min |
| on 32, beside other suites | 43 s; 2.4 min | 40 s; 2.2 min |
| `.ci/run` | passed | **failed** on one test (below). Its race detector, run apart, passed |

Only that test and documents changed afterwards. At a65862f, `.ci/run` passed in a fresh clone, and so did the ordinary user's commands, on 2 cores and on 32.

The 55 runs of workloads saved 3.4 million pages, and 399 times a crawl was taken from a frozen worker. **None failed any check but shares.**

Last, e67d5b3 had the machine to itself, with a folder store in memory. A tenth of the archives were checked.

| | pages | start p99 | worst share | slots busy | audit |
|---|---|---|---|---|---|
| `thousand --seed 9401` | 2,164,615 | 245 ms | 92.0% | 98.7% | passed. After 250 workers were lost, recovery p99 was 13.2 s, and the slowest 26.3 s |
| `ordinary-day --seed 9402 --set watch.sample=0.1` | 3,714,701 | 176 ms | 96.7% | 98.8% | passed |

## What broke
- **A popular host idled for a quarter of the time**, and a crawl that stayed there got 64.8%. Its turns were divided fairly, but a fifth of the short crawls' requests began 50 to 780 ms late.
  da12296 passed with that seed, and we called it a regression. That was wrong: five builds side by side all idled for 16% to 20%. [The cause](shares-at-a-shared-host.md#who-sat-in-the-kept-slot) is mended in f9919fb.
- **The first six seconds of a siege cost the neighbours more than the lab allows**, in four runs of six. Thirty-nine hostile crawls begin at once. In the worst run, two that were owed 5 slots together
  held up to 46 of the 128, and a neighbour had a seventh of its share for 2 s. It had its share afterwards, and was not repaid.
  The promise is for five minutes, so we also ran sieges of 320 s with seed 9215, judged on that alone: 93.7% in 148 MiB, and 93.6% in 512. Their worst 30 s, 82% and 78%, came later, while suites ran beside them.
  The miss is not new, and is not mended. Side by side, da60950 and the newer code gave 88.1% and 88.3% with seed 9114, 92.8% and 92.7% with 9115, and in 148 MiB, 88.9% and 91.3% with 9215.
- **Three slots miss the promise, and eight are on its edge**, as before. da60950 gave 82.5% with seed 9103.
- **Starts are still late when a coordinator freezes.** Of the 51 late starts in `starts-in-faults`, 50 were POSTs for which the lab's client waited its 3 s. `fairshare crawl --detach` does not:
  with the first of its three coordinators frozen, nine calls took 0.54 to 0.75 s, also when that was the leader, and made nine crawls.
- **`TestAuditCatchesPlantedBugs/no_fence` failed once**, in `.ci/run`. With a print in the planted code, it was run 40 times each at da60950 and e67d5b3. Once in each, the thawed worker
  sent no late commit, so there was nothing to catch. The audit caught all the other 78. a65862f mends the test.
- **The audit's recovery can still be far too long.** It said 56 s in `odd-faults` for a crawl that kept its lease through a freeze, and never stood still for over 10.1 s.

## An attack on the inventory
A new gate now [grants unlisted hosts at once](starts-through-faults.md), and a new leader moves newcomers sooner. Reading those changes, and those to giving way and to quarantine, showed no way to break politeness or fencing.
`first-come` is new, and looks for one. Waves of timid crawls come to hosts that nobody has asked yet, just as the leader and up to half the workers are killed or frozen, in eight ways. In two, the next leader goes as well.
It passed four times of four, with seeds 6100 and 6101 before the rounds. With a gate that ignores what it inherits, it had 22 breaches of politeness, so it can see.

## The tests that changed since da60950
Every change to an existing test, or to the lab, was read. The audit did not change, nor did any workload's load, faults, seed or bars. Changes that only add cases or output are left out here.

| change | was it justified? | is it as strict? |
|---|---|---|
| e71a056: the lab's client sends an `Idempotency-Key` with each order | Yes. The API now asks for that | Yes for the checks. But the lab no longer shows what befalls a client that sends none, which is [as before](orders-that-arrive-late.md) |
| 34272bb: a quarantine is judged by the reading that found it | Yes, though it is not proven to be why the test had failed | Yes. The same two fields are asserted, and the same deaths allowed |
| b537c3d: a helper of `coordinator`'s tests waits for the gate's bell | Yes. A first grant now follows a write | Yes. It waits once, and what is asserted of the order is the same |
| b537c3d, fff07d7: the gate's simulation has inventories, late turns and seeded sites | Yes | Yes. They are off in the older tests, whose random draws stay the same |
| fff07d7: the slicer's simulation tells it when a crawl is in line | Yes. That is what the worker does | Yes |
| 4902062: the inventory's test waits a simulated second | Yes. It had not waited for its premise | Yes |
| 81b99b8: four tests of `member` are no longer parallel | Yes. Other tests' children held their locks | Yes, and a failed start is now reported |
| 94d6ac5: the meter decodes signed chunks | Yes. It stored garbage | Yes |
| four new digests in `TestWhoeverChangesAFormatHasDecidedOnItsNumber` | Yes. Each adds a field that older nodes may ignore | Yes. Run 17 and *upgrade in turn* mix those versions |
| a65862f: the program without a fence waits 250 ms before each commit | Yes. Its bug did not always act | Yes. The workload and the assertion stay. The audit caught it in 60 runs of 60. With the same waits and the fence left in, 20 runs of 20 sent a late commit, and passed |
| the script for separate VMs waits 3.5 s between asking who leads and emptying its disk | Yes. It had emptied two leaders, 0.75 s apart | Yes. The faults that it meant and the checks are the same |
