# 294. Connections are kept by HTTP/2

Since the fix of [510](bugs/510-answers-of-others.md), each visit ends its HTTP/1.1 connection to see whether the site still owes an answer. A polite visit has about two URLs, so a connection carried 1.9. Connecting and closing took about 12% of a polite cluster's CPU. The aim was 12 URLs, with no more answers swapped than before.

**The aim is met where a site offers HTTP/2, and missed where it does not.** The sites of `lab/cost/compare` offer only HTTP/1.1 unless it is given `--http2`, which is new.

| polite, three runs | URLs for a connection | µs for a URL | the worker's peak, MiB |
|---|---|---|---|
| 76ead242 | 1.96, 1.92, 1.92 | 3,473, 2,912, 3,281 | 424, 405, 412 |
| d3fbb4d9 | 1.92, 1.93, 1.94 | 3,009, 3,004, 3,209 | 523, 569, 571 |
| d3fbb4d9, `--http2`, afterwards | 17.9, 18.4, 18.1 | 3,005, 2,981, 2,703 | 697, 669, 596 |

The last two rows include [entry 295](295-early-commits-and-the-collector.md). The first row fetched other URLs in its 20 s, with 43 KB of archive each against 33. One run of a8d1143d beside the build with HTTP/2 (`--together --scale 0.4 --http2`) gave 3,893 and 3,479 µs.

## Why HTTP/1.1 stays as it is
Take a site that falls one answer behind, and drops what it owes when we hang up. It sends the very bytes of a sound site. Every answer after its fault is swapped, until the connection ends. So any rule that makes longer connections swaps more answers there, unless it asks something more or judges content. None of these was built:

| way | against |
|---|---|
| Wait for silence, or check only one connection in sixteen | A site that holds its answer until the next request passes. Waiting for silence failed the test of 510 |
| Hold pages in doubt across visits, and check after 12 URLs | It passes that test. But the site above gets up to 11 pages wrong for each connection, where it got 1. Pages and their links would wait 15 s |
| Trust an answer whose `Date` is fresh, or whose type fits its URL | A late answer may be stamped when it is sent. Both are guesses |
| End each long connection with a request whose answer is known, such as robots.txt | It would catch even the site above. But it costs the site 8% more requests and the crawl 8% more time, and pages wait as long |

## What changed
A line now begins by offering HTTP/2, which reverses [entry 98](98-films-and-http2.md). The price is that most https responses are no longer archived byte for byte. `keep_alive: false` still begins with HTTP/1.1, since it has no connection to keep.

We guessed that the choice of protocol was symmetrical, and that only its start had to change. It was not:
- Of two different refusals, the first stood. Now that by HTTP/1.1 does, until HTTP/2 has served a page.
- Of two different redirects, the second stood. That would have saved "upgrade your browser" in place of a true redirect, so a trial now remembers its first target.
- A body that breaks off under HTTP/2 sends the line to HTTP/1.1. So does any failure without an answer. The line stays there while that serves, so that no URL's retry meets the same fault. Such a line costs what it did before.
- A request that crosses the site's orderly GOAWAY goes on a new connection, and is no failed try.

The bounds on idle connections are unchanged: 30 s, one crawl each, and a part of the worker's memory.

## Records
Two crawls of nginx by HTTP/2, the second deduplicated against the first, had 29 URLs each: gzipped pages without a length, an empty file, 9 MiB of noise, a redirect and a 404. Both files passed `jwarc validate` and `warcio check`. pywb and our own replay each gave 24 files back unchanged, at the earliest and at the latest time. That was a check by script, and is no test in CI.

## Tests that changed
All are in `internal/web/fetch/http2_test.go`. The tests of 510 are untouched.
- `TestASiteThatTurnsHTTP1AwayGetsTheNextRequestByHTTP2` and `TestAHandshakeThatBreaksOffDoesNotShowThatASiteLacksHTTP2` first put their line on HTTP/1.1.
- The two tests of sites that serve by only one protocol now run from either start.
- `TestARefusalStandsWhereThereIsNoHTTP2AndCostsNoHandshake` allows one connection, where it allowed two.
