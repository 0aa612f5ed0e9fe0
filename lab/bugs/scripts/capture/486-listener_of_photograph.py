#!/usr/bin/env python3
"""A script falls back on another picture when a JPEG is missing, and learns that through addEventListener. Control: through onerror."""
from _capture import *
rig.start(browser=True)
WAYS = {"control.test": "i.onerror = other", "listener.test": "i.addEventListener('error', other)"}


def answer(r):
    if r.path == "/":
        return TEXT + "<script>const i = new Image(), other = () => new Image().src = '/sm' + 'all.png'; %s; i.src = '/lar' + 'ge.jpg'</script>" % WAYS[r.host]


Web(answer)
cluster = rig.Cluster()
saved = {host: f"http://{host}/small.png" in crawl(cluster, f"http://{host}/", render="all").saved for host in WAYS}
assert saved["control.test"], "the control failed"
rig.verdict(not saved["listener.test"], f"the fallback was asked for: {saved}")
