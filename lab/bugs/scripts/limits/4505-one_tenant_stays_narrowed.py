#!/usr/bin/env python3
"""A tenant whose sites have quick front pages is narrowed at a shared address again and again, for as long as its crawls run.

What happens: one tenant has 30 crawls at an address, and another has 4. The server never slows down.
    The first tenant is cut to a few connections, grows back after 30 s, and is cut again.
The promise: in any five minutes a crawl gets 90% of its share (docs/api.md).
The trigger: the first tenant's front pages take 30 ms, and its other pages 400 ms. All of the second tenant's pages take 30 ms.
The control: the same at another address, where all pages take 400 ms.
The cause (proved by a patch): that of cached_front_pages_choke_an_address.py. But here fairQueue.excuse in
    internal/gate/width.go narrows the tenant, and not the address. width.observe learns anew what is usual only once the address
    is down to one connection, so it never does.
"""
from _crowd import *

rig.start()
web = Web(before=lambda host, path: time.sleep(0.37) if ".own1-" in host and path.startswith("/p/") and path != "/p/0" else None)
cluster = Cluster("cluster")
cluster.crawl_all([site("other%d-%d" % (address, i), ms, address) for i in range(4) for ms, address in ((30, 1), (400, 2))], tenant=1, weight=5)
begin = time.time()
cluster.crawl_all([site("own%d-%d" % (address, i), ms, address) for i in range(30) for ms, address in ((30, 1), (400, 2))], tenant=0)
sleep_until(end := begin + 240)
test, control = (lambda r, a=a: ".own%d-" % a in r.host for a in (1, 2))
print("the tenant's requests a second, by tens of seconds\n  cached front pages:", web.series(begin, end, 10, test), "\n  control:           ", series := web.series(begin, end, 10, control))
if series[-1] < 19:
    rig.end(2, "UNDECIDED: the control did not reach its full rate")
lost = seconds_lost(web, begin, end, test, control, 30)
rig.verdict(lost > 30, "beside the control, the tenant's crawls lost %.0f s of 240 s; a share allows 30 s in five minutes" % lost)
