#!/usr/bin/env python3
"""Under a limit, articles behind a check of cookies are saved as their bare redirects, and no redirect_loop warns of it.

Promises: C23 (a page that turns the visitor away is asked for again), C30 (redirect_loop, with an exact count), C20 and C21 ("so each page is whole").
Trigger: a site sends each new visitor through /check and back, and the crawl reaches max_pages_per_host, max_pages_per_domain, max_bytes or max_pages. No fault is needed.
Control: the same site without a limit, where every article is saved with 200.
Cause: internal/partition/limits.go. roomAt counts the held redirects against the limit, and checkLimits and dropLinks then drop their targets, the checks,
as links beyond it, although a check is never saved. reviewRedirects (redirectwait.go) saves what was held by saveRedirect(..., false), which does not warn.
Under max_pages it forgets the targets itself.
"""
from _core import *

rig.start()
rig.hosts("paper.test")


def site(r):
    if r.path == "/":
        return 200, rig.HTML, prose("/") + links(f"/article/{n}" for n in range(200))
    if r.path.startswith("/check"):
        return 302, {"Set-Cookie": "ok=1; Path=/", "Location": "/article/" + r.path.split("=")[1]}, ""
    if not r.path.startswith("/article/"):
        return rig.MISSING
    if "ok=1" not in r.headers.get("Cookie", ""):
        return 302, {"Location": "/check?back=" + r.path[9:]}, ""
    return 200, rig.HTML, prose(r.path)


rig.serve(site, 80)
cluster = rig.Cluster()


def unwarned(**limits):
    crawl = cluster.finish(id := cluster.submit("http://paper.test/", limits=limits))
    assert crawl["state"] == "finished", crawl
    statuses = [block[9:12] for url, block in rig.responses(cluster.raw("GET", f"/v1/crawls/{id}/warc")[1]) if "/article/" in url]
    assert statuses and (limits or len(statuses) == 200), crawl
    print(f"{limits}: {statuses.count(b'302')} of {len(statuses)} saved articles are only redirects; {brief(crawl)}")
    return max(0, statuses.count(b"302") - sum(w["count"] for w in crawl["warnings"] if w["code"] == "redirect_loop"))


assert unwarned() == 0, "the control lacks articles"
lost = [unwarned(max_pages_per_host=10), unwarned(max_pages_per_domain=50), unwarned(max_pages=50), unwarned(max_bytes=40000)]
rig.verdict(any(lost), f"articles saved as a redirect to their check without a warning, under four limits: {lost}; without a limit none")
