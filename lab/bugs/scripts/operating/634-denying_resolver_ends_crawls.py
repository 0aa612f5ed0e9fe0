#!/usr/bin/env python3
"""One worker whose resolver denies every name ends the new crawls that land on it with nothing saved, and nothing shows that it is at fault.

Promises: M6, C29, M28; docs/operating.md, WebFailing: "Check those workers' route and resolver. Their crawls move or wait, and lose nothing."
Trigger: of two workers, w2 has a resolver that answers NXDOMAIN to everything, as an inner one without a forwarder does. It denies even a site that has just answered w1.
Control: that resolver answers SERVFAIL, and the crawls move.
Cause: worker/health/web.go, failed, ignores fetch.NoSuchName, so no known site's name is ever tried, and the partition gives the host up without a wait.
"""
import socket, struct, threading
from _ops import *

rig.start()
serve_site(3)
rig.hosts()
rig.serve_dns(lambda name: ["127.0.0.1"])


def resolver(port, code):
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", port))
    while True:
        query, client = udp.recvfrom(2048)
        udp.sendto(query[:2] + struct.pack(">5H", 0x8180 + code, 1, 0, 0, 0) + query[12:query.index(0, 12) + 5], client)


def whole(name, port, code):
    threading.Thread(target=resolver, args=(port, code), daemon=True).start()
    c = Nodes(name, port).start()
    c.crawl("http://known.test/")
    c.launch("w2", "--resolver", f"127.0.0.1:{port}")
    time.sleep(4)
    ids = [c.submit(f"http://site{i}.test/") for i in range(12)]
    rig.until(lambda: all(c.get(id)["state"] == "finished" for id in ids), 90)
    return sum(c.get(id)["progress"]["saved"] == 4 for id in ids), c.metric("workers_web_failing"), len(c.complaints())


control = whole("control", 7700, 2)
assert control[0] == 12, control
count, failing, logged = whole("c", 7710, 3)
rig.verdict(count < 12, f"{count} of 12 crawls saved their site (control: 12); workers_web_failing is {failing}, and the logs have {logged} warnings")
