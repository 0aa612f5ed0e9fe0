#!/usr/bin/env python3
"""Behind one address, a command whose first try meets a frozen coordinator is never repeated, although two of three answer at once.

It exits 5, "try later", after 15 s. So every third command fails for as long as one coordinator is frozen.
Promises: L3 (the command line repeats a change until it is answered, and asks the next after half a second), B15, B7.
Trigger: three coordinators behind nginx, by https and in turn. One follower gets SIGSTOP. Six times `fairshare crawl --detach`, one after another.
Control: the same commands in the same state, with the three coordinators' own URLs.
Cause: Client.persistFrom in internal/api/client/client.go looks at its patience (8 s, internal/cli/remote.go) after each round, and with one URL
  a round is one attempt, of attemptTimeout (15 s). hedge begins no more tries than there are URLs.
"""
from _clients import *
import re, signal, subprocess

rig.start()
rig.hosts("site.test")
rig.serve(lambda r: (200, rig.HTML, "page") if r.path != "/robots.txt" else rig.MISSING, 80)
cluster = rig.Cluster("--coordinators", "3")
addresses = [url[7:] for url in cluster.about["api"]]
subprocess.run([rig.tool("openssl"), "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=mock", "-keyout", rig.path("key"), "-out", rig.path("cert"),
                "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
os.environ["SSL_CERT_FILE"] = rig.path("cert")
nginx("upstream all { %s } server { listen 127.0.0.1:8443 ssl; ssl_certificate %s; ssl_certificate_key %s; location / { proxy_pass http://all; proxy_buffering off; } }"
      % ("".join(f"server {a};" for a in addresses), rig.path("cert"), rig.path("key")))
ONE = "https://127.0.0.1:8443"
assert rig.until(lambda: cli(cluster, "list", url=ONE)[0] == 0, 20)
frozen = coordinators(cluster)[1][0]["pid"]
os.kill(frozen, signal.SIGSTOP)


def submit(name, url):
    began = time.time()
    return cli(cluster, "crawl", "http://site.test/", "--detach", "--name", name, url=url)[0], round(time.time() - began, 1)


direct = [submit("direct", ",".join(cluster.about["api"][n % 3:] + cluster.about["api"][:n % 3])) for n in range(6)]
control(all(code == 0 for code, _ in direct), f"with three URLs, exit codes and seconds are {direct}")
balanced = [submit("balanced", ONE) for _ in range(6)]
os.kill(frozen, signal.SIGCONT)
time.sleep(5)
made = len(cluster.call("GET", "/v1/crawls?name=balanced")["crawls"])
rig.verdict(any(code != 0 for code, _ in balanced) or made != 6, f"with one URL, exit codes and seconds are {balanced}, and {made} crawls were made")
