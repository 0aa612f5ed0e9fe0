#!/usr/bin/env python3
"""`fairshare save` of several URLs exits 0 and prints a link to cite for pages that it has not saved. One such link shows another page.

Promise: K8 (the link that `save` prints works). linksTo itself promises "an error unless all of them work".
Triggers, each beside one sound URL:
  gone     a URL that redirects to a 404, as a short link or a moved article does. Nothing warns.
  robots   a URL that redirects to a page which robots.txt forbids.
  variant  /Report, which robots.txt forbids, beside /report, which is another page. The link of /report is printed for both.
Control: a plain 404 beside the sound URL gives exit code 6, and a redirect to a sound page gives 0 and links that work.
Cause: linksTo in internal/cli/save.go takes any status under 400 for served, and follows no redirect. checkOutcome wants only some seed saved.
  Client.Capture in internal/api/client/captures.go falls back on any line with the same key, even if that is another seed's.
"""
from _clients import *

rig.start()
rig.hosts("site.test")
MOVED = {"/gone": "/missing", "/robots": "/private/story", "/moved": "/story"}
rig.serve(lambda r: (200, {}, "User-agent: *\nDisallow: /private\nDisallow: /Report\n") if r.path == "/robots.txt" else rig.MISSING if r.path == "/missing" else
          (301, {"Location": MOVED[r.path]}, "") if r.path in MOVED else (200, rig.HTML, "page " + r.path), 80)
cluster = rig.Cluster()


def follow(url):
    while (reply := ask("GET", url))[0] // 100 == 3:
        url = reply[1]["Location"]
    return reply[2].decode() if reply[0] == 200 else reply[0]


def save(name, path):
    home = public(cluster, name)
    code, text = cli(cluster, "save", "http://site.test/report", "http://site.test" + path, "--collection", name, "--delay", "0s")
    return code, [follow(line) for line in text.splitlines() if line.startswith(home)]


plain, moved = save("plain", "/missing"), save("moved", "/moved")
control(plain == (6, ["page /report"]) and moved == (0, ["page /report", "page /story"]), f"a 404 gives {plain}, and a sound redirect {moved}")
results = {name: save(name, path) for name, path in (("gone", "/gone"), ("robots", "/robots"), ("variant", "/Report"))}
rig.verdict(any(code == 0 for code, _ in results.values()), f"exit codes, and what the printed links show: {results}")
