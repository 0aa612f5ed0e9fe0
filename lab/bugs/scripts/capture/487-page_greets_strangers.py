#!/usr/bin/env python3
"""A members' page is named and labelled like a switch, and sends strangers to the front page with a session of their own. Control: without one."""
from _capture import *
rig.start()


def answer(r):
    if r.path == "/":
        return TEXT + "<a href=/docs/language/de>German</a>"
    if r.path == "/docs/language/de":
        return "WANTED" if "sid" in cookies_of(r) else (302, {"Location": "/", **({} if r.host == "control.test" else {"Set-Cookie": "sid=0ther4711"})}, "")


Web(answer)
cluster, saved = rig.Cluster(), {}
for host in "control.test", "greets.test":
    got = crawl(cluster, f"http://{host}/", session={"cookies": [cookie("sid", "a8f5f167f44f4964", host)]})
    saved[host] = b"WANTED" in got.saved[f"http://{host}/docs/language/de"]
assert saved["control.test"], "the control failed"
rig.verdict(not saved["greets.test"], f"the members' page was saved: {saved}")
