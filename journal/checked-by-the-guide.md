# Checked by the guide

[Two independent checks](checked-again.md) had left the operator's procedures, and several smaller promises, unproven from outside. A third, again by someone
who had read none of the system's code, listed the promises afresh, followed [the guide](../docs/operating.md) on real processes, and tried odd but lawful uses.
It ran on one machine, which was otherwise so busy that later runs of the lab were given priority. Each figure is from a single run.

## What broke
1. **A rolling upgrade lost saved pages.** The clause that restarts five nodes in turn passed from 3023e40 to 88fb4e6. But when the program was replaced with
   68d2a15 during `lab run bad-week`, which left two workers on the old one, one archive became unreadable and twelve crawls gave up URLs. Either version
   alone passed. [Such versions now refuse each other](mixed-versions.md).
2. **A crawl whose page had its holder killed was never set apart.** In 40 s, 22 workers died, and the three crawls that moved with it saved 7% to 23% of
   what they should. With [the quarantine](deaths-without-evidence.md) 11 died, and all six neighbours saved 89% or more. On a single worker, neighbours still save about a third in the first minute.
3. **Shares are missed on small workers, without any fault.** It has since been [mended for eight slots and more](who-pays-for-idle-slots.md). In `lab run tight`, polite crawls are owed nearly all that they can use, beside
   crawls whose pages take 11 to 20 s. On three slots, most of the latter's requests are aborted.

   | workers × slots | worst five minutes | crawls under 90%, of 57 | slots busy | commit |
   |---|---|---|---|---|
   | 10 × 3 | 63% | 40 | 89% | f4bb90f |
   | 8 × 4 | 70% | 21 | 89% | c06ecda |
   | 4 × 8 | 79% | 3 | 93% | f4bb90f |
   | 2 × 16 | 81% | 3 | 96% | c06ecda |

   `tides`, on workers of 11 slots, had 92.4% at 3023e40 and 93.3% at 4f0009f, but **failed** at 6090569, where one crawl had 88.7%.
   Its last minutes, held still, gave 85% without priority and 90.5% with it. A like mix on three workers of 64 gave 92%.
4. **A worker with a wrong token or address said nothing**, and one whose name another had taken vanished from the list (86a03ac).

## What held
- The new clauses of `go test ./lab/e2e -run Contract`, which [the promises](../docs/promises.md) name. No bugs were planted to see whether they notice.
- `bad-week`, in which bursts of crawls meet restarts, a lost rack and freezes: four runs, with at least 94.6% of each share. `tides` broke nothing but that one share.
- A real crash, made from outside: workers ran under `prlimit --data` of 260 MiB with `--memory 4GiB`, and one site had pages of 100,000 links.
  Its crawl was paused as `crashed_worker` within 35 s, and six others ran on. That depends too much on the machine to be a test.
- By hand: a replaced coordinator that comes back, old disks that return after an override, and a backup that the store had moved on from;
  40,000 seeds, whose first request came after 0.3 s; six clients suspending and resuming one crawl; 1,024 descriptors; some thirty odd responses.

## Our wrong guesses
- We first read misses of shares and turns into a workload whose shared hosts had one pending URL for each crawl. The audit then owes all crawls of such a host one
  slot together, where they may rightly use one each, and so owes the others too much. With more links on a page, the worst turn was 98%.
- A test of turns that watched 320 requests failed, since one turn there is 32 requests. It now watches 1,024.
