# 477. Why the slowest small crawls are slow

## The question
In `real-target` without any fault, the stretch of the group `small` is 1.5 to 2.6 at p99. The aim is 1.2.

    lab run real-target --seed 81002 --scale 0.1 --set warmup=100s --set duration=300s --set drain=40s \
        --set groups.small.per_minute=3000 --set groups.giant.count=0

The groups also had `site.server=2..2000`, so that addresses were as crowded as at full size. This is one run of 071f8e6e, on four cores of a shared machine. We sorted the 942 small crawls that finished by what their sites embed.

| the site embeds | crawls | over 1.2 | the worst |
|---|---|---|---|
| a host whose name fails to resolve | 6 | 6 | 3.39 |
| a host that drops packets | 16 | 10 | 3.23 |
| a host that resets connections | 8 | 4 | 2.76 |
| **no such host** | **912** | **0** | **0.98** |

**Every crawl over 1.2 had all its pages, and was waiting for a dead third party.** The p99 is 2.49 with those crawls, and 0.97 without.
A crawl has 10 s of patience with a host that has never answered. A host that hangs then gets a last try, and none is given up within 4 s of its first failure, so the wait is 10 to 14 s. The ideal counts no time for what is never served, and half of these crawls' ideals are under 6 s.
One site in thirty embeds such a host, so these crawls decide the p99. The longer crawls of `real-day` hid the same wait.

We had guessed at turns at popular hosts and crowded addresses. At a scale of 0.015 those did show: 7 of 16 crawls over 1.2 ended with the pictures of a platform that few sites had embedded yet. Such a host is narrow by the promise to site owners. At a tenth, none did.

## What stands in the way
The patience is the contract, and saves the embeds of a host that is away for some seconds. We left it.

| option, none of them built | against |
|---|---|
| a patience of 4 s, the least in which a worker can tell that its own network is down | every crawl loses the embeds of a host that is away for 4 to 10 s, or is slow to accept |
| the gate remembers hosts that have failed other crawls for minutes, and those get 4 s | one tenant's failures would decide what another saves. Today others' failures count only as probes within the crawl's own 10 s |
| count the patience in the ideal | it changes the figure, and nobody's wait |

The second is the one to build, if the aim is to be met: a crawl would still make its own try, and a host that has been dead for minutes seldom returns within 6 s.

## Short crawls at a full host
At full size, four crawls of weight 1 had 25% to 61% of their shares at a host that short crawls wanted for 81% of the time. They stood still for 76 to 138 s.
In the gate's simulation, crawls of nine requests and weights of 1 to 10 arrive at such a host. Each row is three seeds of ten minutes.

| | the most turns that a crawl fell behind | the least part of its turns over a crawl's life | lives at p99 |
|---|---|---|---|
| a handover takes 1 ms | 3 | | 55 s |
| it takes about 40 ms | 12 | 44% | 60 s |
| the same, and a newcomer takes over at most 4 turns of debt, not 16 | 9 | 50% | 70 s |
| the same, and no crawl takes all its URLs in one turn | 10 | 47% | 107 s |
| it takes about 40 ms, and the site needs 8 s for each answer for 40 s | 61 | 14% | 229 s |

On real processes, with that group alone, the seed 71006 and 30 ms between all nodes, the worst of 12 crawls had 64.5% of its turns, and the median 89.4%.

There are two causes, and we mended neither.
- **Where handovers are slow, a short crawl takes all its URLs in one turn,** and leaves before it has paid. The others wait for that, and a crawl of nine requests cannot average it out. The remedies gain a few points, and lengthen the slowest lives.
- **A crawl pays for the host's time, also if the site stalled during its turn.** One answer of 8 s costs it 42 turns, which at weight 1 is minutes. That is what keeps a tenant whose requests hang from taking the host. The gate cannot tell the two apart when it charges. In the run at full size two machines of sites stood nearly still from 120 to 200 s, and the worst crawl's stop began at 162 s. We do not know whether its site was on one of them.

A bound on a light newcomer's debt by the mean weight changed nothing.
