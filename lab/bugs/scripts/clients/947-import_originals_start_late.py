#!/usr/bin/env python3
"""An import's WACZ with originals sends no byte until the original of each of its revisits has been looked up.

Promise: O8 (a large output begins at once). Trigger: an import of 60,000 revisits, whose originals are in another import.
Control: its WARC without originals begins at once.
Cause: job.awaitResolved in internal/archive/export/imported.go comes before the answer's head, whose ETag depends on what it finds.
"""
from _clients import *

rig.start()
cluster, N = rig.Cluster(), 60000
cluster.call("POST", "/v1/collections", {"name": "c"})
url, page = lambda i: "http://old.test/%d" % i, lambda i: b"page %d" % i
upload(cluster, b"".join(response(url(i), page(i), type="text/plain") for i in range(N)), "c", seconds=90)
later = upload(cluster, b"".join(record("revisit", url(i), head(), "2021-01-01T00:00:00Z", WARC_Payload_Digest=sha1(page(i))) for i in range(N)), "c", "later.warc.gz", 90)
assert later["progress"]["saved"] == N
time.sleep(10)


def first_byte(output):
    connection, began = http.client.HTTPConnection(cluster.api[7:], timeout=100), time.time()
    connection.request("GET", f"/v1/crawls/{later['id']}/{output}", headers={"Authorization": "Bearer " + cluster.token})
    assert connection.getresponse().status == 200
    connection.close()
    return round(time.time() - began, 1)


control((plain := first_byte("warc")) < 2, f"without originals it begins after {plain} s")
late = first_byte("wacz?originals=true")
rig.verdict(late >= 5, f"with {N} originals it begins after {late} s")
