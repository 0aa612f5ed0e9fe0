"""Shows what Squid and tinyproxy pass on. See bugs 409 and 545.

Run it in a network namespace that has only loopback: python3 THIS ROOT
ROOT is where Debian's packages of Squid are unpacked, or /.
"""
import os
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

SITE, PARENT = "127.0.0.2:8080", "127.0.0.3:8080"


class Echo(socketserver.StreamRequestHandler):
    """Answers with the status that the path names. A 200 has the request's Host for its body."""

    def handle(self) -> None:
        lines: list[str] = []
        while line := self.rfile.readline().decode().strip():
            lines.append(line)
        if not lines:
            return
        status = lines[0].split()[1][-3:]
        body = ", ".join(x for x in lines if x.lower().startswith("host:")) if status == "200" else "no"
        self.wfile.write(f"HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())


def ask(port: int, head: str) -> list[str]:
    """Returns the lines of the answer, but for its date and the one with the port of the proxy."""
    with socket.create_connection(("127.0.0.1", port), 10) as s:
        s.sendall(f"{head}\r\nConnection: close\r\n\r\n".encode())
        return [x for x in s.makefile().read().splitlines() if not x.startswith(("Date:", "X-Cache-Lookup:"))]


def start(name: str, port: int, has_parent: bool, folder: Path) -> subprocess.Popen[bytes]:
    root, settings = Path(sys.argv[1]).resolve(), folder / str(port)
    if name == "squid":
        settings.write_text(
            f"http_port 127.0.0.1:{port}\nhttp_access deny CONNECT\nhttp_access allow all\nvisible_hostname proxy\n"
            "pid_filename none\naccess_log none\ncache_log /dev/null\npinger_enable off\ndns_nameservers 127.0.0.1\nmax_filedescriptors 256\n"
            f"mime_table /dev/null\nicon_directory {root}/usr/share/squid/icons\nerror_directory {root}/usr/share/squid-langpack/en\n"
            f"unlinkd_program {root}/usr/lib/squid/unlinkd\nshutdown_lifetime 0 seconds\n"
            + has_parent * "cache_peer 127.0.0.3 parent 8080 0 no-query no-digest no-netdb-exchange\nnever_direct allow all\n")
        command = [f"{root}/usr/sbin/squid", "-N", "-n", f"ask{port}", "-f", str(settings)]
    else:
        settings.write_text(f"Listen 127.0.0.1\nPort {port}\nConnectPort 443\n" + has_parent * f"Upstream http {PARENT}\n")
        command = ["tinyproxy", "-d", "-c", str(settings)]
    proxy = subprocess.Popen(command, stdout=subprocess.DEVNULL, env={**os.environ, "LD_LIBRARY_PATH": f"{root}/usr/lib/x86_64-linux-gnu"})
    while proxy.poll() is None:
        try:
            socket.create_connection(("127.0.0.1", port)).close()
            return proxy
        except ConnectionRefusedError:
            time.sleep(0.1)
    sys.exit(f"{name} has not started")


def main() -> None:
    for host in ("127.0.0.2", "127.0.0.3"):
        threading.Thread(target=socketserver.ThreadingTCPServer((host, 8080), Echo).serve_forever, daemon=True).start()
    for name, port in (("squid", 3128), ("tinyproxy", 3130)):
        proxies: list[subprocess.Popen[bytes]] = []
        try:
            with tempfile.TemporaryDirectory() as folder:
                for has_parent in (False, True):
                    proxies.append(start(name, port + has_parent, has_parent, Path(folder)))
            for head in (f"GET http://{SITE}/200 HTTP/1.1\r\nHost: site.test", f"GET http://{SITE}/200 HTTP/1.0\r\nHost: site.test"):
                print(f"{name}: for {head!r} the site gets {ask(port, head)[-1]!r}")
            for status in (407, 502, 504):
                own, parents = (ask(at, f"GET http://{SITE}/{status} HTTP/1.1\r\nHost: {SITE}") for at in (port, port + 1))
                print(f"{name}: a site's {status} and a parent proxy's", f"are both {own}" if own == parents else f"differ: {own} {parents}")
        finally:
            for proxy in proxies:
                proxy.terminate()
                proxy.wait()


if __name__ == "__main__":
    main()
