#!/usr/bin/env python3
"""A signed-in crawl is withheld from the public, but an import of its file into a public collection is not.

Promise: K13. Trigger: that import. Control: the crawl itself is not shown.
Cause: index.Foreign does not know which records were fetched signed in.
"""
from _clients import *

rig.start()
rig.serve(lambda r: (200, rig.HTML, "<title>a</title>MY ACCOUNT") if r.headers.get("Authorization") else (401, {}, ""), 80)
rig.serve_dns(lambda name: ["127.0.0.1"] if name.endswith(".test") else None)
cluster = rig.Cluster()
old, new = (cluster.call("POST", "/v1/collections", {"name": name, "access": "public"})["public_url"] for name in ("old", "new"))


def shows(public_url):
    host, _, path = public_url[7:].partition("/")
    connection = http.client.HTTPConnection(host, timeout=30)
    connection.request("GET", f"/{path}/2999id_/http://a.test/")
    answer = connection.getresponse()
    body = answer.read()
    if location := answer.headers["Location"]:
        connection.request("GET", location)
        body = connection.getresponse().read()
    return b"MY ACCOUNT" in body


crawl = cluster.finish(cluster.submit("http://a.test/", collection="old", headers={"Authorization": "Bearer abcdefgh12345678"}))
control(crawl["withheld"] and not shows(old), "the crawl itself is withheld")
upload(cluster, cluster.raw("GET", f"/v1/crawls/{crawl['id']}/warc")[1], "new")
shown = shows(new)
rig.verdict(shown, f"the public sees the imported page: {shown}")
