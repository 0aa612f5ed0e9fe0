#!/usr/bin/env python3
"""Pages per CPU-second of Heritrix, Wget and fairshare, on the lab's standard page.

    go build -o bin/ ./cmd/fairshare ./lab/cmd/lab
    lab/peers/peers.py [--runs 3] [heritrix] [wget] [fairshare] [polite_heritrix]

All three write gzipped WARC files and never rest. It needs Linux, Java 17, Maven and Wget.
It runs in namespaces of its own, where the sites have names and only loopback exists.

The peers are measured at their best: once they are warm, without start-up or closing files.
Fairshare is measured by `lab run cost`: all its processes, sealing included, and audited.

polite_heritrix is to be compared with `lab run ordinary-day`. It has 600 of that day's 1,900 steady
crawls' hosts, in one job, which is about what four cores can carry.
"""
import argparse, contextlib, json, os, random, subprocess, sys, tempfile, time, zipfile, zlib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
HOSTS = [f"www.peer{n}.test" for n in range(200)]  # each has endless standard pages
SLOW_HOSTS = [f"www-l{50 + n * 950 // 600}.slow{n}.test" for n in range(600)]  # they answer in 50 to 1,000 ms
# Heritrix asks for Berkeley DB JE 7.5.11, which Maven Central lacks.
POM = """<project><modelVersion>4.0.0</modelVersion>
<groupId>peers</groupId><artifactId>peers</artifactId><version>1</version>
<dependencyManagement><dependencies><dependency>
<groupId>com.sleepycat</groupId><artifactId>je</artifactId><version>18.3.12</version>
</dependency></dependencies></dependencyManagement>
<dependencies><dependency>
<groupId>org.archive.heritrix</groupId><artifactId>heritrix-engine</artifactId><version>3.13.0</version>
</dependency></dependencies></project>"""
# The best of the settings tried in `git show 4718f21:spikes/peers/RESULTS.md`.
HERITRIX_SETTINGS = """crawlController.maxToeThreads=8
warcWriter.poolMaxActive=8
crawlController.pauseAtStart=false
disposition.delayFactor=0
disposition.minDelayMs=0
disposition.maxDelayMs=0
fetchDns.acceptNonDnsResolves=true
frontier.retryDelaySeconds=0
frontier.maxRetries=5"""


@contextlib.contextmanager
def running(*argv):
    with open("output.log", "a") as log:
        process = subprocess.Popen(argv, stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def steady(process, pages, warm_seconds, seconds):
    """Pages per CPU-second of a process once it is warm."""
    def sample():
        fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), pages()

    time.sleep(warm_seconds)
    cpu, count = sample()
    time.sleep(seconds)
    cpu_after, count_after = sample()
    if count_after == count:
        sys.exit("no page was fetched:\n" + Path("output.log").read_text()[-3000:])
    print(f"{(count_after - count) / seconds:.0f} pages a second", file=sys.stderr)
    return (count_after - count) / (cpu_after - cpu)


def count_in(pattern, text):
    return sum(path.read_bytes().count(text) for path in Path().glob(pattern))


def start_heritrix(args, hosts, settings=HERITRIX_SETTINGS):
    profile = zipfile.ZipFile(next(args.jars.glob("heritrix-engine-*.jar")))
    beans = profile.read("org/archive/crawler/restlet/profile-crawler-beans.cxml").decode()
    beans = beans.replace("ENTER_AN_URL_WITH_YOUR_CONTACT_INFO_HERE_FOR_WEBMASTERS_AFFECTED_BY_YOUR_CRAWL", "http://127.0.0.1/")
    beans = beans.replace("http://example.example/example", "\n".join(f"http://{host}/" for host in hosts))
    os.makedirs("jobs/peer")
    Path("jobs/peer/crawler-beans.cxml").write_text(beans.replace("##..more?..##", settings))
    os.mkdir("conf")
    Path("conf/logging.properties").write_text(".level=WARNING\nhandlers=java.util.logging.ConsoleHandler\n")
    return running("java", "-Xmx4g", "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=4", "-Dheritrix.home=.",
                   "-Dheritrix.development=1", "-cp", f"{args.jars}/*", "org.archive.crawler.Heritrix",
                   "-a", "peer:peer", "-j", "jobs", "-r", "peer")


