#!/usr/bin/env python3
"""On a full cluster, a slow request to a host that other crawls want too stops the crawl at its own site.

What happens: a giant fills the slots, as on an ordinary day. Seven polite crawls of weight 10 each need under two slots, and are owed
    more. Their pages embed files from one slow host. While a crawl has its turn there, and for some seconds more, it asks its own site for nothing.
    A probe of a dead host that several crawls embed does the same.
The promise: in any five minutes a crawl gets 90% of its share, which is all that it could use if its weight covers that (docs/api.md).
    These crawls get about 87% of their own pages, and 93% of their slots with the slow host's. The dead host has cost 10.6% by the lab's audit.
The trigger: the seven crawls embed the same slow host.
The control: three crawls in the same cluster, each with a slow host of its own. They use more slots, and lose nothing.
The cause (proved by a patch): entry.demandAt in internal/gate/demand.go reports the crawl's mean part of a shared host, also
    while the crawl holds a whole connection there. The leader books that. The crawl's bucket runs into debt, and Flow.earning in
    internal/share/bucket.go then pays it little more than its booking. So Slicer.room has no slot for its own site.
"""
from _crowd import *

rig.start()


def embed(host, n):
    party = settings(host).get("e")
    return '<img src="%s">' % url(site("party%d" % party, 1, party, f=8000), "/f/%s-%d.gif" % (host.split(".")[1], n)) if party else ""


web, cluster = Web(extra=embed), Cluster("cluster", "--slots", "64", workers=1)
cluster.call("POST", "/v1/crawls", {"seeds": [url(site("giant%d" % i, 4000 + 7 * i, 1000 + i)) for i in range(300)], "weight": 10, "politeness": {"delay_ms": 0, "robots": "ignore"}})
time.sleep(8)
shared, apart = [site("shared%d" % i, 150, 10 + i, e=1) for i in range(7)], [site("apart%d" % i, 150, 20 + i, e=30 + i) for i in range(3)]
for host in shared + apart:
    cluster.crawl(host, 850, weight=10)
sleep_until(end := (begin := time.time() + 10) + 180)


def slots(test): return sum(r.end - r.start for r in web.between(begin, end, test)) / (end - begin)


could, pages = max(slots(lambda r: r.host == host) for host in apart), []
for host in shared + apart:
    own, embeds = web.between(begin, end, lambda r: r.host == host), slots(lambda r: r.path.startswith("/f/%s-" % host.split(".")[1]))
    share = (slots(lambda r: r.host == host) + embeds) / (could + embeds)  # It is owed no more at the slow host than it got.
    pages.append(len(own))
    print("%-8s %d pages, longest stop %4.1f s, %.0f%% of its slots" % (host.split(".")[1], len(own), max(b.start - a.end for a, b in zip(own, own[1:])), 100 * share))
if min(pages[7:]) < 0.97 * (end - begin) or slots(lambda r: True) < 55:
    rig.end(2, "UNDECIDED: the control fell short, or the giant did not fill the slots")
part = min(pages[:7]) / min(pages[7:])
rig.verdict(part < 0.92, "the worst crawl that shares a slow host fetched %.0f%% as many of its own pages as the control" % (100 * part))
