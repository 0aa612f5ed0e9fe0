# 36. A browser without a network

The code is `internal/renderer/browser`, and [docs/browser.md](../docs/browser.md) says what it does now.

## The problem
Our archives held 98% of what a browser needs for static sites, a third for a site with hydration, and 4 to 15% for sites that scripts build. Only running the scripts finds the rest.
A browser that fetches for itself would bypass the gate, the slots and the commits, and would put a tenant's hostile code on our network. So the browser is answered from the crawl's own
archive, and what it misses is fetched like any embed. The page is then rendered again, in *rounds*, until it misses nothing that could lead to more. A spike completed eight sites that way
(`git show eb2ae6c:spikes/rendering/RESULTS.md`).

## Containment
The spike tried three browsers against listeners on loopback, all with every request intercepted:

| | what got out |
|---|---|
| interception alone | speculation rules' prefetches, WebSockets, STUN, TURN and DNS |
| with a dead proxy and resolver rules | STUN |
| **in an empty network namespace** | **nothing** |

Flags close the ways out that we have thought of, and a namespace closes all. The spike's browser could still read the machine's files, which hold the store's credentials and other tenants' pages.
So we added mount, PID and IPC namespaces. Go cannot run code between fork and exec, so the program starts itself again as the jail's first process, makes the mounts, and runs Chromium.
We did not use bubblewrap, since our own takes about 100 lines and spares operators a package. The first process stays, and ends when a pipe from its parent closes; the kernel then ends the rest.
`Pdeathsig` would follow a thread of the parent, which Go may end at any time. The jail's own `/proc` also lists exactly the processes that a render pays for.

We use chromedp's pipe and cdproto's types, but not chromedp's browser. That queues events without a bound, and a page decides how many there are.

`TestHostilePagesReachNothing` tries eight ways out, with interception off and Chromium's own rules relaxed. In its control, which leaves out only the network namespace, all eight must arrive.
It runs in a network of its own, so that it can be the resolver. We also broke six other things, from the read-only mounts to the new context for each page, and a test noticed each.

| a hostile page, with the default bounds | ended after | CPU-s | MiB at most |
|---|---|---|---|
| a busy loop; 16 busy workers | 10.0 s; 1.3 s | 10.1; 10.5 | 89; 126 |
| a growing heap; buffers; blobs | 1.0 s; 0.7 s; 1.9 s | 0.9; 0.6; 3.4 | 1,049; 1,050; 1,084 |
| endless alerts | 8.0 s | 6.1 | 88 |
| endless scrolling, which ends normally | 2.2 s | 1.0 | 108 |

The watchdog reads `/proc` 20 times a second. Cgroups would be exact, but an ordinary user has none unless an administrator delegates one. So a page can use many cores for a moment.
The spike allowed 5 CPU-s. We stop scrolling there and kill at 10, because a killed page gives no links.

## When a page has finished
The spike ran pages on virtual time, which skips to the next timer and catches one of 2.5 s that real time missed. Between steps it slept for 35 ms, which is too short on a busy machine.
We ask the kernel instead: the browser is idle when none of its threads can run and no request is open. The same test frees a clock that a response has stopped because the page never reads it.
Reading the threads' states is most of our own CPU, which is about 45 ms a render.

**Wrong guess: that one long advance of the clock is enough.** It completed all seven real sites. Thirty small pages then showed what they happened not to use.
Storage, workers and frames keep to real time, and 5 s of virtual time pass in a few milliseconds.

| | a callback of IndexedDB | the end of a transition | a handler that waits 0.8 s after scrolling | CPU-s; seconds for a small page |
|---|---|---|---|---|
| 5 s at once | 1 of 10 | no | no | 0.15; 0.15 |
| ten steps of 0.5 s, each with two frames | 10 of 10 | by luck | yes | 0.26; 0.48 |
| **0.5, 0.5, 1 and 4 s, and animations are finished by force** | 10 of 10 | yes | yes | 0.17; 0.18 |

A page that spins until `Date.now()` has moved never ends on virtual time, and is killed. We left that.

## Convergence
A page that puts the time or a random number into a URL misses a new one in each round. As in the spike, `Math.random` is seeded as pywb seeds it, so that such URLs also replay.
The spike could not end a page with the time in its path, since freezing `Date` hangs debouncing. We start the virtual clock at the time of capture, which ends it in two rounds.

**Wrong guess: that this makes a render repeatable, so that rounds need no memory.** With eight async scripts, ten renders of one page named six different random URLs, and two different times.
We thought of replacing such numbers by fixed ones, but that fetches a URL which nothing names, and breaks signed URLs and JSONP. So a page carries up to 8 KiB of its earlier misses, for two rules:
- A request that differs from an earlier one only by a random fraction or a reading of the page's clock gets the same answer. The spike blanked every long number, which also confuses two IDs.
- A path whose queries were fetched in vain in two rounds causes no further round. This needs no pattern, and replaces the spike's comparison of DOMs.

The spike cut a chain of 8 queries of which each followed the answer to the last. When answers are quick, a gallery's parallel requests look like such a chain. We count all queries of a path, up to 100.

| rounds | naively | the spike | now |
|---|---|---|---|
| the time in a query; polling; random numbers | no end | 2 | 2 |
| the time in a path | no end | no end | 2 |
| a query that differs in each round for no known reason | no end | 2, if the DOM repeats | 3 |
| an endless cursor | no end | 9 | 12, with a warning |
| a service worker that precaches | 5 | 3 to 4 | 3 |

## Cost, and not holding requests
The spike advised holding a miss for up to 4 s while the crawl fetches it. We built that, and it is in ccf27c5. Here each page starts from an archive that lacks even the page itself, and a held miss arrives at once,
so the table overstates the gain. The machine had a load of 100 to 200 on 32 cores. An earlier run differed by up to a fifth in CPU.

| site | of an online browser's requests | renders a page | CPU-s a render | CPU-s a page | with holding |
|---|---|---|---|---|---|
| Hexo | 100% | 2.1 | 0.34 | 0.69 | 0.48 |
| MediaWiki | 100% | 2.4 | 0.28 | 0.67 | 0.40 |
| VitePress | 100% | 3.0 | 0.37 | 1.11 | 0.54 |
| docsify | 100% | 2.2 | 0.24 | 0.54 | 0.32 |
| React Router | 100% | 3.2 | 0.27 | 0.88 | 0.38 |
| Swagger UI | 100% | 4.0 | 0.41 | 1.65 | 0.69 |
| Leaflet | 100% | 3.0 | 0.22 | 0.65 | 0.28 |

    FAIRSHARE_SITES=$(scripts/sites.sh) go test ./internal/renderer/browser -run xxx -bench Sites -benchtime 1x

Holding saves 30 to 58% here, and about half in the spike. We removed it all the same. A renderer reads only what is committed, so a held miss would wait for politeness and a commit, with a browser standing idle,
and would need a call back to the holder. Without it a round changes nothing, and can be repeated or dropped at will.

The spike's median render cost 0.27 to 0.49 CPU-s. A small page costs 0.17 to 0.20 here, most of it for the new context and process. The spike halved that by using a tab again, but 3 of 115 renders then failed,
and one crawl's page would share a process with another's. The full `chromium` costs 1.2 to 1.8. A jail starts in 0.23 s with 66 MiB, and had 73 MiB after 200 renders.

## Not known
These sites are small and have no advertising. Real pages are heavier, and their third parties may use all 12 rounds. WebGL is off, since drawing it in software means running a compiler for hostile shaders outside the pages' sandbox.
