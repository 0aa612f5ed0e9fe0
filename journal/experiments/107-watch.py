#!/usr/bin/env python3
"""Watches two outlets on a real local cluster, kills a node in each run, and replays all that is kept.

    107-watch.py bin/fairshare

The outlet "built" needs Chromium. It takes about eight minutes.
"""
import collections
import http.server
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from typing import Any

RUNS = 6
HOSTS = ("plain.test", "built.test")
articles = {"plain.test": 30, "built.test": 3}
asked: collections.Counter[str] = collections.Counter()
sent: collections.Counter[str] = collections.Counter()
SCRIPT = """fetch("/data" + location.pathname).then(r => r.json()).then(d => document.body.innerHTML = d)"""


def page(host: str, path: str) -> tuple[str, bytes]:
    listed = range(max(1, articles[host] - 29), articles[host] + 1)
    dice = random.Random(host + path)
    if path == "/feed":
        return "application/rss+xml", ("<rss><channel>" + "".join(f"<item><link>http://{host}/story/{n}</link></item>" for n in listed) + "</channel></rss>").encode()
    if path == "/app.js":
        return "text/javascript", SCRIPT.encode()
    if path.endswith((".jpg", ".txt", ".ico")):
        return "image/jpeg", b"\xff\xd8\xff" + dice.randbytes(77_000 if "/img/" in path else 2000)
    own = path.removeprefix("/data")
    if own == "/":
        text = "".join(f"<a href=/story/{n}>{n}</a>" for n in listed)
    else:
        text = " ".join(dice.randbytes(3).hex() for _ in range(300)) + "".join(f"<img src=/img{own}-{i}.jpg>" for i in range(36))
    if own != path:
        return "application/json", json.dumps(text).encode()
    if host == "built.test":
        return "text/html", b"<body><script src=/app.js></script>"
    return "text/html", (text + "".join(f"<img src=/shared-{i}.jpg>" for i in range(42))).encode()


class Outlet(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        kind, body = page(self.headers["Host"], self.path)
        asked[self.headers["Host"]] += 1
        sent[self.headers["Host"]] += len(body)
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        pass


def watch(program: str, data: str) -> None:
    def cluster() -> Any:
        with open(data + "/cluster.json") as f:
            return json.load(f)

    def get(url: str, body: bytes | None = None) -> bytes:
        return urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json", "Authorization": "Bearer " + cluster()["token"]})).read()

    def run(*args: str) -> Any:
        return json.loads(subprocess.check_output([program, *args, "--cluster", data, "--json"]))

    def replay(host: str, timestamp: str, path: str) -> int:
        body = get(f"{public}/{timestamp}id_/http://{host}{path}")
        assert body == page(host, path)[1], path
        embeds = [m.decode() for m in re.findall(rb"src=(/[-\w/.]+)>", body)]
        return 1 + sum(replay(host, timestamp, p) for p in embeds + (["/data" + path] if "/app.js" in embeds else []))

    public = json.loads(get(cluster()["api"][0] + "/v1/collections", b'{"name": "news", "access": "public"}'))["public_url"]
    for host in HOSTS:
        seeds = [f"http://{host}/"] + [f"http://{host}/feed"] * (host == "plain.test")
        run("watch", *seeds, "--every", "1m", "--collection", "news", "--keep-days", "0.001", "--delay", "10ms")
    time.sleep(60 - time.time() % 60)
    for n in range(RUNS):
        victim = [node for node in cluster()["nodes"] if node["role"] == ("worker", "coordinator")[n % 2]][0]
        if n >= 2:
            time.sleep(0.4)
            os.kill(victim["pid"], signal.SIGKILL)
        time.sleep(57 - time.time() % 60)
        print(f"run {n}:", *(f"{host} {asked[host]} requests, {sent[host] / 1e6:.1f} MB;" for host in HOSTS), flush=True)
        for host in HOSTS:
            articles[host], asked[host], sent[host] = articles[host] + (n < RUNS - 2), 0, 0
        time.sleep(60 - time.time() % 60)
    for host in HOSTS:
        replayed = 0
        for n in range(1, articles[host] + 1):
            (timestamp,) = re.findall(r"\d{14}", get(f"{public}/cdx?fl=timestamp&url=http://{host}/story/{n}").decode())
            replayed += replay(host, timestamp, f"/story/{n}")
        print(host, articles[host], "articles, each once;", replayed, "URLs replayed;", len(get(f"{public}/cdx?url=http://{host}/").splitlines()), "front pages left")
    print(len(run("list")["crawls"]), "runs left")


def main() -> None:
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Outlet)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory() as data:
        up = subprocess.Popen([sys.argv[1], "up", "--data", data + "/c", "--workers", "2", "--connect-to", f"*.test=127.0.0.1:{site.server_port}"], stdout=subprocess.DEVNULL)
        try:
            while up.poll() is None and not os.path.exists(data + "/c/cluster.json"):
                time.sleep(0.1)
            watch(sys.argv[1], data + "/c")
        finally:
            up.terminate()
            up.wait()


main()
