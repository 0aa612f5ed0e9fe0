#!/usr/bin/env python3
"""A crawl whose seeds come from a list never warns seed_leads_nowhere, nor depth_limit_reached for links between its own sites.

Promise: C30 (each kind of hole has a warning, with an exact count).
Trigger: the seeds are a seed list (or some were added). One is a notice that its site has moved; others link to each other's pages at max_depth.
Control: the same seeds in the request.
Cause: internal/crawl/scope.go, Admit. A listed scope passes links to other hosts as Unchecked, so leadsNowhere (worker/pipeline/capture.go) takes them for links
in scope, and the sieve that refuses them does not warn. At max_depth mayBeListed is false, so a link to another listed site is counted out_of_scope, not too_deep.
"""
from _core import *

rig.start()
NAMES = [f"site{n}.test" for n in range(10)]
rig.hosts(*NAMES)


def site(r):
    if r.path == "/moved":
        return 200, rig.HTML, "<p>We have moved.</p>" + links(["http://new-" + r.headers["Host"] + "/"])
    return (200, rig.HTML, prose(r.headers["Host"]) + links(f"http://{n}/article" for n in NAMES[1:] if n != r.headers["Host"])) if r.path == "/" else rig.MISSING


rig.serve(site, 80)
cluster = rig.Cluster()


def counts(code, path, **scope):
    seeds, found = [f"http://{n}{path}" for n in NAMES], []
    for given in {"seeds": seeds}, {"seed_list": seed_list(cluster, seeds)}:
        crawl = cluster.finish(cluster.call("POST", "/v1/crawls", {**given, "scope": scope})["id"])
        assert crawl["state"] == "finished" and crawl["progress"]["saved"] == 10, crawl
        print(*given, brief(crawl), crawl["skips"], "outside_hosts", len(crawl.get("outside_hosts") or []))
        found.append(sum(w["count"] for w in crawl["warnings"] if w["code"] == code))
    return found


moved, deep = counts("seed_leads_nowhere", "/moved"), counts("depth_limit_reached", "/", max_depth=0)
assert moved[0] == 10, "the control does not warn"
rig.verdict(moved[1] != moved[0] or deep[1] != deep[0], f"with seeds and with a list, seed_leads_nowhere counts {moved} and depth_limit_reached {deep}")
