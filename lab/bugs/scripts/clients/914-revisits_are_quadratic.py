#!/usr/bin/env python3
"""One dated block makes the public lists of a page with thousands of imported revisits fail.

Promises: K9, K11 and K14 (only the blocked captures go). Trigger: 3,649 revisits that name their original by digest.
Control: the same requests before the block.
"""
from _clients import *
import datetime

rig.start()
cluster, URL, PAGE = rig.Cluster(), "http://old.test/about", b"<title>About</title>"
home = cluster.call("POST", "/v1/collections", {"name": "open", "access": "public"})["public_url"]
date = lambda day: (datetime.datetime(2005, 1, 1) + datetime.timedelta(days=day)).isoformat() + "Z"
revisits = b"".join(record("revisit", URL, head(Content_Type="text/html"), date(day), WARC_Payload_Digest=sha1(PAGE)) for day in range(1, 3650))
upload(cluster, response(URL, PAGE, date(0)) + revisits + response(URL, b"libel", "2021-01-01T00:00:00Z"), "open")
statuses = lambda: [ask("GET", home + path)[0] for path in ("/*/" + URL, "/cdx?url=" + URL)]
control(statuses() == [200, 200], "the lists answer without a block")
cluster.call("POST", "/v1/blocks", {"url": URL, "from": "2021"})
after = statuses()
rig.verdict(after != [200, 200], "the page's dates and /cdx answer %s" % after)
