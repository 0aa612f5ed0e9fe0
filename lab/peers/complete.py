#!/usr/bin/env python3
"""How complete the archives of Heritrix, Wget and fairshare are, for sites that real programs made.

    go build -o bin/ ./cmd/fairshare ./lab/cmd/lab
    FAIRSHARE_PYTOOLS=$(scripts/pytools.sh) lab/peers/complete.py $(scripts/sites.sh) [heritrix] [wget] [fairshare]

Each starts from the home page with its default scope, never rests, and runs no browser. Wget may go to other hosts.
`lab sites judge` gives the figures. It needs what peers.py and the test in lab/sites need.
"""
import argparse, os, subprocess, tempfile, time
from pathlib import Path

from peers import count_in, isolate, name_the_sites, running, start_heritrix

PATIENCE_S = 600


def heritrix(args, host):
    with start_heritrix(args, [host]):
        deadline = time.time() + PATIENCE_S
        while not count_in("jobs/peer/job.log", b"FINISHED"):
            if time.time() > deadline:
                raise TimeoutError(f"Heritrix does not finish {host}")
            time.sleep(1)
    return b"".join(path.read_bytes() for path in Path().glob("jobs/peer/2*/warcs/*.warc.gz"))


def wget(_, host):
    subprocess.run(["wget", "--no-config", "--no-proxy", "--quiet", "--recursive", "--level=20", "--page-requisites", "--span-hosts",
                    "--domains=test", "--delete-after", "--no-directories", "--warc-file=peer", f"http://{host}/"], timeout=PATIENCE_S)
    return Path("peer.warc.gz").read_bytes()


def fairshare(args, host):
    return subprocess.run([args.bin / "fairshare", "crawl", f"http://{host}/", "--delay=0s", "--connect-to=*=127.0.0.1:80", "--output=-"],
                          env=os.environ | {"FAIRSHARE_BROWSER": "off"}, timeout=PATIENCE_S, check=True, capture_output=True).stdout


def main():
    crawlers = {crawler.__name__: crawler for crawler in (heritrix, wget, fairshare)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sites", type=lambda path: Path(path).resolve(), help="the folder that scripts/sites.sh prints")
    parser.add_argument("crawler", nargs="*", default=list(crawlers))
    args = isolate(parser)
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        name_the_sites(["wiki.test", *os.listdir(args.sites / "hosts")])
        with running(args.bin / "lab", "sites", "serve", args.sites, "--listen", "127.0.0.1:80"):
            time.sleep(1)
            for site in sorted(path.stem for path in args.sites.glob("pages/*.json")):
                archives = [f"{site}-{name}.warc.gz" for name in args.crawler]
                for name, archive in zip(args.crawler, archives):
                    os.chdir(tempfile.mkdtemp(dir=scratch))
                    Path(scratch, archive).write_bytes(crawlers[name](args, f"{site}.test"))
                os.chdir(scratch)
                subprocess.run([args.bin / "lab", "sites", "judge", args.sites, site, *archives], check=True)


if __name__ == "__main__":
    main()
