#!/usr/bin/env python3
"""The crawls of a worker whose calls to the leader take 250 ms stand still at a host that other crawls want.

What happens: two workers hold crawls of one host, with equal weights. One worker's packets to the coordinator are late, as on a congested
    or long link. It keeps its lease, and its crawls of other hosts run at full speed. At the shared host they get next to no turns.
    The host also stands idle for much of the time, so the other worker's crawls lose too.
The promise: "At a host that several crawls share, a crawl is promised 90% of its part of the host's turns" (docs/limits.md).
The trigger: the delay.
The control: the same crawls in the 30 s before the delay begins.
The cause (proved by a patch): Gate.review in internal/gate/tickets.go withdraws an offer that has not been collected
    150 ms after it was due, and gives the turn to another. offerPatience allows for the gate's own queue, but not for the way to the worker.
    The late call finds the host taken. The crawl is still first in line, so the same happens at every turn.
"""
from _crowd import *
import _delay

args = rig.start(ms="the delay; 250")
_delay.prepare(int(args.ms or 250) / 1000)
web, cluster = Web(), Cluster("cluster", workers=1)
argv = next(n["argv"] for n in cluster.about["nodes"] if n["role"] == "worker")
argv[argv.index("--name") + 1], argv[argv.index("--data") + 1] = "far", rig.path("far")
own_user = [rig.tool("setpriv"), "--reuid", "4242", "--inh-caps", "+dac_override,+fowner", "--ambient-caps", "+dac_override,+fowner"]  # That tells its packets apart.
rig.spawn(own_user + argv, "far.log", {"FAIRSHARE_TOKEN": cluster.token})
assert rig.until(lambda: len(cluster.call("GET", "/v1/cluster")["workers"]) == 2, 30), open(rig.path("far.log")).read()


def holder(crawl): return (re.findall(r'"(far|w0)"', cluster.raw("GET", "/v1/crawls/%s/partitions" % crawl["id"])[1].decode()) or [None])[0]


def crawl_on(worker, host):
    while True:
        crawl = cluster.crawl(host, 100)
        if rig.until(lambda: holder(crawl), 10) == worker:
            return {**crawl, "worker": worker}
        cluster.call("POST", "/v1/crawls/%s/cancel" % crawl["id"])


shared = site("popular", 60, 1)
crawls = [crawl_on(worker, shared) for worker in ("w0", "far") * 3] + [crawl_on("w0", site("near", 60, 2)), crawl_on("far", site("far", 60, 3))]
begin = time.time() + 5
sleep_until(middle := begin + 30)
port = int(cluster.api.rsplit(":", 1)[1])
_delay.choose_packets("uidrange", "4242-4242", "dport", "%d-%d" % (port, port + 3))
sleep_until(end := middle + 65)
parts = []
for name, times in ("before", (begin, middle)), ("delayed", (middle + 5, end)):
    counts = [len(web.between(*times, lambda r: r.crawl == c["id"])) for c in crawls]
    parts.append(min(counts[:6]) / (sum(counts[:6]) / 6))
    for worker, at_shared, at_own in ("near", counts[0:6:2], counts[6]), ("far", counts[1:6:2], counts[7]):
        print("%-8s %-5s worker, in %.0f s: %s requests at the shared host, and %d at a host of its own" % (name, worker, times[1] - times[0], at_shared, at_own))
print("holders at the end:", [holder(c) for c in crawls])
if parts[0] < 0.9:
    rig.end(2, "UNDECIDED: the turns were uneven without the delay")
rig.verdict(parts[1] < 0.9, "the worst crawl had %.0f%% of its part of the host's turns, and %.0f%% before the delay" % (100 * parts[1], 100 * parts[0]))
