# 37. Which pages are rendered, and who remembers them

A crawl's holder keeps the pages that await a render in its log, and calls a renderer for one round of one page. The renderer keeps nothing, and reads only the committed archive.
Pages are sampled by their host, their scripts, and the names that those look for. [Decision 36](36-a-browser-without-a-network.md) is about the browser itself.

## The problem
Archives of sites that scripts build held 4 to 15% of what a browser needs ([decision 35](35-what-a-crawl-fetches.md)). A spike showed that a browser which is answered from the archive completes them
(the spike `rendering`†).
But it ran in one process, with every URL in a map. In a cluster a crash must lose no page's render, a giant must not grow by its unrendered pages, and one tenant's busy loop must not stop another's crawl.
A round also costs as much as several hundred fetches, and nearly every real page has a script, so most pages must be left out.

## What it gives
These are seven real programs with 30 articles each (`scripts/sites.sh 30`, `lab sites serve` and `lab sites judge`), crawled without a delay under `fairshare up`.
They are single runs on a machine with a load of over 80, so trust the counts more than the seconds. Each archive under `auto` had 100% of what an online browser asked for.

| site | rounds: `auto`; `all` | the browsers' CPU-seconds: `auto`; `all` |
|---|---|---|
| a blog | 3; 47 | 2.0; 23.9 |
| a wiki | 30; 109 | 11.5; 44.2 |
| a generator with hydration | 5 | 2.8 |
| a manual with hash routes | 68 | 19.3 |
| a single-page application | 62 | 18.5 |
| an API's reference | 2 | 1.3 |
| maps | 60 | 14.7 |

At the default delay of a second, the blog, the manual and the application took 3, 68 and 63 rounds. The blog's 118 requests took 118 s, so rendering added nothing to its time.

## Which pages
A *class* is the pages of one host whose scripts are the same apart from numbers and strings. Three pages in a row that lead to no new URL close it, and then one in 50 is tried.
Blank pages and routes are always rendered, because what they show is all in doubt.

The spike preferred a rule that also renders any page with a new class name or `data-` attribute. On its sites the two rules were as good as each other, so we built the cheaper one.
The other needs hundreds of hashes from every page, a set for each crawl, and a look at every attribute, also on clusters without renderers. We also expect it to render every page of a site that puts each
article's name into a class. Ours adds nothing for a page without scripts, and up to 10 µs for each inline script, of which it reads 4 KiB.
**It misses a rare page whose markup makes a common script load more**, such as the one page of a manual that has a diagram. `render: all` is the remedy.

The classes are not committed. A new holder begins again with three pages of each, which errs on the safe side.

### A later fix: the menu spoke for the whole site
"Rare" was a wrong guess. An independent check made a museum's site with one script on every page. The four pages of its menu load nothing, and each object's page loads a picture.
A crawl takes the menu first, so the class was closed before any object: **none of 30 pictures was saved, and 53 of 100, without a warning.** Our seven programs had hidden that, since their scripts differ with their pages.

A class now also goes by the page's first folder and the names of its `data-` attributes. Either would have mended that site, and each covers what the other misses: a site without folders, and one whose script looks for a class name.
The folder loses its digits, so that years make one section, and `/title/` counts as no folder, or every article of a blog would be a class. A path that takes a query counts as one. Class names stay out, for the reason above.
And when a sample of a closed class finds something, we know that we passed over too much, so the crawl warns of those pages. A site without folders or `data-` attributes, and with under 50 such pages, can still lose them unwarned.

### A later fix: the names that scripts look for
The next check made just that site: a common script looks for `.gallery`, and the articles that have one lie at addresses like the menu's. It got 0 of 30 pictures, and no warning.

| option | |
|---|---|
| All class names are part of the class | A wiki has each page's title among them, so every page would be rendered |
| Only the names of empty elements are | It is a few lines, but misses `<div class=mermaid>` and any "Loading…" |
| The names that occur in the scripts' text | A worker sees a page without its scripts, and a large bundle mentions thousands |
| The renderer looks at every page, and decides whether to use a browser | That is a call and a read from the store for each page, which we guess at several times the cost of fetching it |
| No class closes within a crawl's first hundred renders | `auto` is then `all` on small sites, and no better on large ones |
| **The browser tells which names the scripts looked for** | built |

The browser notes the arguments of `querySelector` and six methods like it. A worker sends the class names and ids of each page that has scripts, as hashes of two bytes. The holder samples each name that was looked for as it does the class:
a page is rendered if it has one that has not yet been fruitless three times in a row. We did not make those names part of the class's key, since they are learnt only when pages of the class are waiting already.

