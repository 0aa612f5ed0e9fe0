#!/usr/bin/env python3
"""Small crawls of quick sites leave an address narrowed for the crawls of slower sites that come after them.

What happens: one tenant's crawls of four pages end. Other tenants then start 60 crawls of other sites at the same address.
    Each site always takes the same time. The address is halved several times, and the new crawls lose most of a minute.
The promise: in any five minutes a crawl gets 90% of its share (docs/api.md). No crawl may slow the others (the brief).
    journal/30 says that "each site is compared with itself", so that a change of sites does not look like a slowdown.
The trigger: the earlier sites take 40 ms, and the later ones 400 ms.
The control: the same at another address, where the earlier sites take 400 ms too.
The cause (proved by a patch): width.observe in internal/gate/width.go compares a site's first answer with
    `w.usual`, which is the mean of the address's first 16 answers, and is kept for a day. It then subtracts that false slowdown
    from what is usual for the site, so the site goes on looking slow after each halving.
"""
from _crowd import *

rig.start()
web, cluster = Web(), Cluster("cluster")
earlier = cluster.crawl_all([site("early%d-%d" % (address, i), ms, address, p=4) for i in range(10) for ms, address in ((40, 1), (400, 2))], tenant=0)
assert all(cluster.finish(e["id"])["state"] == "finished" for e in earlier)
time.sleep(5)
begin = time.time()
cluster.crawl_all([site("late%d-%d" % (address, i), 400, address) for address in (1, 2) for i in range(60)])
sleep_until(end := begin + 120)
print("requests a second, by tens of seconds\n  after quick sites:", web.series(begin, end, 10, at(1)), "\n  control:          ", control := web.series(begin, end, 10, at(2)))
if control[-1] < 38:
    rig.end(2, "UNDECIDED: the control did not reach its full rate")
lost = seconds_lost(web, begin, end, at(1), at(2), 30)
rig.verdict(lost > 20, "beside the control, 60 crawls lost %.0f s of their first 120 s, at a server that never slowed down" % lost)
