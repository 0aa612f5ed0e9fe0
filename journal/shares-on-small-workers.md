# Shares on small workers, and after a patch

[The forecast](keeping-slots-by-forecast.md) left three misses. Each had a cause of its own. The figures are from real processes
on 8-core VMs, with several runs side by side, and a share is that of the worst crawl.

## A weight raised sixteenfold
We blamed the time that messages take. But a grant named the weight last *reported*, while its slots came from the plan before.
The holder, which anticipates a higher weight, took that for the leader's answer and fell back to the old share until the next round.
A grant now names the weight that it was made for. A raised weight and a new worker are also reported, and planned for, at once.

| | before | after |
|---|---|---|
| six crawls patched from 5 to 80, in a `fairness` cut to 85 s; worst 30 s of each | 67% to 90% | 96% to 101% |
| `lab run fairness`, 30 s | 89.3%, 80.9% | 92.5%, 93.0%; the patched crawl 96.5%, 95.9% |
| the same, 5 min | 97.0%, 97.6% | 96.4%, 96.6% |
| `lab run demo`, slots busy | 86%, 85%, 85%, 79%, 78% | 90%, 90%, 90%, 89%, 89%, 80% |
| the same without its fault | 94.7% | 96.7% |

An earlier run of `fairness`, which began on a busy VM and had two variants that we then dropped, **failed**: two other crawls got 83.2% and 89.3% in 30 s.
The demo lasts 18 s, and a killed worker's slots count as usable for three of them. In the run of 80%, the giant all but stopped for those seconds.

## Crawls of one host beside a giant (`shared-and-giant`)
With rests of 50 ms or more, a turn was one request, and each began by waiting for a slot while the host lay idle. Turns now grow with that
wait, as they did for hosts without rests, and within a turn the forecast keeps the slot. In five minutes the worst crawl got 68.8%, and now gets
90.6%, 90.9%, 91.2%, 91.7% and 92.8%. The giant pays: it falls from 99% to 94%, and busy slots from 96% to 94%.

- **Turns of up to a second for everyone** cost the lightest of fifty crawls too much at a window's edge: 0.895 in simulation. So a turn is at most its crawl's
  part of the host over ten seconds.
- **Keeping a slot for every announced ticket** did no better (88.7%, 90.1%, 93.0%), and failed a test of uneven crawls.

## Polite crawls beside slow giants
No fetch of 900 ms fits in a rest of 100 ms, so a polite crawl costs a whole slot. Either it waits, or it shares that slot.

**Those that come and go** (`no-room`) now wait: in its first 15 s, on a worker that idles more than 8%, a crawl bears a loss of 25%.
Over five minutes that allows it under 9%. Four seeds each:

| | giants | busy | stretch p99 |
|---|---|---|---|
| before | 88.3% to 92.2% | 90.2% to 92.3% | 0.92 |
| placing new crawls beside other polite ones | 89.0% to 92.4% | 90.3% to 92.4% | 1.06 |
| a loss equal to the idle part | 88.8% to 92.3% | 90.5% to 92.2% | 0.91 |
| a loss that rises four times as fast | 90.7% to 92.9% | 91.4% to 92.8% | 0.93 |
| **25% at once** | 92.0% to 93.9% | 91.8% to 93.5% | 0.94 |

Run for five minutes, the giants get 93.8% and 93.9%, where they got 91.5%. Start p99 stays near 210 ms.

**Those that last** (`kept-slots`) gave the giants 90.4% or 96% by luck: two on one worker fall into step and share a slot. The planner now
moves one to the other after 30 s. Six runs gave the worst crawl 95.1% to 95.4%, with 96% busy. Moving after 8 s also caught small crawls (stretch 1.01).

## What did not change
`bench` 97.0% with start p99 47 ms, `thirteen` 96.9%, `weights` 97.3%, `tarpits` 97.0% and 97.7% in five minutes, `shared-host` 88.4% of turns.
`start`, three seeds side by side with the old version: p99 107 to 125 ms against 115 to 120, and 245 to 262 ms against 244 to 252 for 300 at once.

Two runs of `hostile` before these changes gave 95.0% and 93.0%. An old run of `one-giant` on a saturated VM had given up 592 URLs. It predated
three fixes for ports and descriptors that run out (ae7ee88, 2a53166, 12380cb), and its archive is gone, so that cause is only likely. A new run saved 517,000 pages and lost none.

## Where it still falls short
The last two are taken up in [Misses among ten thousand](misses-among-ten-thousand.md).

- **95% on workers of four slots.** `no-room` and `shared-and-giant` keep the promise of 90% in five minutes, the second by a point. Giants in `no-room` get 87% to 90% in their worst 30 s.
- **Polite crawls whose rests differ** share a slot badly: three of them on twelve slots leave everyone 93%, gathered or not.
- **`tarpits` in 30 s** misses now and then: 86.4% and 95.4% before, 93.0% and 89.9% after, and 78.4% with the dropped variants. We have not found out why.
- **The simulated design target** (`FAIRSHARE_SCALE=1000`, at c0ae617, 21 minutes) **fails**. The worst five minutes are 0.840, where they were 0.777: of 10,000 crawls,
  33 are under 95% and **6 under 90%**. The worst 30 s are 0.590, with 30 crawls under 90%. Slots are 99.4% busy, start p99 is 91 ms and stretch p99 0.95; a plan takes 12 ms.
  The worst crawl in five minutes had three polite connections and was owed 0.76 slots. The cause is unknown.
