#!/usr/bin/env python3
"""A tenant whose max_bytes is 1 MB stores a seed list of 38 MB. The only bound is the fixed 2 GiB.

Promises: Q6, Q1. E45 admits only three seconds of fetching and open downloads, whose size is not known beforehand. An import of that size is refused.
Trigger: one POST /v1/seed-lists while the tenant is under its limit.
Control: a tenant that a small list has taken to its limit gets 429.
Cause: ledger/rules/seedlists.go checks the quota only in BeginSeedList, when the list has no bytes yet.
"""
from _ops import *

rig.start()
c = Nodes("c", 7700).start()


def upload(token, lines):
    text = "".join(f"http://site.test/{random.randbytes(500).hex()}\n" for _ in range(lines)).encode()
    try:
        return urllib.request.urlopen(urllib.request.Request(c.api + "/v1/seed-lists", text, {"Authorization": "Bearer " + token, "Content-Type": "text/plain"}), timeout=60).status
    except OSError as e:
        return getattr(e, "code", "a closed connection")


control, token = (c.call("POST", "/v1/tenants", {"name": name, "max_bytes": limit})["token"] for name, limit in (("control", None), ("small", 1000000)))
assert upload(control, 10) == 201
c.call("PATCH", "/v1/tenants/control", {"max_bytes": 1000})
assert upload(control, 1) == 429, "the control failed"
status, stored = upload(token, 60000), c.call("GET", "/v1/tenants/small")["bytes"]
rig.verdict(stored > 10000000, f"the list got {status}, and the tenant stores {stored} bytes with a max_bytes of 1000000")
