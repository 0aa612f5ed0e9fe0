#!/usr/bin/env python3
"""A server of many sites that becomes three times as slow keeps all its connections, if its pages have pictures.

What happens: 12 crawls of several tenants, with default settings, each have a site at one address. After a minute every answer
    takes three times as long, for good. The crawls go on with as many requests open as they can use.
The promise: "If you ... take twice as long as usual, we halve the connections and add none for 30 s" (docs/site-owners.md).
The trigger: each page takes 300 ms, and has three pictures that take 30 ms.
The control: the same at another address, where the pictures take 300 ms too.
The cause (proved by a patch): width.observe in internal/gate/width.go takes a site's first answer, a page, as usual for it.
    So the pictures put `slowdown` far below zero. It notices the doubling, which it counts from `unloaded`. But fairQueue.excuse counts
    from zero, finds nothing slow, narrows nobody, and forgets the doubling.
"""
from _crowd import *

rig.start()
slowed = False


def before(host, path):
    if slowed:
        time.sleep(2 * settings(host)["f" if path.startswith("/f/") else "l"] / 1000)


web = Web(before=before, extra=lambda host, n: "".join('<img src="/f/%d-%d.gif">' % (n, i) for i in range(3)))
cluster, start = Cluster("cluster"), time.time()
cluster.crawl_all([site("s%d-%d" % (address, i), 300, address, f=ms) for address, ms in ((1, 30), (2, 300)) for i in range(12)])
sleep_until(begin := start + 60)
slowed = True
sleep_until(end := begin + 50)


def part(address, ms):
    """The least that the crawls asked in ten seconds, as a part of what their own rests allow."""
    rest = lambda took: min(3 * took, 1)
    allowed = 12 * 4 / (0.9 + rest(0.9) + 3 * (3 * ms / 1000 + rest(3 * ms / 1000)))
    print("  pictures of %3d ms:" % ms, series := web.series(begin - 10, end, 10, at(address)), "their own rests allow %.1f" % allowed)
    return min(series[1:]) / allowed


print("requests a second, by tens of seconds; the server is slow from the second")
quick, control = part(1, 30), part(2, 300)
if control > 0.75:
    rig.end(2, "UNDECIDED: the control was not narrowed")
rig.verdict(quick > 0.9, "a server that was three times as slow got at least %.0f%% of what the crawls could ask, and the control %.0f%%" % (100 * quick, 100 * control))
