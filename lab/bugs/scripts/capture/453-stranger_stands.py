#!/usr/bin/env python3
"""A document needs the terms that were accepted two pages before it, and its path ends in a language. Control: its query has the language."""
from _capture import *
rig.start()
LINKS, accepted = {"control.test": "/doc?lang=en", "path.test": "/doc/en"}, {}


def answer(r):
    path, sid = r.path.split("?")[0], cookies_of(r).get("sid", f"f00d4711{len(accepted)}")
    accepted[sid] = accepted.get(sid) or path == "/terms"
    headers = {"Content-Type": "text/html", "Set-Cookie": f"sid={sid}; Path=/"}
    if link := {"/": "/terms", "/terms": "/list", "/list": LINKS[r.host]}.get(path):
        return 200, headers, TEXT + f'<a href="{link}">Go on</a>'
    if path.startswith("/doc"):
        return 200, headers, "WANTED" if accepted[sid] else "Please accept our terms"


Web(answer)
cluster = rig.Cluster()
saved = {host: b"WANTED" in crawl(cluster, f"http://{host}/").saved[f"http://{host}{link}"] for host, link in LINKS.items()}
assert saved["control.test"], "the control failed"
rig.verdict(not saved["path.test"], f"the document was saved: {saved}")