def heritrix(args):
    with start_heritrix(args, HOSTS) as process:
        return steady(process, lambda: count_in("jobs/peer/2*/logs/crawl.log", b" text/html "), 80, 20)


def polite_heritrix(args):
    settings = HERITRIX_SETTINGS.replace("DelayMs=0", "DelayMs=1000").replace("maxToeThreads=8", "maxToeThreads=250")
    with start_heritrix(args, SLOW_HOSTS, settings) as process:
        return steady(process, lambda: count_in("jobs/peer/2*/logs/crawl.log", b" text/html "), 120, 30)


def wget(_):
    with running("wget", "--no-config", "--no-proxy", "--no-verbose", "--recursive", "--level=inf", "--delete-after",
                 "--no-directories", "--warc-file=peer", "--warc-tempdir=.", f"http://{HOSTS[0]}/") as process:
        return steady(process, lambda: count_in("output.log", b" URL:"), 3, 15)


def fairshare(args):
    subprocess.run([args.bin / "lab", "run", "cost", "--binary", args.bin / "fairshare", "--out", ".", "--keep-warcs",
                    "--seed", str(random.randrange(1, 10**6))], check=True, capture_output=True)
    return json.loads(Path("report.json").read_text())["cost"]["pages_per_cpu_second"]


def excess_percent():
    """How much larger the first 5 MB of the largest archive are than at zlib's default level."""
    with max(Path().rglob("*.warc.gz*"), key=lambda path: path.stat().st_size).open("rb") as archive:
        data = memoryview(archive.read(5_000_000))
    theirs = default = 0
    while True:
        member, piece = zlib.decompressobj(31), data[theirs:theirs + 100_000]
        record = member.decompress(piece)
        if not member.eof:
            return 100 * (theirs / default - 1)
        theirs += len(piece) - len(member.unused_data)
        again = zlib.compressobj(6, wbits=31)
        default += len(again.compress(record) + again.flush())


def install_heritrix(jars):
    if not any(jars.glob("heritrix-engine-*.jar")):
        jars.mkdir(parents=True, exist_ok=True)
        (jars / "pom.xml").write_text(POM)
        subprocess.run(["mvn", "-B", "-q", "dependency:copy-dependencies", "-DincludeScope=runtime", "-DoutputDirectory=."],
                       cwd=jars, check=True)


def name_the_sites(names):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    hosts = "".join(f"127.0.0.1 {host}\n" for host in ["localhost", os.uname().nodename, *names])
    for name, text in ("hosts", hosts), ("resolv.conf", "nameserver 127.0.0.1\n"):
        Path(name).write_text(text)
        subprocess.run(["mount", "--bind", name, f"/etc/{name}"], check=True)


def isolate(parser):
    """Returns the arguments, once the program has started again in namespaces of its own."""
    parser.add_argument("--bin", type=lambda path: Path(path).resolve(), default=ROOT / "bin", help="holds lab and fairshare")
    parser.add_argument("--jars", type=lambda path: Path(path).resolve(), default=ROOT / ".cache/heritrix")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.isolated:
        if any("heritrix" in name for name in args.crawler):
            install_heritrix(args.jars)
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    return args


def main():
    crawlers = {crawler.__name__: crawler for crawler in (heritrix, wget, fairshare, polite_heritrix)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("crawler", nargs="*", default=list(crawlers)[:3])
    parser.add_argument("--runs", type=int, default=3)
    args = isolate(parser)
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        name_the_sites(HOSTS + SLOW_HOSTS)
        with running(args.bin / "lab", "web", "--listen", "127.0.0.1:80"):
            time.sleep(1)
            for name in args.crawler * args.runs:
                with tempfile.TemporaryDirectory(dir=scratch) as folder:
                    os.chdir(folder)
                    rate = crawlers[name](args)
                    print(f"{name:10} {rate:5.0f} pages per CPU-second, {excess_percent():+5.1f}% against gzip's default", flush=True)


if __name__ == "__main__":
    main()
