#!/usr/bin/env python3
"""A check finds the replica's copy damaged, cannot write there for a moment, and forgets it. Every metric says 0, and verify says "0 damaged".

Promises: M25, M26 ("catches up afterwards"), M28. The next look is a whole --fixity-period later. If the store loses the file meanwhile, its pages are gone.
Trigger: one wrong byte in the replica's copy, and the replica refuses uploads as full during the check. It has room again at once.
Control: the same damage in another crawl, checked while the replica has room.
Cause: coordinator/fixity/check.go, check: the default case only logs "mend the replica", and leaves neither a debt nor a lag. The patrol uses the same code.
"""
from _ops import *

rig.start()
serve_site()
full = []
replica = rig.S3(before=lambda r: full and r.command == "PUT" and replica.error(403, "QuotaExceeded"))
c = Nodes("c", 7700, "--replica", replica.url).start()


def damaged_crawl():
    id = c.crawl("http://site.test/")
    assert rig.until(lambda: any(k.startswith("copied/" + id) for k in list(replica.objects)), 30)
    name, = [k for k in list(replica.objects) if k.startswith("warc/" + id) and k.endswith(".warc.gz")]
    data = bytearray(replica.objects[name][0])
    data[len(data) // 2] ^= 1
    replica.objects[name] = bytes(data), replica.objects[name][1]
    return id, name


(control, first), (id, second) = damaged_crawl(), damaged_crawl()
c.cli("verify", control)
full.append(True)
said = c.cli("verify", id, timeout=15)
full.clear()
time.sleep(75)
metrics = {name: c.metric(name) for name in ("replica_lag_seconds", "replica_filling", "crawls_damaged")}
for crawl, name in (control, first), (id, second):
    os.remove(f"{c.folder}/{name}")
    c.cli("verify", crawl)
assert len(c.download(control)) == 21, "the control failed"
pages = len(c.download(id) or [])
rig.verdict(pages < 21, f"verify said {said}; 75 s later {metrics}; once the store has lost the file, {pages} of 21 pages are left (control: 21)")
