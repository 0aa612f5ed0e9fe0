#!/usr/bin/env python3
"""A site shows a confirmed rule that never applies, since a rule that no site shows outranks it.

www:   a site moves from www.town.example/news/ to town.example/news/. Its old rule stays, fits the same pages, and wins by its longer host.
twin:  the collection has a rule for www.town.example. A site at town.example gets its own, which loses likewise. ecf4331f refused both with 422.
wider: a site's scope goes from prefix to host. Its old rule stays for the folder, and later edits miss those pages. ecf4331f has this too.
joins: a single page becomes a host whose domain has a rule. Its exact rule stays, although change() means to take that out.
Promise: docs/sites.md, "A site takes its rule along when its URL or scope changes", and its watch is the rule for its pages. docs/searching.md, "a www. does not matter".
Control: the same site and edit, without the earlier step.
Cause (read): watchEdit.change leaves a wide rule behind, and returns early before it removes an exact one.
  parseWatch compares index.Site values, whose hosts keep their www., so it no longer sees twins. Narrowest then ranks by the host's length.
"""
from _library import *

rig.start()
rig.hosts("town.example", "www.town.example")
site, library = Site("town.example", 80), Library(rig.Cluster())
URL, WWW, OTHER = "http://town.example/news/", "http://www.town.example/news/", ["--ignore", "other"]
CASES = {
    "control": [["site", "add", URL, "--scope", "prefix", *OTHER]],
    "www": [["site", "add", WWW, "--scope", "prefix", *OTHER], ["site", "set", WWW, "--seed", URL]],
    "twin": [["collection", "set", "--for-site", "www.town.example", *OTHER], ["site", "add", URL]],
    "wider": [["site", "add", URL, "--scope", "prefix", *OTHER], ["site", "set", URL, "--scope", "host"]],
    "joins": [["site", "add", "http://town.example/", *OTHER], ["site", "add", URL, "--scope", "page", *OTHER], ["site", "set", URL, "--scope", "host"]],
}
confirmed = []
for name, commands in CASES.items():
    library.collection(name)
    if all(library.cli(*c[:2], name, *c[2:])[0] == 0 for c in commands + [["site", "set", URL, "--ignore", "^Clock"]]):
        assert "^Clock" in library.get("/v1/collections/%s/sites" % name, url=URL)["sites"][0]["watch"]["ignore"]
        confirmed.append(name)
for n in 1, 2:
    site["/news/"] = page("News", "<p>The same<p>Clock %d" % n)
    library.finish_all([library.cluster.submit(URL, token=library.token, collection=name) for name in confirmed])
idle = [name for name in confirmed if library.changes(name)]
need("control" in confirmed and "control" not in idle, "the control fails")
rig.verdict(idle, "of the confirmed rules %s, these do nothing: %s" % (confirmed, idle))
