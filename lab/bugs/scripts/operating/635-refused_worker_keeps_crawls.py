#!/usr/bin/env python3
"""A worker that the proxy does not admit keeps its crawls, which save nothing and are then given up, while WebFailing stays at 0.

Promises: M6, C29, M28, X8.
Trigger: w2 is new, and tinyproxy's Allow lacks its address, so it gets the proxy's 403 for every site. w1 is well.
Control: w2 lacks the proxy's password instead (407), and its crawls move to w1.
Cause: web/fetch/probe.go, probePastProxy, takes errProxyRefuses for proof that the way works, even for a site that has just answered another worker.
"""
from _ops import *

rig.start()
serve_site(3)
rig.hosts("known.test", *(f"site{i}.test" for i in range(12)))


def proxy(port, rule):
    rig.spawn([rig.tool("tinyproxy"), "-d", "-c", rig.write(f"{port}.conf", f"Port {port}\nListen 127.0.0.1\nTimeout 60\nMaxClients 100\n{rule}\n")], "proxy.log")
    return ["--proxy", f"http://127.0.0.1:{port}"]


def whole(name, port, rule):
    c = Nodes(name, port, worker_flags=proxy(port + 5, "")).start()
    c.crawl("http://known.test/")
    c.worker_flags = proxy(port + 6, rule)
    c.launch("w2")
    time.sleep(4)
    ids = [c.submit(f"http://site{i}.test/") for i in range(12)]
    rig.until(lambda: all(c.get(id)["state"] == "finished" for id in ids), 150)
    crawls = [c.get(id) for id in ids]
    return sum(x["progress"]["saved"] == 4 for x in crawls), {x["state"] for x in crawls}, c.metric("workers_web_failing")


control = whole("control", 7700, "BasicAuth user password")
assert control[0] == 12, control
count, states, failing = whole("c", 7710, "Allow 127.9.9.9")
rig.verdict(count < 12, f"{count} of 12 crawls saved their site (control: 12); they are {states}; workers_web_failing is {failing}")
