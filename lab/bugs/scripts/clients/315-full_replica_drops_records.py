#!/usr/bin/env python3
"""A full replica loses the records of ended crawls that it already had.

Promise: docs/operating.md (the replica keeps ended crawls' records). Trigger: renaming a crawl, which rewrites its segment.
Control: the replica has a segment before that.
"""
from _clients import *

rig.start()
full = threading.Event()
replica = rig.S3(port=9100, before=lambda request: rig.S3.error(403, "QuotaExceeded") if full.is_set() and request.command == "PUT" else None)
rig.serve(lambda request: (200, rig.HTML, "<title>Page</title>") if request.path == "/" else rig.MISSING, 8100)
cluster = rig.Cluster(*"--keep-ended 5s --gc-grace 3s --gc-period 2s --replica".split(), replica.url)
ids = [cluster.submit("http://127.0.0.1:8100/") for _ in range(5)]
segments = lambda: [key for key in list(replica.objects) if key.startswith("ended/")]
time.sleep(30)
control(segments(), "the replica has records")
full.set()
cluster.call("PATCH", "/v1/crawls/" + ids[0], {"name": "other"})
rig.verdict(rig.until(lambda: not segments(), 70), "the full replica has %d segments of records left" % len(segments()))
