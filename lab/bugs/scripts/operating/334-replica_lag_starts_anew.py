#!/usr/bin/env python3
"""fairshare_replica_lag_seconds falls to 0 with each new leader, although the replica is still away and still lacks files.

Promises: M28, M26. A firing ReplicaBehind is resolved, and stays silent for another hour. With a change of leader each hour it never fires.
Trigger: the replica's folder is unmounted for 70 s, and the coordinator is restarted.
Control: the metric just before that restart.
Cause: coordinator/fixity/replica.go, noteLag, overwrites the ledger's BehindSince from `waiting`, which each term begins empty.
"""
from _ops import *

rig.start()
serve_site()
c = Nodes("c", 7700, "--replica", "file://" + rig.path("replica")).start()
c.crawl("http://site.test/")
assert rig.until(lambda: glob.glob(rig.path("replica/copied/*/*")), 30)
os.rename(rig.path("replica"), rig.path("unmounted"))
c.crawl("http://site.test/")
before = rig.until(lambda: c.metric("replica_lag_seconds"), 90)
assert before, "the control failed"
c.stop("c1")
c.start()
time.sleep(10)
after = c.metric("replica_lag_seconds")
rig.verdict(after < before, f"the lag was {before:.0f} s, and is {after:.0f} s ten seconds after the restart; the replica is still away")
