#!/usr/bin/env python3
"""A sibling's picture sets another application's cookie for the whole domain, with the name and the length of the user's. Control: that is a platform's name."""
from _capture import *
rig.start()
NAMES, OWN = {"control.test": "PHPSESSID", "namesake.test": "sid"}, "a8f5f167f44f4964"


def answer(r):
    host, domain = r.host.split(".", 1)
    if r.path == "/robots.txt":
        return None
    if host == "media":
        return 200, {"Content-Type": "image/png", "Set-Cookie": f"{NAMES[domain]}={OWN[::-1]}; Domain={domain}; Path=/"}, "png"
    if r.path == "/":
        return TEXT + f'<img src="https://media.{domain}/logo.png"><a href=/list>list</a>'
    if r.path == "/list":
        rig.time.sleep(3)
        return TEXT + "<a href=/story>story</a>"
    return "WANTED" if cookies_of(r).get(NAMES[domain]) == OWN else "teaser"


Web(answer, tls=[host + domain for host in ("www.", "media.") for domain in NAMES])
cluster, saved = rig.Cluster(), {}
for domain, name in NAMES.items():
    got = crawl(cluster, f"https://www.{domain}/", session={"cookies": [cookie(name, OWN, "." + domain)]})
    saved[domain] = b"WANTED" in got.saved[f"https://www.{domain}/story"]
assert saved["control.test"], "the control failed"
rig.verdict(not saved["namesake.test"], f"the members' page was saved: {saved}")
