# 37. Which pages are rendered, and who remembers them

A crawl's holder keeps the pages that await a render in its log, and calls a renderer for one round of one page. The renderer keeps nothing, and reads only the committed archive.
Pages are sampled by their host, their scripts, and the names that those look for. [Decision 36](36-a-browser-without-a-network.md) is about the browser itself.

## The problem
Archives of sites that scripts build held 4 to 15% of what a browser needs ([decision 35](35-what-a-crawl-fetches.md)). A spike showed that a browser which is answered from the archive completes them
(`git show eb2ae6c:spikes/rendering/RESULTS.md`).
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
