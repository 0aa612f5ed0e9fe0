#!/usr/bin/env python3
"""After a PATCH that lowers max_depth has been confirmed, the crawl goes on to fetch and save every deeper link that it had queued.

The promise: a change "takes effect within 2 s", and is not confirmed until the crawl obeys.
A user who sees a crawl run into a large section, and lowers its depth, cannot stop it so. The crawl shows max_depth 1, saves pages of depth 2, and has no warning.
Trigger: PATCH scope.max_depth while links that are too deep for it are queued. No fault is needed.
Control: a PATCH of scope.exclude at the same moment stops the same links.
Cause: only crawl.Scope judges depth, when a link is found. permits.check (partition/check.go) checks a queued URL against the limits and the exclusions, but not against max_depth.
"""
from _known import *

rig.start()
DEEP = [f"deep-{words(n, 1)[3:-4]}" for n in range(40)]
web = Web(lambda r: None if r.path == "/robots.txt" else page(r.url, *{"/": ["section"], "/section": DEEP}.get(r.path, [])))
cluster = rig.Cluster()


def trial(name, scope):
    id = cluster.submit(f"http://{name}.test/", politeness={"delay_ms": 400})
    deep = lambda: sum(f"//{name}.test/deep-" in url for url in web.seen)
    assert rig.until(deep, 20)
    cluster.call("PATCH", "/v1/crawls/" + id, {"scope": scope})
    time.sleep(2)
    before, got = deep(), result(cluster, id)
    assert before < len(DEEP)
    return deep() == before, f"over 2 s after {scope} was confirmed, {deep() - before} more pages of depth 2 were fetched; warnings: {got.codes}"


control(*trial("control", {"exclude": ["/deep-"]}))
right, line = trial("lowered", {"max_depth": 1})
rig.verdict(not right, line)
