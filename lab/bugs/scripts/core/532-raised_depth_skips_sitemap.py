#!/usr/bin/env python3
"""If max_depth is raised from 0, try_sitemap is never carried out for the seeds that were saved before. Nothing warns.

Promises: C8 (when the scope widens, saved pages are searched again), C13, A11.
Trigger: a crawl with try_sitemap and max_depth 0 has saved a seed, and the user raises max_depth while it runs.
Control: the same with max_depth 1 at first.
Cause: internal/partition/sitemap.go, trySitemap, does nothing at max_depth 0, and applyReading (rereads.go) calls it again only for NowASeed, not for WiderScope.
"""
import threading
from _core import *

rig.start()
rig.hosts("paper.test", "slow.test")
go = threading.Event()


def site(r):
    if r.headers["Host"] == "slow.test":
        return (go.wait(40), (200, rig.HTML, prose("slow")))[1] if r.path == "/" else rig.MISSING
    if r.path == "/sitemap.xml":
        return 200, {"Content-Type": "application/xml"}, '<urlset xmlns="http://www.sitemaps.org/schemas/sitemap/0.9">%s</urlset>' % "".join(
            f"<url><loc>http://paper.test/article/{n}</loc></url>" for n in range(20))
    return rig.MISSING if r.path == "/robots.txt" else (200, rig.HTML, prose(r.path) + links(["/about"]))


rig.serve(site, 80)
cluster = rig.Cluster()


def articles(depth):
    go.clear()
    id = cluster.submit("http://paper.test/", "http://slow.test/", scope={"try_sitemap": True, "max_depth": depth})
    assert rig.until(lambda: cluster.get(id)["progress"]["saved"], 20)
    cluster.call("PATCH", "/v1/crawls/" + id, {"scope": {"max_depth": 5}})
    rig.time.sleep(2)
    go.set()
    crawl, urls = cluster.finish(id), saved(cluster, id)
    assert crawl["state"] == "finished" and "http://paper.test/about" in urls, crawl
    print(f"from max_depth {depth}: {brief(crawl)}")
    return sum("/article/" in url for url in urls)


assert articles(1) == 20, "the control lacks articles"
rig.verdict((n := articles(0)) < 20, f"raised from 0, the crawl has {n} of the sitemap's 20 articles; raised from 1 it has all")
