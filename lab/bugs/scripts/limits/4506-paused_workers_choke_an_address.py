#!/usr/bin/env python3
"""Workers that are paused blame the site, and narrow its address for a minute after they are well again.

What happens: the workers are stopped for 400 ms in every 450 ms, for 20 s. They keep their leases. The sites answer as quickly as ever.
    The gate halves the address several times. The crawls there are slow long after the pauses have ended.
The promise: a crawl keeps its 90% "through about 25 s of outage in five minutes" (docs/limits.md). Connections are halved if the
    server takes twice as long as usual (docs/site-owners.md), and this one does not.
The trigger: SIGSTOP and SIGCONT, as by a busy hypervisor, at sites that share an address.
The control: 40 sites with an address each, crawled by the same workers.
The cause (proved by a patch): converse in internal/web/fetch/client.go times FirstByte by the worker's clock, up to
    when its goroutine has read the header. width.observe takes that for the server's time.
"""
from _crowd import *

rig.start()
web, cluster, start = Web(), Cluster("cluster"), time.time()
cluster.crawl_all([site("s%d-%d" % (address, i), 60 + i, address) for i in range(40) for address in (1, 100 + i)])
sleep_until(start + 50)
stutter(cluster.pids("worker"), 0.4, 0.05, 20)
begin = time.time()
sleep_until(end := begin + 60)
apart = lambda r: settings(r.host)["a"] >= 100
print("requests a second, by tens of seconds; the pauses are in the second and third")
for name, test in ("one address", at(1)), ("own addresses", apart):
    print("  %-14s" % name, web.series(start + 40, end, 10, test))
print("the slowest answer by the sites' log: %.0f ms" % (1000 * max(r.end - r.start for r in web.between(start + 50, begin, at(1)))))
part = len(web.between(begin, end, at(1))) / len(web.between(begin, end, apart))
rig.verdict(part < 0.9, "in the minute after the pauses, the crawls at one address made %.0f%% of the control's requests" % (100 * part))