| 30 articles, two cores; two runs of `auto` | rounds: before; now; `all` | the browsers' CPU-seconds: before; now; `all` |
|---|---|---|
| the blog | 12, 12; 12, 12; 47 | 5.9, 6.6; 6.6, 6.4; 21.4 |
| the wiki | 30, 29; 29, 29; 108 | 9.4, 10.7; 9.7, 12.2; 41.5 |

Every run saved the same number of URLs. We had expected the wiki to cost more, but its articles all have the same sought names. So `auto` stays under a third of `all`, though not by much: the blog's three rounds had become twelve when classes got their folders.
Finding the links of a page of Python's manual took 68, 77 and 82 µs before, and takes 79, 79 and 81 (`go test ./internal/web/links -bench Manual`). A page that waits keeps all its names until one of its class has been rendered, so in a burst fewer pages fit.

This still misses a script that goes by a page's address, its text, a tag's name or an attribute's value, or reads `className` itself.

## Where the pages wait
We weighed these on paper, and built the last.

| design | |
|---|---|
| a second kind of entry in the frontier | It would spill, and so lose nothing. But the frontier is our most intricate code, and its counts, limits and hosts would all have to tell the kinds apart |
| a cursor into the archive's index | One number for a giant, and nothing lost. But an entry lacks the depth and the scripts, so records would change too. Routes and rounds would still need a list, and a giant with too few renderers would run on for months |
| **a bounded list in the partition's log** | It is committed in the same step as the page and its links. Beyond the bound, pages are left out with a warning |

We offered two million pages to a partition whose renderer never answered. It kept 5,389, in 1.9 MB of memory and 440 KB of each checkpoint, and a page cost 0.4 µs. Without a renderer it kept nothing.
The price is that a fast crawl of a large site that scripts build is incomplete, however many renderers there are. A crawl has 16 pages in hand, which is at most some tens a second.
We did not slow such a crawl down instead, because its speed would then depend on other tenants' renders.

## When a page is ready
The spike asked its map whether an embed was saved. A frontier that has spilled cannot say that without reading the store, but the archive's index can. So the renderer looks, and if something is missing it
answers at once with how much. The holder asks again when the crawl has settled that many more URLs, and half as long again as the page has waited is over, or when the URLs' hosts have no work left.
That is one mechanism for small crawls and giants, and a new holder needs nothing but the log.

The spike also let a render wait up to 4 s for a miss, which halved the CPU on sites that scripts build. **We gave that up.** A miss would have to reach the holder during the call, and be fetched and committed,
while the page kept a browser from other tenants. So the application takes two rounds a page, where it could take one.

### A later fix: one page held up its class
The first page of a class goes alone, because the others would stop at the same misses. So if its calls kept failing, no other page of the class was rendered, and all were given up after `embed_wait_s`.
The same happened, unnoticed, if it embedded a file that always answers 503. That file's [last try](23-hosts-in-trouble.md) waits until the crawl has nothing else to fetch, so all rendering came after all fetching, and beyond 5,000 pages was left out.

We weighed a time limit for going alone. But at the default delay a sound page waits half a minute for its embeds, so most classes would have opened sixteen pages where three do. Instead a page *steps aside* when its call fails, or when a file that it
waits for has failed a try: it stays open, and its class no longer counts it. And a first round does not wait for such a file at all, since most are pictures. Sixteen pages that are stuck still stop a crawl's rendering, with a warning.

## Who calls whom
Renderers could have asked the leader for work, as sealers do. Then the leader would have to know which crawls have pages ready, and holders would need loans that expire. Instead the holder calls a renderer
at random, and the call is the loan: if either side dies, it ends. The leader only passes on the renderers' addresses. Fairness is then each renderer's own affair, and holds across them only because calls are spread evenly.

"Without a renderer a crawl finishes at once" needs care, because a renderer that is restarting looks like none. A crawl that has had one says so in its log. For new crawls, the ledger notes
that the cluster has renderers until a leader has heard none for a minute. We first kept that in the workers' memory, which a power cut would have wiped just when it was needed.

## Faults
A storm of faults now also runs on sites whose URLs are named only in scripts, with a simulated browser, and kills renderers too. A page there needs up to five rounds, so any that is lost loses pages.
300 storms passed. With a planted bug, by which a new holder forgets the pages that were in hand, all six of the usual storms failed.

    FAIRSHARE_SEEDS=1200 go test ./internal/faulttest -run ScriptsBuild

