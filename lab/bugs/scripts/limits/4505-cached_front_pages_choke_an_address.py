#!/usr/bin/env python3
"""Sites whose front page is quicker than their other pages have their address narrowed to one connection.

What happens: 40 crawls with default settings each have a site at one address. The server never slows down, and refuses nothing.
    Within 20 s the address is down to about one request a second, from a possible 30. It stays there for a minute or more.
The promise: in any five minutes a crawl gets 90% of its share (docs/api.md). Connections are halved if a server takes
    "twice as long as usual" (docs/site-owners.md).
The trigger: each front page takes 30 ms, as from a cache, and each other page 400 ms.
The control: 40 sites at another address, all of whose pages take 400 ms.
The cause (proved by a patch): width.observe in internal/gate/width.go takes a site's first answer as what is usual
    for that site. Its second, third and fourth answers then count as up to four times too slow, and later ones as twice.
    Gate.halve does not check whether a halving has helped, so it goes on to one connection.
"""
from _crowd import *

rig.start()
web = Web(before=lambda host, path: time.sleep(0.37) if settings(host)["a"] == 1 and path.startswith("/p/") and path != "/p/0" else None)
cluster, begin = Cluster("cluster"), time.time()
cluster.crawl_all([site("%s%d" % (name, i), ms, address) for i in range(40) for name, ms, address in (("cached", 30, 1), ("even", 400, 2))])
sleep_until(end := begin + 100)
print("requests a second, by tens of seconds\n  cached front pages:", web.series(begin, end, 10, at(1)), "\n  control:           ", control := web.series(begin, end, 10, at(2)))
if control[-1] < 25:
    rig.end(2, "UNDECIDED: the control did not reach its full rate")
lost = seconds_lost(web, begin, end, at(1), at(2), 30)
rig.verdict(lost > 30, "beside the control, 40 crawls lost %.0f s of their first 100 s; a share allows 30 s in five minutes" % lost)
