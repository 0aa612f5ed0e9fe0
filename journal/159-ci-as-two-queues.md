# 159. CI as two queues of single tests

**The problem.** `.ci/run` took 35 to 40 minutes on 32 cores, most of which were idle. The fault tests ran under the race detector in three processes of one thread each, a number chosen when there were 61 of them. There were now 256.
The tests on a real clock ran as four stages in turn, and nothing began before all tools had been fetched and seven programs built.

## What the tests cost
We ran each of the 2,626 tests as a process of its own, in both modes, at 76ead242 on a crowded machine.

| | CPU-seconds | the longest test |
|---|---|---|
| simulations, under the race detector | over 4,200 | 205 s |
| simulations, long | over 1,150 | 88 s |
| all simulations, with the tests of under 3 s | 6,273 | |
| tests on a real clock | 5,325 | 453 s of waiting, for the upgrades from seven releases |

That is six minutes of 32 cores, so the work was never the problem.

## The options
| option | verdict |
|---|---|
| More shards of `go test` | The longest package bounds the time, and the shards must be balanced by hand again whenever tests are added |
| Only the known slow tests get a process, and the rest of a package runs together | It saves about 5,000 starts of a process, but gives no cost for a new test, so the list would go stale unseen |
| **Every test is a process, from a queue, longest first** | Chosen. Each run measures every test, and a test that the table lacks still runs |
| One queue, with the simulations at idle priority on all cores | Not tried. Workers measure how long they wait for a core, so busy cores change what the tests on a real clock see |

A test on a real clock counts as 1.3 times the cores that it used on average, and as at least half a core. With that rule all of them passed at the first try, on 20 cores that other work shared.

Each test has its own network namespace, so no two meet at a port, and none can reach another machine. A few need Ceph. A Ceph for each would take 20 s to start, and a list of those tests would go stale. So the queue listens at Ceph's port in every namespace, and forwards to the one Ceph.

CI now also runs the README's own command, which it did not before. That runs on the quiet cores while the tools are fetched.

A whole run in a fresh clone then took 12 minutes on 32 idle cores, with Debian's packages and Go's cache already there. The tests on a real clock end last: they begin after three minutes, and take nine.

**Seeds.** `rapid` drew a new seed in each run, so every run of CI was also a search, and a change could fail by an old bug. CI now pins the seed, and `scripts/soak.sh` searches.

**The price.** CI needs root for the namespaces. The race detector no longer sees two tests of one package at once, which matters little without mutable globals.