## What we got wrong
- **Keeping room in `max_pages` was circular.** Links wait so that what renders will find still fits. But a miss can lie behind those links, as a retry or in a frontier that has spilled. To avoid a deadlock we
  first did not wait for it, and the storms lost pages. Now the links go on whenever a page may be waiting behind them.
- **We meant to reuse `bulkhead.Scheduler` for the browsers**, once for tenants and once for crawls. It charges a step when it ends, and forgets the credit of a queue that is empty for a moment. That is
  right for steps of 4 ms. With renders of 10 s, a tenant's ordinary crawl got a fifth of its part beside twenty hostile ones. After one repair that tenant got 58% of the time beside one other, and after the next its ordinary crawl got almost none.
  Renderers now have a small queue of their own, which charges a turn when it begins.
- **A closed class leaked.** Every finished page counted as one that had to be rendered, so each sample let up to sixteen through. A test of 500 alike pages rendered 109, where it should have been about 14.
- **A map is not blank by our old rule**, since it has a heading and a link, so without a renderer it got no warning. An empty `div` with an `id` now counts, if there is little text.
- **`embed_wait_s` ran out for the wrong reasons.** It was written for a crawl that finds nothing new once its own hosts are done, and an independent review found three ways in which renders break that.
  A moment without renderers, as under a new leader, counted until the next answer, so a page that then waited long for its files was given up beside a live renderer. Links that waited for a busy renderer used up the wait
  for other sites. And once a page had spent that wait on one slow host, what its next round found was given up unasked. Each round that finds something now has 10 s of it left. Starting it again could cost ten minutes a round.

## Bugs that were found later

### H3: the URLs that pages remember between rounds were in no budget

**How it showed.** It was found by reading. In a test, a crawl whose pages each load 32 URLs of 2,000 bytes kept 1,163,564 bytes of them, and the pool counted 12,437.
A worker reckons 512 KiB for a crawl, and may hold a thousand. We did not run that on real processes.

**Cause.** Each of a crawl's 16 open pages remembers up to 32 URLs that it waits for, and 8 KiB of those that it missed earlier. `chargeRenders` counted a page as it was before its first round.

**Fix.** Those URLs count in `frontier.Pool`, with the rest of what a tenant keeps for rendering. While the tenant has over a quarter of the pool, and a crawl's open pages remember over 64 KiB, only the page that has most is asked about.
A reply that would add to another page's URLs is dropped, as if it had been lost, and that round is made again in its turn. So no page is left out for this.

**Tests.** `TestTheURLsThatPagesRememberBetweenRoundsCountInThePool` and `TestPagesThatRememberManyURLsTakeTurnsWhileTheirTenantKeepsTooMuch` in `internal/partition` fail without the fix. In the second, the crawl now keeps 72,743 bytes at most.

**Cost.** Such a crawl renders one page at a time, and a slow host of that page holds up the others. The test's 24 pages take 70 calls, where two each would do. It was 273 until the pages whose replies had been dropped went one at a time.
The tenant reaches its quarter sooner, and then fewer of its pages may await a render. The quarter is for each tenant, so nothing but the bound for each crawl limits the sum over many tenants. No format changed.

