#!/usr/bin/env python3
"""A polite crawl of an HTTP/1.1 site opens a new connection after its rest, every few requests, and never makes up for that time.

What happens: the network has a round trip of 50 ms. Each request must lose one. But every second to fifth request loses two more,
    for TCP and TLS. So crawls with short rests fall under 90% of what their politeness allows. At 059d430 none does.
The promise: in any five minutes a crawl gets 90% of its share (docs/api.md), here counted at the site, as the lab's audit counts it.
The trigger: this release, which ends a kept connection at the end of each visit.
The control: fairshare-059d430, from the PATH, with the same sites. It keeps its connections.
The cause (proved by a patch): Pipeline.endSeries in internal/worker/pipeline/doubt.go uses the connection up, to
    check for a surplus answer. Client.exchange in internal/web/fetch/client.go dials the next one only when the next rest is over.
"""
from _crowd import *
import _delay

rig.start()
earlier = rig.tool("fairshare-059d430")
_delay.prepare(0.025)
_delay.choose_packets()
web = Web()
rig.serve(web.answer, 8443, "0.0.0.0", tls=["site.test"])
clusters = [rig.Cluster("--listen", "127.0.0.1:0", name="cluster%d" % n, program=program) for n, program in enumerate((rig.BIN, earlier))]
hosts = [[site("s%d-%d" % (n, i), 50 + 10 * i, 100 * n + i + 1) for i in range(20)] for n in (0, 1)]
for cluster, own in zip(clusters, hosts):
    for host in own:
        cluster.call("POST", "/v1/crawls", {"seeds": ["https://%s:8443/p/0" % host], "politeness": {"delay_ms": 500}})
sleep_until(end := (begin := time.time() + 10) + 60)
missed = []
for name, own in zip(("this release", "059d430"), hosts):
    shares, losses = [], []
    for host in own:
        requests = sorted(web.between(begin, end, lambda r: r.host == host))
        lost = [b.start - a.end - 0.5 for a, b in zip(requests, requests[1:])]
        losses += lost
        shares.append(1 - sum(lost) / (requests[-1].start - requests[0].start))
    missed.append(sum(share < 0.9 for share in shares))
    print("%-12s loses %.0f ms for each request; shares from %.1f%% to %.1f%%" % (name, 1000 * sum(losses) / len(losses), 100 * min(shares), 100 * max(shares)))
if missed[1]:
    rig.end(2, "UNDECIDED: the control missed %d shares" % missed[1])
rig.verdict(missed[0] > 0, "%d of 20 crawls got under 90%% of their share, and none at 059d430" % missed[0])
