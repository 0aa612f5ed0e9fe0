#!/usr/bin/env python3
"""A server that is slow for 20 s, for reasons of its own, gets a twentieth of its requests for long afterwards.

What happens: 40 crawls have a site each at one address. Its machine stands still for 1.5 s in every 2 s, ten times.
    The address is halved four or five times in a row, down to one or two connections. It is back at its rate 70 s after the last pause.
The promise: a crawl keeps its 90% "through about 25 s of outage in five minutes" (docs/limits.md). This outage is 15 s.
The trigger: the pauses, at sites that share an address.
The control: the same pauses, at 40 sites with an address each. And 40 sites at one more address, without pauses.
The cause (proved by a patch): Gate.halve in internal/gate/width.go may halve every 2 s, and never asks whether the
    last halving made the answers quicker. Each halving begins the 30 s without growth anew. Gate.grow then adds one connection a second.
"""
from _crowd import *

rig.start()
paused_until = 0


def before(host, path):
    while settings(host)["a"] != 2 and time.time() < paused_until:
        time.sleep(0.01)


web, cluster, start = Web(before=before), Cluster("cluster"), time.time()
cluster.crawl_all([site("s%d-%d" % (address, i), int(50 * 16 ** (i * 7 % 40 / 40)), address) for i in range(40) for address in (1, 2, 100 + i)])
sleep_until(begin := start + 50)
for _ in range(10):
    paused_until = time.time() + 1.5
    time.sleep(2)
sleep_until(end := begin + 120)
apart = lambda r: settings(r.host)["a"] >= 100
print("requests a second, by tens of seconds; the pauses are in the second and third")
for name, test in ("one address, paused", at(1)), ("own addresses, paused", apart), ("one address, not paused", at(2)):
    print("  %-24s" % name, web.series(begin - 10, end, 10, test))
lost, control = (seconds_lost(web, begin, end, test, at(2), 30) for test in (at(1), apart))
if control > 20:
    rig.end(2, "UNDECIDED: the control lost %.0f s" % control)
rig.verdict(lost - control > 30, "15 s of pauses cost the crawls at one address %.0f s, and those with their own addresses %.0f s" % (lost, control))
