# 36. A browser without a network

The code is `internal/renderer/browser`, and [docs/browser.md](../docs/browser.md) says what it does now.

## The problem
Our archives held 98% of what a browser needs for static sites, a third for a site with hydration, and 4 to 15% for sites that scripts build. Only running the scripts finds the rest.
A browser that fetches for itself would bypass the gate, the slots and the commits, and would put a tenant's hostile code on our network. So the browser is answered from the crawl's own
archive, and what it misses is fetched like any embed. The page is then rendered again, in *rounds*, until it misses nothing that could lead to more. A spike completed eight sites that way
(the spike `rendering`†).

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
The spike advised holding a miss for up to 4 s while the crawl fetches it. We built that, in ccf27c5†. Here each page starts from an archive that lacks even the page itself, and a held miss arrives at once,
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

## Bugs that were found later

### real 4: a test's page cancelled its own request

**How it showed.** On busy cores `TestAwkwardPagesConverge/a service worker` took four rounds, where it allows three. The archive was whole.

**The cause** was in the test's page. Its service worker gave two URLs to one `addAll`, which cancels the rest as soon as one fails.
In the second round both are missing, and the first could fail before Chromium had asked for the second. That one was then found a round later.

**The fix.** The worker has an `addAll` for each URL, and waits for both. It still installs only if both are served, and the test wants the same URLs in the same three rounds.

**What shows it.** The two pages took turns on busy cores. The old one needed a fourth round in 20 of 1,194 crawls, and the new one in none of as many.

**The cost** is none. A real page that cancels its own requests can still take a round more for each, within the 12 that a page may have.

### real 5: an event was still being handled after its render had ended

**How it showed.** On busy cores the race detector failed `TestAHostilePageIsStoppedAndTheNextRenders/endless requests`, and the tests that ran beside it.

**The cause.** A tab that closed took its listener away, but did not wait for an event that the listener was handling. That one read the browser's connection
while the next render replaced it. It could also add to the links of a result that had been returned.

**The fix.** `devTools.listen` waits for the listener that it replaces.

**What shows it.** `TestNoEventIsStillBeingHeardOnceListeningHasEnded` failed in 100 of 100 runs without the wait.

**The cost** is one lock for each event.

**Checked independently.** The lock cannot deadlock: `listen` is called with no other lock held, and no holder of the two locks that a listener takes waits for the browser. The hostile pages passed under the race detector.

### tests 5: a browser that was slow to start was charged for the whole machine

**How it showed.** `TestRetriesOfManyScriptsDoNotSwellAWorker` failed once in CI, because `fairshare up --browser PATH` never wrote `cluster.json`. No node had a log, so `up` had got no further than its trial of the browser. The test threw away what `up` said.

**The cause.** We measure a jail by reading `/proc/PID/root/proc`. Until the jail's first process has replaced its root, that path leads to the machine's own `/proc`. The first measurement comes after 50 ms. If the jail was later than that, it was charged the memory of every process on the machine, and `up` said `cannot run a contained browser: … it used more than 1024 MiB of memory`. With `--browser auto`, the cluster would then have run no scripts until its next start.

With a pause of 150 ms before the root is replaced, 20 of 20 trials failed in this way, and none after the fix. In an independent check, the processes of a start were stopped at random moments for up to half a second. Of 208 starts of the unchanged program, 56 failed, all in this way. After the fix, 394 starts all succeeded at the first try. It also happened by itself, once in about 3,500 starts of the old code beside other tests. That this is what happened in CI is an inference, since the test kept no message.

**The fix.** A jail has no processes to measure while its `/proc` is ours. A browser also gets three tries to start, so that one mishap of any other kind is not taken for a machine that cannot render. Each try checks the jail and the sandbox anew. Tests that fail now show what `up` said.

**Which tests show it.** `TestAJailThatIsSlowToStartIsNotChargedForTheWholeMachine` and `TestOneFailedStartDoesNotMeanThatTheMachineCannotRender`.

**A start that hangs.** The output in CI fits a hang as well as an exit. When one process of a starting browser was killed at random, 4 of 44 starts hung, each after the death of a zygote: Chromium then neither answers nor ends. Such a start used up the minute that all three tries shared. Now the first try is given up after 15 s, and the other two share a minute. `TestAStartThatHangsIsNotTheLast` shows it. No start was seen to hang by itself.

**The cost.** A browser that can never start is tried three times before that is reported, which takes 75 s if it hangs. One that needs more than 15 s to start loses those 15 s.

#### A jail could hide from the measurement
**How it showed.** It was found by reading. A shell in a jail stood in for a process that has left Chromium's sandbox. It held 8 MiB and ran `chmod 0 /`, and was then charged no memory at all.

**The cause.** The jail's user owned its root, which could be written. Unless fairshare runs as root, that user is our own, so a root that is closed to it is closed to us. We then found no processes, and so no memory or CPU. Only the limit on time still held.

