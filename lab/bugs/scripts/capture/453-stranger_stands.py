#!/usr/bin/env python3
"""The seed's session opens a paper's scans, and the site refuses HEADs. A link names a language, or a footer speaks of subscribing. Control: neither."""
from _capture import *
rig.start()
OWN = "a8f5f167f44f4964"
WAYS = {"control.test": ("/page", ""), "language.test": ("/page?lang=en", ""), "footer.test": ("/page", "<footer>Subscribe to read every issue</footer>")}


def answer(r):
    link, footer = WAYS[r.host]
    if r.command == "HEAD":
        return 405, {}, ""
    if r.path == "/":
        return 200, {"Content-Type": "text/html", "Set-Cookie": "sid=" + OWN}, TEXT + f'<a href="{link}">Read</a>'
    if r.path == link and cookies_of(r).get("sid") == OWN:
        return TEXT + "<img src=/scan.jpg>" + footer
    if r.path == link:
        return 200, {"Content-Type": "text/html", "Set-Cookie": "sid=" + OWN[::-1]}, TEXT + "<img src=/blurred.jpg>" + footer


Web(answer)
cluster = rig.Cluster()
saved = {host: f"http://{host}/scan.jpg" in crawl(cluster, f"http://{host}/").saved for host in WAYS}
assert saved["control.test"], "the control failed"
rig.verdict(not all(saved.values()), f"the scan was asked for: {saved}")
