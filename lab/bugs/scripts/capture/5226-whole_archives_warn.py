#!/usr/bin/env python3
"""Four ordinary things now warn, although the archive is whole. ecf4331f warns of none.

Promise: docs/warnings.md, each code's meaning.
photo_off: under render: off, a page with only a photo and a counter's script warns needs_browser (links/elements.go).
route_limit: at max_pages, links such as /p1#!top to pages without any script warn not_rendered (offerLinked, Abandon).
label_cards: a card that leads to another site, and whose teaser has the word PDF, is fetched and warns linked_file_is_page (textNamesFile).
pixel_400: another host's counting pixel that answers 400 warns url_blocked (IsRefusal).
Controls: no script, no fragment, no such word, 404.
"""
from _capture import *

GA = '<script>if (!/_ga=/.test(document.cookie)) document.cookie = "_ga=GA1.2." + (Math.random() * 1e9 | 0) + "; path=/"</script>'


def photo_off(web, host, trigger):
    web.add(host, "/", page(host, links(["/photo"])))
    web.add(host, "/photo", '<!doctype html><title>Photo</title><img src=/cam.jpg onclick="window.close()">' + GA * trigger)
    return web.add(host, "/cam.jpg") | {"settings": {"render": "off"}}


def pixel_400(web, host, trigger):
    web.add("px-" + host, "/p.gif", (400 if trigger else 404, {}, ""))
    return web.add(host, "/", page(host, '<img src="http://px-%s/p.gif">' % host))


def route_limit(web, host, trigger):
    return web.add(host, "/", page(host, links(["/p%d" % i + "#!top" * trigger for i in range(6)]))) | {"settings": {"limits": {"max_pages": 3}}, **{k: v for i in range(6) for k, v in [] if web.add(host, "/p%d" % i, page(i))}}


def label_cards(web, host, trigger):
    other = "other-" + host
    web.add(other, "/news", page("news", "<img src=/n.png>")); web.add(other, "/n.png")
    web.add(host, "/about", page("about"))
    return web.add(host, "/", page(host, links(["/about"]) + '<a href="http://%s/news"><h3>Library news</h3><p>%s</p></a>' % (other, "How to make an accessible PDF" if trigger else "Read it")))


rig.start(browser=True)
web = Web()
runs = [(case.__name__, trigger, host := "%s-%d.test" % (case.__name__.replace("_", "-"), trigger), case(web, host, trigger)) for case in (photo_off, route_limit, label_cards, pixel_400,) for trigger in (False, True)]
web.serve()
cluster = rig.Cluster()
rig.until(lambda: cluster.call("GET", "/v1/cluster").get("renderers"), 60) or rig.end(2, "UNDECIDED: the cluster has no renderer")
crawls, faults = [Crawl(cluster, "http://%s/" % host, **wanted.pop("settings", {})) for _, _, host, wanted in runs], []
for (name, trigger, _, wanted), crawl in zip(runs, crawls):
    if crawl.wait(200).lacks(wanted) or crawl.warnings and not trigger:
        rig.end(2, "UNDECIDED: %s lacks something, or its control warns %s" % (name, crawl.warnings))
    faults += ["%s warns %s" % (name, crawl.warnings)] * bool(crawl.warnings)
rig.verdict(faults, "nothing is missing, and " + ("; ".join(faults) or "nothing warns"))
