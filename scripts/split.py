#!/usr/bin/env python3
"""Crawl one large site with one lending holder, or split by host, on one-core workers.

usage: split.py FAIRSHARE LAB WORKERS SITE:WAY...
WAY is lend, splitN (N shards that do not lend) or bothN (N shards that do).
An endless site is measured from the 10th second to the 25th. A finite one is crawled
to its end, and the shards' counts must add up to exactly its pages.
"""
import json, os, subprocess, sys, tempfile, time, urllib.request

SITES = {  # host, connections, pages
    "many": ("www-n5000-l10", 2, None),
    "zipf": ("www-p20000-n2000-u1-l20", 32, sum(20000 // h for h in range(1, 2001))),
    "host": ("www-l5", 64, None),
    "dense": ("www-n2000-k80-a1000-l10", 2, None),
    "tiny": ("www-n5000-k4-l10", 2, None),
}
fairshare, lab, workers = sys.argv[1], sys.argv[2], int(sys.argv[3])


def cpu(pid):
    fields = open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(site, way, folder):
    def call(path, body=None):
        request = urllib.request.Request(cluster["api"][0] + path, body and json.dumps(body).encode(),
                                         {"Authorization": "Bearer " + cluster["token"], "Content-Type": "application/json"})
        return json.load(urllib.request.urlopen(request))

    while True:
        time.sleep(0.2)
        try:
            cluster = json.load(open(folder + "/cluster.json"))
            if len(call("/v1/cluster")["workers"]) == workers:
                break
        except (OSError, ValueError):
            pass
    time.sleep(1)
    host, connections, pages = SITES[site]
    shards = int(way.lstrip("lendsplitboth") or 1)
    for i in range(shards):
        name = "one" if way == "lend" else f"split g {i} {shards}" + (" lend" if way.startswith("both") else "")
        call("/v1/crawls", {"name": name, "seeds": [f"http://{host}.giant.test/"], "scope": {"kind": "domain", "max_depth": 1000000},
                            "politeness": {"delay_ms": 0, "connections": connections}})

    def sample():
        counts = [c["progress"] for c in call("/v1/crawls")["crawls"]]
        return (time.time(), sum(c["saved"] for c in counts), sum(c["discovered"] for c in counts),
                [cpu(n["pid"]) for n in cluster["nodes"]])

    if pages:
        a = b = sample()
        while b[1] < pages and b[0] < a[0] + 90:
            time.sleep(0.2)
            b = sample()
        time.sleep(2)
        assert sample()[1:3] == (pages, pages), (sample(), pages)
    else:
        time.sleep(10)
        a = sample()
        time.sleep(15)
        b = sample()
    seconds, spent = b[0] - a[0], [y - x for x, y in zip(a[3], b[3])]
    print(f"{site:6}{way:8}{seconds:5.1f} s {(b[1]-a[1])/seconds:6.0f} pages/s {(b[2]-a[2])/seconds:7.0f} URLs/s "
          f"{(b[1]-a[1])/sum(spent):5.0f} pages/CPU-s  cores {sum(spent)/seconds:.1f}, busiest {max(spent)/seconds:.2f}", flush=True)


for run in sys.argv[4:]:
    with tempfile.TemporaryDirectory() as folder:
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        started = [subprocess.Popen([lab, "web", "--listen", f"127.0.0.1:{port}"], **quiet) for port in (13801, 13802)]
        started.append(subprocess.Popen(
            [fairshare, "up", "--data", folder, "--listen", "127.0.0.1:13700", "--coordinators", "1", "--workers", str(workers),
             "--connect-to", "*.test=127.0.0.1:13801,127.0.0.1:13802"], env=os.environ | {"GOMAXPROCS": "1"}, **quiet))
        try:
            measure(*run.split(":"), folder)
        finally:
            for process in reversed(started):
                process.terminate()
                process.wait()