**Checked independently.** In 120 random crawls with late and failed calls, new holders and a tenant that came and went above its quarter, none hung, and those without a limit on pages lost no URL. The workload `rendering` passed before the fix below.
But if the calls for the page that had most kept failing, it kept its turn, and all the others were given up with it: 88 URLs were saved of 792. Such a page now holds up no other (`TestAPageWhoseCallsKeepFailingDoesNotKeepItsTurn`).
So each failed call can let one more page remember its URLs, up to the 16 that are open. They still count in the pool.
Checked independently: the test fails without that change, and in 150 random crawls with up to seven pages whose calls always failed, none hung, no other page lost a URL, and the pool counted all that was remembered.
That check found an older case, which is [review 33](#review-33-one-failing-page-can-stop-the-renders-of-a-crawl-with-many-seeds).

### review 4: pages that lay in a gap stopped their crawl's rendering

**How it showed.** A review found it. If a page's record is damaged before it is rendered, sealing leaves a gap there, and lookups pass over gaps. Every round of that page then failed, and the holder called again each second.
A crawl has only 16 pages in hand, so 16 such pages kept all its sound ones from being rendered, until it gave them all up after `embed_wait_s`.

**The cause.** The renderer took a page that it could not find for trouble that would pass. But a job is sent only once its page is committed, and a round waits until it can see that commit.

**The fix.** Such a page is done, and counts in the warning `render_incomplete`.

**Test.** `TestAPageThatLiesInAGapIsNotTriedForEver` in `renderer`. It shows the failed round. What followed at the holder was read, and not run.

**The cost.** The page is not rendered if its object is restored later.

**Checked independently,** by review of when a job is sent, and by undoing the fix, which fails the test. A page whose object was missing, and not corrupt, still failed every round if the index had its entry.
That now counts as damage, once the reader has asked for 6 s where the record lies (`TestARecordWhoseObjectIsMissingCountsAsDamaged`).

That was checked independently too. Its test fails with the fix undone. An object that was missing for 5 s was read, and a store that failed for a minute did not count as damage.

### review 8: a short file of seeds lost its routes

**How it showed.** A review found it. `fairshare crawl http://a.test/#/two` kept the route, but the same line in the file of `--seeds` became `http://a.test/`, without a word.
Only a seed list is meant to lose its routes, and a short file is not sent as one.

**The cause.** Normalising drops a fragment, and the route was put back only for arguments.

**The fix.** It is put back where both are parsed (`parseTypedSeed`). A long file and `add-seeds` still make a seed list, which has no routes.

**Test.** `TestAShortFileOfSeedsKeepsTheirRoutes` in `cli`.

**The cost.** None.

**Checked independently.** The test fails without the fix. By reading, a seed list still drops its routes, since the coordinator parses it again.
Routes now count towards the 512 KiB beyond which a file is sent as a seed list, so a file close to that size can become one.

### review 31: a route that a seed named was not always rendered

**How it showed.** A review suspected it, and a test showed it. A crawl of `http://h0.test` and `http://h0.test/#/a` finished without rendering `#/a`, and without a warning.
Nor did the retry of a crawl whose seed had a route, and had failed, render that route.

**The cause.** Seeds with one document are one URL, which has the number of the first. Its routes were sought among the seeds that were spelt like that one, but the API keeps seeds as they were typed.
And they were sought among the crawl's own seeds, which in a retry are the URLs that failed, without fragments.

**The fix.** The routes are taken from the seeds that a user gave, also to the crawl that is retried, and are looked up by the normalised document (`crawl.SeedRoutes`).

**Test.** `TestASeedsRouteIsRenderedHoweverItsDocumentIsSpeltAndInARetry` in `partition`. Both its cases fail without the fix.

**The cost.** None that was measured.

#### A seed that redirected, and whose target failed
**How it showed.** With a real browser, `http://old.test/#/a` redirected to `http://new.test/`, which failed. The retry saved that page, did not fetch the data of `#/a`, and gave no warning.

**The cause.** The retry's seed is the target, and the first crawl's seeds name only the document that redirected. Only the old crawl's index says which seed led to the target.

**The fix.** The coordinator adds `http://new.test/#/a` to the retry's own seeds, after all others (`movedRoutes`), and the holder takes routes from those too. A retry of that retry inherits them in the same way.
They are not put among the first crawl's seeds, since those decide where `headers` go. With the same browser, the retry then fetched the data.

**Tests.** `TestARetryKeepsTheRoutesOfASeedWhoseTargetFailed` in `server`, and a third case of the test above. Both fail without the fix.

**The cost.** Such a retry shows one more seed for each route, which has an empty row in its report. A retry has room for 1,000 seeds in 256 KiB, routes included. Beyond that, a redirected seed's routes are still lost.

#### Checked independently
This concerns the first fix, the lookup by the normalised document. No fault was found in it. Both its cases fail without it, and the test passed 100 times, and 30 times with `-race -cpu 1`.
The check showed two more ways to lose a route. One is the redirected seed above, which the checker mended, and the other is [review 32](45-the-unit-is-a-request.md#review-32-a-seed-that-is-added-to-a-crawl-loses-its-route).

The second fix, for a seed whose target failed, was checked independently too, and no fault was found. Its seeds repeat a URL that is a given seed of the retry already, and they come last, so no other seed changes its kind.
Eight crawls with `headers` were each retried twice: with 999 routes, 900 long ones, three of 200,000 bytes, or odd and repeated ones, and with a short target or one near the longest URL.
Every retry finished, had at most 1,000 seeds in 256 KiB, and asked for exactly what the retry of the same crawl without routes did. None sent `headers` to another host or fetched a saved page. These runs had no browser.

### review 33: one failing page can stop the renders of a crawl with many seeds

**How it showed.** In a simulated crawl with 608 KB of seeds, every call to a renderer about one page failed. None of the other 23 pages was rendered. With 406 KB of seeds all of them were.
But two failing pages did the same there, and 16 did it in any crawl.

**The cause.** Each call carries the crawl's terms, and a crawl's calls may take 1 MiB together (`hasRoomForJob`). So beyond 512 KiB only one fits. A call that had failed kept its room for as long as it was repeated, and its page kept one of the 16 places of open pages.
In the end the crawl gave up all its pages with the warning `not_rendered`. It did that also to a page that it had not yet asked about, such as its last, if another's calls had failed for `embed_wait_s`.

**The fix** (`partition/failedcalls.go`). Simply not to count failed calls would lift the bound just when renderers are refusing them. So a failed call keeps its room and its place for its pause of 1 to 10 s, as before, and they pass on after that.
- If room is short, the failed job is dropped. Pages that are not failing get room first, and then the one that failed longest ago.
- If all 16 open pages are failing and others wait, the newest goes back to the end of its queue. Another open page must have been tried since it was opened, or newcomers would get all the room.
- While renderers are listed and not all the pages that it can open are failing, `embed_wait_s` counts only from when the crawl has nothing else left (`waitedForRenderer`).

**A first version waited too long.** It gave up only once each open page had been tried. But a call can take 5 minutes to time out, and the API says that `embed_wait_s` bounds the wait for a renderer.
With a limit of one minute, a crawl whose renderers never answered waited for 5 minutes, or for over an hour if there was room for one call. `TestRenderersThatAreListedButNeverAnswerKeepNoCrawlBeyondEmbedWait` fails on that version.

**Tests.** These are in `partition`, and fail without the fix: `TestAPageWhoseCallsKeepFailingHoldsUpNoOtherInACrawlOfManySeeds`, the six cases of `TestFailingPagesThatFillTheRoomOrAllPlacesHoldUpNoOther`, and `TestAPageIsTriedAlthoughAnothersCallsHaveFailedForAllOfEmbedWait`.
Three more guard what held before: `TestPassingRoomOnMakesNoMoreCallsToRenderersThatAreAway`, `TestPagesThatFailedWhileRenderersWereAwayGetTheirTurnAgain` and `TestFailedCallsAreRepeatedWhileACrawlOfManySeedsIsFetching`.
We also ran the first version in 300 random crawls with late calls, up to 20% of chance failures, new holders, and up to about half of the pages always failing. None hung. One, with room for one call and 29 failing pages of 46, gave up a good page, with a warning.

**Checked independently.** The three tests named first fail without the fix, and the one that was expected to fail is no weaker than it was. That check found the long wait, and its mend has had only the runs below.
3,000 random crawls ran on the same seeds before the fix and with both versions. They had pages that always fail, chance failures, calls that time out, outages, crowded tenants, new holders and suspensions. Half had an `embed_wait_s` of 10 or 60 s.
In no version did a crawl hang, leave a page out without a warning, or miscount in the pool.

| | before | first version | now |
|---|---|---|---|
| good pages given up, also in outages that never end | 22,537 | 13,641 | 16,154 |
| crawls that outlasted `embed_wait_s` by over 2 s | 0 | 320, by up to 77 minutes | 0 |
| crawls that gave up fewer good pages than before, and more | | 601, 15 | 487, 27 |
| calls during outages | 589,974 | 596,689 | 593,365 |

**The cost.** Pages that were put back may remember 64 KiB of URLs, beside the 1,152 KiB of the open ones. A new holder queues the open ones too, so more can wait after a takeover, as before. They all count in the pool.
A crawl whose calls began to fail while it was still fetching can end later than it did, but it waits for no longer than `embed_wait_s` once nothing else is left and a call has failed.
Where room is short, a page whose call has failed by chance waits until no other is ready. No format changed.

**What is open.** In both cases the crawl warns of all that it leaves out.
- Once all 16 open pages are failing and those 64 KiB are full, failing pages that remember URLs keep their places. They cannot forget them: a renderer takes a page that has had a round and lacks nothing for finished, and a page that began again could succeed and fail by turns for ever. `TestFailingPagesThatRememberManyURLsHoldUpNoOther` is expected to fail.
- If no call succeeds for `embed_wait_s`, the pages that have not been tried are given up too, as the API says. That cannot be told from renderers that are away without more calls. A new page is tried each second, or every 10 to 20 s if there is room for one call, and more slowly if calls time out. `TestPagesWhoseCallsFailForAllOfEmbedWaitHoldUpNoOther` is expected to fail.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
