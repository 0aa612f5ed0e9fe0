#!/usr/bin/env python3
"""One DNS answer of 0.0.0.0, as filtering resolvers give, fails a healthy site's whole queue at once and finishes its crawl.

Promises: C26, C28 (a host that has answered well is given up only after host_patience_s), C29. X4 asks only that the address is not dialled.
Trigger: in the middle of a crawl, the resolver answers one question for the site with 0.0.0.0. All later answers are right.
Control: another site gets one NXDOMAIN at the same time, and its crawl is whole.
Cause: worker/pipeline/trouble.go, noResponse, makes a refused address final for each URL, also at a host that has served pages, and the answer is cached for 30 s.
"""
from _ops import *

rig.start()
PAGES, wrong, began = 200, {"news.test": ["0.0.0.0"], "control.test": None}, {}
start = time.time()


def lookup(name):
    if time.time() - start > 20 and time.time() - began.setdefault(name, time.time()) < 0.2:
        return wrong.get(name)
    return ["127.0.0.1"]


def answer(r):
    body = "".join(f"<a href=/p{i}>{i}</a>" for i in range(PAGES - 1)) if r.path == "/" else words(r.path, 100)
    return 404 if r.path == "/robots.txt" else 200, {**rig.HTML, "Connection": "close"}, body


rig.serve_dns(lookup, ttl=30)
rig.serve(answer, 80)
c = Nodes("c", 7700).start()
control, id = (c.submit(f"http://{host}/", politeness={"delay_ms": 250}) for host in ("control.test", "news.test"))
assert c.finish(control, 150)["progress"]["saved"] == PAGES and len(began) == 2, "the control failed"
done = c.finish(id, 120)
rig.verdict(done["progress"]["saved"] < PAGES, f"the crawl is {done['state']} with {done['progress']['saved']} of {PAGES} pages (control: all); skips: {done['skips']}")