**The fix.** The root is mounted read-only, and the browser's `/tmp` is a file system of its own, of the same size as before. The measurement is unchanged, so a jail that is slow to start is still charged nothing.
`TestAJailCannotHideItsProcessesFromAnOrdinaryUser` shows it. **The cost** is two more system calls at each start.

**Still open.** We add up what the jail's processes have mapped. One that has left the sandbox can also hold memory that is mapped nowhere: it wrote 64 MiB to a file from `memfd_create`, and the whole jail was charged 4.
The kernel has many such places, and only a cgroup counts them all, which an ordinary user cannot always make. `TestAJailIsChargedForMemoryThatItHasNotMapped` shows it, and is expected to fail.
What lies in the jail's `/tmp` and is not mapped is not charged either, and never was. It is bounded by that file system's size.

**The read-only root was checked independently,** and no fault was found. Under the old root, neither the headless shell nor the full Chromium had left a file outside `/tmp` after a page with text, storage and sound.
A shell in the jail could not write elsewhere, pass the size of `/tmp`, or undo either limit from a user namespace of its own. The test fails without the fix, both for root and for an ordinary user.
The two new tests passed 100 times, 40 of them with the race detector, while single processes were stopped at random for up to 300 ms. So did the whole package, once with each browser as each kind of user.

### tests 6: two races of a render

Both showed in `TestAwkwardPagesConverge` when single threads of the test and its browser were held at random moments, for up to 300 ms. Neither was seen without that.

**A page's late request counted for the next page.** Chromium can report a request after the page's context has been disposed of. The next render took it for its own, and so one crawl could be told to fetch another's URL.
That happened in 6 of 54 runs of three pages that ask again and again, and in none of 69 after the fix. A browser now remembers the frames of its latest renders, and ignores their requests.
`TestALateRequestOfOnePageIsNotTheNextPagesMiss` shows it.

That did not recognise an inner frame or a worker whose very first request is late. So each render now turns interception on for itself, and off when it ends.
A frame or worker stays tied to the interception under which it began. Its late requests then go to the jail's network, which leads nowhere, and we never hear of them.
With threads held as above, and no frames remembered, a page that asks without pause left a request to the next in 25 of 1,054 renders before, and in none of 1,032 after.
`TestALateFirstRequestOfAFrameOrWorkerIsNotTheNextPagesMiss` shows it. The frames are still remembered, since Chromium does not promise that tie.

**A page's clock ran away.** When a page seems idle and its clock stands still, we order the clock on, and name no new budget. If the old budget had run out while we looked, nothing stopped the clock again.
A page that polls then lived through minutes, and missed URLs that it should never have asked for. The order is no longer given once the budget has run out.
`TestAClockWhoseBudgetHasJustRunOutIsNotOrderedOn` shows it.

The budget could still run out between our last look and the order. That was never seen by itself. When a page's unanswered request was aborted on purpose at that moment, in a real Chromium, its clock ran away in 58 of 60 renders.
Now the clock is paused first, so that its budget cannot run out, and the order is given only if no word of the budget's end has come once the browser is idle. The clock then ran away in none of 60.
`TestAClockWhoseBudgetRunsOutAfterTheLastLookIsNotOrderedOn` shows it. It costs one more command and one more look for each step in which a clock stands still. The check below was made before this fix.

**A stopped browser looked idle.** A thread that a signal or a debugger held did not count as busy, unlike one that waits for a core or a disk. The page's clock could then run away, and a frame could be left too early.
It now counts as busy. That cannot stall a renderer, since a render's limit on time still holds. `TestAJailWhoseProcessIsStoppedIsBusy` shows it.

**Checked independently:** the first two fixes were read, and their tests passed 200 times on busy cores and 200 times with the race detector.
That check led to the interception for each render and to the fix for a stopped browser. A second independent check of those two found no fault.
Their tests passed 200 times on busy cores and 100 times with the race detector, and failed 10 times of 10 without the fixes. The whole package passed 30 times, and 19 times with the race detector and `-short`.
In 120 renders, 60 in a row in each of two browsers, every render heard its own page, frames, workers, shared worker and service worker, and nothing of an earlier page.
With each of four kinds of the browser's processes stopped in mid-render, the render ended at its limit on time, and the next one worked. The counts with held threads were not repeated.

**The pause was checked independently** too, and no fault was found. Its test fails if the pause, the wait for idleness or the last look is taken out. The older test, which now shares its helper, still fails without that look.
Both passed 200 times with the race detector. A clock that is left paused fails the case "retrying at once" of `TestAwkwardPagesConverge`. The case "an answer that is never read" did not stop the clock of either browser.
With single processes stopped at random for up to 300 ms, "retrying at once" passed 52 times, and in 80 renders of a page whose clock had to be ordered on, no timer was skipped and no clock ran away or stayed paused.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
