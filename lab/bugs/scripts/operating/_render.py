"""Separate nodes with renderers, on a mock of S3, and a site whose pages' scripts add a picture."""
from _ops import *

asked = []


def nft(text): subprocess.run([rig.tool("nft"), "-f", "-"], input=text + "\n", text=True, check=True)


def serve_scripted(pages):
    def answer(r):
        asked.append((time.time(), r.headers["Host"], r.path))
        if r.path == "/":
            return 200, rig.HTML, "<title>Home</title>" + words("home", 100) + "".join(f"<a href=/p{i}>{i}</a> " for i in range(pages))
        if r.path.startswith("/p"):
            return 200, rig.HTML, f"<title>{r.path}</title><body><p>{words(r.path, 200)}<script>let i = new Image; i.src = '/im' + 'g' + location.pathname + '.p' + 'ng'; document.body.append(i)</script>"
        return (200, {"Content-Type": "image/png"}, r.path) if r.path.startswith("/img/") else rig.MISSING
    rig.hosts("control.test", "news.test", "other.test")
    rig.serve(answer, 80)


def pictures_asked(host): return len({path for _, h, path in list(asked) if h == host and path.startswith("/img/")})


class Rendering(Nodes):
    """Renderer rN runs under the group 1000 + N, by which a cut names it."""

    def renderer(self, name, store=None):
        self.running[name] = rig.spawn([self.program, "renderer", "--name", name, "--join", ",".join(self.peers.values()), "--store", store or self.store, "--browsers", "1",
                                        "--listen", "127.0.0.1:%d" % (7800 + int(name[1:]))], f"{self.name}/{name}.log", {"FAIRSHARE_TOKEN": self.token}, group=1000 + int(name[1:]))
        assert rig.until(lambda: name in self.renderers(), 60), self.logs()[-2000:]

    def renderers(self): return [r["name"] for r in self.call("GET", "/v1/cluster").get("renderers") or []]

    def pictures(self, id): return sum("/img/" in url for url, _ in self.download(id))


def cut(rule): nft("table ip cuts { chain out { type filter hook output priority 0; %s\n}\n}" % rule)


def heal(): nft("delete table ip cuts")
