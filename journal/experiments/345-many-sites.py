"""Times an import of 50,000 sites on a real cluster, and another tenant's starts meanwhile.

Usage: python3 345-many-sites.py PROGRAM FOLDER [COORDINATORS]
Run it in a network namespace that has only loopback.
"""
import http.server
import json
import random
import re
import subprocess
import sys
import threading
import time
import urllib.request
from typing import Any, Callable

program, folder = sys.argv[1:3]
first_request: dict[str, float] = {}


class Site(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        first_request.setdefault(self.headers["Host"], time.time())
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


def raw(token: str, method: str, path: str, body: Any = None, base: str = "") -> bytes:
    data = body if isinstance(body, bytes) or body is None else json.dumps(body).encode()
    request = urllib.request.Request((base or url) + path, data, {"Authorization": "Bearer " + token}, method=method)
    return urllib.request.urlopen(request).read()


def call(token: str, method: str, path: str, body: Any = None) -> Any:
    return json.loads(raw(token, method, path, body) or "null")


def with_neighbour(name: str, work: Callable[[], Any]) -> Any:
    """Does some work, while another tenant starts five crawls a second."""
    sent: dict[str, float] = {}
    done = threading.Event()

    def submit() -> None:
        while not done.wait(0.2):
            host = f"n{random.getrandbits(40)}.test"
            sent[host] = time.time()
            body = {"seeds": [f"http://{host}/"], "scope": {"kind": "page"}, "politeness": {"delay_ms": 0}}
            threading.Thread(target=call, args=(neighbour, "POST", "/v1/crawls", body)).start()

    thread = threading.Thread(target=submit)
    thread.start()
    began = time.time()
    result = work()
    took = time.time() - began
    done.set()
    thread.join()
    time.sleep(2)
    starts = sorted(1000 * (first_request.get(host, 1e12) - at) for host, at in sent.items()) or [0]
    print(f"{name}: {took:.1f} s; {len(sent)} starts, median {starts[len(starts) // 2]:.0f} ms, worst {starts[-1]:.0f} ms", flush=True)
    return result


def memory() -> None:
    """Prints each coordinator's live heap, and all that it has in memory."""
    for base in cluster["api"]:
        heap = raw(operator, "GET", "/debug/pprof/heap?gc=1&debug=1", base=base).decode()
        resident = re.search(r"\nprocess_resident_memory_bytes (\S+)", raw(operator, "GET", "/metrics", base=base).decode())
        live = re.search(r"# HeapAlloc = (\d+)", heap)
        assert live and resident
        print(f"  heap {int(live[1]) >> 20} MiB, resident {int(float(resident[1])) >> 20} MiB", end=";")
    print(flush=True)


def table(edition: str) -> bytes:
    dice = random.Random(1)
    rows = ["Seed URL,Title,Description,Subject,Seed Type,Frequency"]
    for n in range(50_000):
        scope, every = dice.choice(["One Page", "Standard", "host"]), dice.choice(["Monthly", "Quarterly", "Annual"])
        rows.append(f"http://s{dice.getrandbits(40)}.test/news/,Site {n} {edition},{'A town and its news. ' * 7},Subject {n % 50},{scope},{every}")
    return "\n".join(rows).encode()


http.server.ThreadingHTTPServer.request_queue_size = 1024
web = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Site)
threading.Thread(target=web.serve_forever, daemon=True).start()
up = subprocess.Popen([program, "up", "--data", folder, "--workers", "1", "--browser", "off", "--coordinators", (sys.argv[3:] or ["3"])[0],
                       "--connect-to", f"*.test=127.0.0.1:{web.server_port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    while True:
        try:
            cluster = json.load(open(folder + "/cluster.json"))
            break
        except FileNotFoundError:
            time.sleep(0.2)
    url, operator = cluster["api"][0], cluster["token"]
    library, neighbour = (call(operator, "POST", "/v1/tenants", {"name": name})["token"] for name in ("library", "neighbour"))
    call(library, "POST", "/v1/collections", {"name": "big"})
    sites, one, two = "/v1/collections/big/sites", table("one"), table("two")
    with_neighbour("nothing", lambda: time.sleep(8))
    memory()
    for name, query, text in ("preview", "?preview=true", one), ("import", "", one), ("again", "", one), ("every title changed", "", two):
        answer = with_neighbour(name, lambda: call(library, "PUT", sites + query, text))
        print("  ", {key: answer[key] for key in ("added", "changed", "removed", "unchanged")})
        if name == "import":
            memory()
    for query in "", "?limit=1000", "?cursor=s9", "?q=nowhere", "?format=csv":
        began = time.time()
        size = len(raw(library, "GET", sites + query))
        print(f"list{query}: {1000 * (time.time() - began):.0f} ms, {size} bytes")
    with_neighbour("nothing", lambda: time.sleep(8))
    with_neighbour("collection deleted", lambda: (call(library, "DELETE", "/v1/collections/big"), time.sleep(35)))
    memory()
finally:
    up.terminate()
    up.wait()
