#!/usr/bin/env python3
"""A list that is imported again just after a cancel doubles captures.

Promise: I5 (each capture joins once). Trigger: the coordinators cannot write to the store for 14 s. Control: --fault 0.
"""
from _clients import *
from record import _cluster
import collections

flags = rig.start(fault="0 or 1")
files = {"/%d" % n: response("http://i.test/%d" % n, b"<title>Page</title>") for n in range(30)}
files["/list"] = json.dumps({"next": None, "count": 30, "files": [
    {"filename": path[1:] + ".warc.gz", "size": len(data), "checksums": {"sha1": hashlib.sha1(data).hexdigest()}, "locations": ["http://old.test" + path]}
    for path, data in files.items()]})
rig.serve(lambda request: (200, {}, files[request.path]) if request.path in files else rig.MISSING, 80)
store = _cluster.Store()
cluster = _cluster.Cluster(store.url)
token, node = cluster.tenant("lib"), cluster.c[0]
cluster.must("POST", "/v1/collections", {"name": "old"}, token)
call = "POST", "/v1/imports?collection=old", {"wasapi": "http://old.test/list", "delay_ms": 500}, token
first = cluster.must(*call)["id"]
time.sleep(3)
store.faults = {} if flags.fault == "0" else {"127.0.1.": "full"}
time.sleep(6)
node.call("POST", "/v1/crawls/%s/cancel" % first, None, token, "a")
node.call(*call, "b")
time.sleep(8)
store.faults = {}
cluster.finish(cluster.must(*call, key="b")["id"])
got = collections.Counter(line["url"] for line in cluster.ask("GET", "/v1/collections/old/cdx?url=i.test/*&output=json", token=token).lines)
rig.verdict(list(got.values()) != [1] * 30, "%d URLs, %d of them twice" % (len(got), sum(n > 1 for n in got.values())))
