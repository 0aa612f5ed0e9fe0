#!/usr/bin/env python3
"""Behind a balancer of TCP connections, a command that gets a 503 makes all its repeats on the same connection, and so at the same coordinator, until it gives up.

The other two coordinators serve every new connection meanwhile.
Promises: L3 (it repeats a call until it is answered), B15. docs/api.md says of a 503: "Try another coordinator".
Trigger: three coordinators behind one address that deals connections in turn. One follower is restarted before its store's folder is mounted,
  so it answers 503, as M10 says. Six times `fairshare crawl --detach`.
Control: the same commands in the same state, with the three coordinators' own URLs.
Cause: Client.send and persistFrom in internal/api/client/client.go leave a connection in the pool after a 503, and the coordinator
  (adviceFor in internal/coordinator/server/problem.go) does not close it.
"""
from _clients import *
import itertools, signal

rig.start()
rig.hosts("site.test")
rig.serve(lambda r: (200, rig.HTML, "page") if r.path != "/robots.txt" else rig.MISSING, 80)
cluster = rig.Cluster("--coordinators", "3", "--no-restart")
urls = cluster.about["api"]


class Balancer(Proxy):
    ports = itertools.cycle(urllib.parse.urlsplit(url).port for url in urls)
    port = property(lambda self: next(self.ports), lambda *_: None)


def submit(url):
    began = time.time()
    return cli(cluster, "crawl", "http://site.test/", "--detach", url=url)[0], round(time.time() - began, 1)


one = Balancer(cluster.api).url
assert all(submit(one)[0] == 0 for _ in range(3))
node = coordinators(cluster)[1][0]
os.kill(node["pid"], signal.SIGKILL)
time.sleep(1)
os.mkdir(rig.path("unmounted"))
node["argv"][node["argv"].index("--store") + 1] = "file://" + rig.path("unmounted")
rig.spawn(node["argv"], "again.log", {"FAIRSHARE_TOKEN": cluster.token})
time.sleep(4)
began = time.time()
assert ask("GET", node["api"] + "/v1/crawls", token=cluster.token)[0] == 503
print("the restarted coordinator answers 503 after %.1f s" % (time.time() - began))
direct = [submit(",".join(urls[n:] + urls[:n])) for n in range(3)]
control(all(code == 0 for code, _ in direct), f"with three URLs, exit codes and seconds are {direct}")
balanced = [submit(one) for _ in range(6)]
rig.verdict(any(code != 0 for code, _ in balanced), f"with one URL, exit codes and seconds are {balanced}")
