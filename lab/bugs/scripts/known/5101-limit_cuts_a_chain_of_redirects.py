#!/usr/bin/env python3
"""At a limit, a saved redirect lacks its target if any page also links to that target. A seed is then saved only as a redirect that leads nowhere.

The promise: docs/crawling.md, Limits: "The crawl also follows each chain of redirects to its end." Journal 166: "Only max_pages stops a target."
Trigger: max_seconds, max_bytes or a limit for the host. The target is queued as a link, behind others, when the redirect comes. No fault is needed.
Control: the same sites and limits, but no page links to the target.
Cause: the seen-set admits the target once, as a link, so goTo (partition/redirects.go) neither awaits it nor tells the queued entry. passesLimits
(partition/limits.go) goes by that entry, which is no target, and the limit drops it. Embeds have a way back (Frontier.Dropped and Stop), but targets have none.
"""
from _known import *

rig.start()


def answer(r):
    if r.path == "/robots.txt":
        return None
    if r.host.startswith("old-"):
        time.sleep(1)
        return 301, {"Location": f"http://{r.host[4:]}/article"}, ""
    if r.path == "/":
        return page(r.url, *["go"] * ("seed" not in r.host), *(f"{c}-page" for c in "abcdefghijklmnopqrstuvwxyz"), *["article"] * ("linked" in r.host))
    return (302, {"Location": "/article"}, "") if r.path == "/go" else page(r.url)


Web(answer)
cluster = rig.Cluster()
CASES = {"seconds": {"max_seconds": 6}, "bytes": {"max_bytes": 9000}, "host": {"max_pages_per_host": 6}, "seed": {"max_pages_per_host": 6}}


def lacks_target(case, kind):
    site = f"{case}-{kind}.test"
    redirect = f"http://old-{site}/" if case == "seed" else f"http://{site}/go"
    got = crawl(cluster, f"http://{site}/", *[redirect] * (case == "seed"), limits=CASES[case], politeness={"delay_ms": 500})
    assert redirect in got.saved and len(got.saved) < 20, (case, list(got.saved))
    return f"http://{site}/article" not in got.saved


def trial(kind): return [case for case, lacks in zip(CASES, together(*(lambda case=case: lacks_target(case, kind) for case in CASES))) if lacks]


lacking = trial("alone")
control(not lacking, f"without a link to it, the target is lacking in {lacking}")
lacking = trial("linked")
rig.verdict(lacking, f"with a link to it, a saved redirect's target is lacking in {lacking}")
