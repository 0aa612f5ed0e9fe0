#!/usr/bin/env python3
"""After a lifted limit, checks of cookies count as failures although every page is saved.

Trigger: 30 articles lie behind a check of cookies. max_bytes is reached, and lifted while a slow picture keeps the crawl running.
Control: the same crawl without a limit.
Cause: partition/limits.go, dropLink, puts off a check that is then no longer awaited.
"""
import threading
from _known import *

rig.start()
lifted = threading.Event()


def answer(r):
    if r.path == "/slow.png":
        lifted.wait(50)
        return 200, {}, "x"
    if r.path == "/":
        return f"<img src=http://cdn{r.host}/slow.png>" + "".join(f"<a href=/article/{i}>on</a>" for i in range(30))
    if r.path.startswith("/check?back="):
        return 302, {"Location": r.path[12:], "Set-Cookie": "checked=1; Path=/"}, ""
    if r.path.startswith("/article/"):
        time.sleep(0.1)
        return r.path if "checked" in r.headers.get("Cookie", "") else (302, {"Location": "/check?back=" + r.path}, "")


Web(answer)
cluster = rig.Cluster()
ids = [cluster.submit(f"http://site{i}.test/", politeness={"delay_ms": 800, "connections": 4}, limits={"max_bytes": limit})
       for i, limit in enumerate((None, 8000, 10000, 12000, 14000))]
time.sleep(20)
for id in ids[1:]:
    cluster.call("PATCH", "/v1/crawls/" + id, {"limits": {"max_bytes": None}})
lifted.set()
failed = [cluster.finish(id)["progress"]["failed"] for id in ids]
control(failed[0] == 0, f"without a limit, {failed[0]} have failed")
rig.verdict(any(failed), f"after lifted limits, {failed[1:]} have failed")
