#!/usr/bin/env python3
"""A link that names a language has a ticket that works once. Control: it names none."""
from _capture import *
rig.start()
LINKS, used = {"control.test": "/get?ticket=1", "language.test": "/get?ticket=1&lang=en"}, set()


def answer(r):
    if r.path == "/":
        return 200, {"Content-Type": "text/html", "Set-Cookie": "sid=f00d4711"}, TEXT + f'<a href="{LINKS[r.host]}">Get it</a>'
    if r.path.startswith("/get"):
        is_first = r.host not in used
        used.add(r.host)
        return "WANTED" if is_first else "Expired"


Web(answer)
cluster = rig.Cluster()
saved = {host: b"WANTED" in crawl(cluster, f"http://{host}/").saved[f"http://{host}{link}"] for host, link in LINKS.items()}
assert saved["control.test"], "the control failed"
rig.verdict(not saved["language.test"], f"the file was saved: {saved}")
