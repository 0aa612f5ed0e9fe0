#!/usr/bin/env python3
"""A crawl's settings take about five times their size of each coordinator, so a tenant's 256 MiB of the ledger are 1.3 GiB.

Promises: B9 and Q1.
Trigger: 60 crawls, each with 1,000 seeds of 1 KB.
Control: as many with 38,000 short seeds, which are as large, but go to the store as a list.
Cause: Service.prepare (internal/coordinator/server/crawls/crawls.go) keeps seeds in the ledger by their number, and countFootprint
(internal/ledger/rules/footprint.go) counts one copy of a spec, of which etcd and the mirror each keep several.
"""
from _isolation import *

rig.start()
web()
cluster, CRAWLS = Cluster("--workers", "1"), 60


def trial(name, seeds, padding):
    tenant, before = cluster.tenant(name), cluster.peak["c0"]
    for i in range(CRAWLS):
        urls = ["http://%s%d.test/%d%s" % (name, i, n, "x" * padding) for n in range(seeds)]
        cluster.raw("POST", "/v1/crawls", {"seeds": urls, "politeness": {"delay_ms": 60_000}}, token=tenant)
    print("%s: the coordinator grew by %d MiB" % (name, cluster.peak["c0"] - before))
    return cluster.peak["c0"] - before > 3 * CRAWLS


if trial("c", 38_000, 0):
    rig.end(2, "UNDECIDED: the control takes too much too")
rig.verdict(trial("t", 1000, 970), "a coordinator under %d crawls with 1 MB of seeds" % CRAWLS)
