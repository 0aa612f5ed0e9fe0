# 165. Embeds that are first met as links

## The problem
The first way to a URL chose its lane in the frontier, and a later embed only added a key. An independent check crawled a blog of 2,000 posts with real processes:

| | before | now |
|---|---|---|
| `<a href=x.jpg><img src=x.jpg></a>`, `max_pages` 300: posts without their picture | 298 of 298 | 0 of 149 |
| the same, cancelled | 320 of 320 | 0 of 160 |
| a sitemap with `image:loc`, `max_pages` 300 | 60 of 179 | 0 of 149 |
| 12 posts with four pictures each in the sitemap, default politeness | 61 s | 14 s |
| the same: posts saved under `max_pages_per_host` 15 | 3 | 12 |

No crawl warned. Without pictures in the sitemap the last but one takes 13 s. Each figure is one run.

## Options
1. **Put a page's embeds before its links.** The code had that under some limits. It mends only the case within one page.
2. **Put off every link to a file until the crawl has nothing else to do.** It was not built. A crawl that a limit cuts, or that runs for weeks, would get no PDF and no full-size picture. It also misses pictures without an extension.
3. **Keep each URL's number in the seen-set, and skip the link when its turn comes.** That doubles the seen-set, and a host's record would have to list 200,000 skipped numbers in every commit.
4. **Decide by where the link lies when the embed comes.** This was chosen (`frontier/embedded.go`), and replaces option 1.

| the link | what happens |
|---|---|
| is young and waits | The embed takes its place, whatever its name. The index from a URL to its item fits in the padding of the seen-set's map |
| is flushed, and is named like a file or is the media of a sitemap or feed | The flush has made it a ticket, with the mark that a stopped link gets. The embed goes to the URL's next key at once. The link follows when its turn comes, and so keeps its place in the crawl's order |
| is any other: a seed, taken, saved, or a flushed page | The embed is queued to be read again. It counts as pending until the archive has the URL, so an early end warns. If the URL was a redirect, its target becomes an embed. A young link that is known to be saved, and to be no redirect, needs no reading |

A page's links to files also go behind its other links. Otherwise a visit would take a post and its pictures from a sitemap together, before the post's answer had come.

The name of a URL decides only the order here, and never what is saved.

## Cost
- Each URL that is both linked and embedded is looked up once in the crawl's index. That was so before if the embed came first.
- Each flushed link to a file takes two more keys in the seen-set, and one more pass through the sieve.
- CPU was not measured. The lab's sites now link to their pictures, and four workloads have a sitemap, so the benchmarks will show it.

## What went wrong
- The new reason to read a page again is the eighth bit. Added to the kind `requeued` it was taken for a mark, and URLs were given out twice. The frontier's model found that.
- A robots.txt that was looked up for an embed counted as an embed of a linked URL. Crawls with many hosts then waited for thousands of readings.
- At first the flush sent its marks through the sieve. With a sitemap of 12,000 posts and `max_pages` 300, 36 of 167 posts lacked their picture, since the crawl went on while the marks waited. The flush now writes them itself, and none lacks it.
- Names alone missed the pictures of a feed at `/pic?id=7`: under `max_pages_per_host` 100, 49 posts were saved in place of 98. The parser now says which links of a list are media.
- The same crawl under `max_pages` warned of 149 embeds that were saved, because their readings had not come yet.
- The first run with a cancel showed no page without its picture, and that was luck. Nine of ten further runs had 30, with and without links round the pictures: a visit had 32 pages, and their embeds waited for its end. A crawl with a delay now puts at most 8 pages into a visit at a host that has served embeds. What that costs in shares and speed was not measured.

## Tests that were replaced
- `TestEachURLIsFetchedOnceAndReadAgainForEachBetterWay` wanted each URL by its first way. It now wants the embed in place of a link that waits, and still counts every reading.
- `TestBehavesLikeTheObviousFrontier` checks the exact order, so it no longer embeds URLs that it has seen. The variant with filed links still does, and so does a new one with tickets.
- In `TestALinkThatIsStoppedDoesNotKeepOutAnEmbedOfItsURL`, a link that waits may now be withdrawn before a limit fails it.

## An independent check
The replaced tests ask for what the new rule demands, and still count each URL and each reading.

Thirteen shapes of a blog were crawled under five endings: thumbnails, attachment pages, `srcset`, a picture that another post links first, a CDN, pictures that redirect or have no extension, sitemaps and feeds. Six were crawled again with 30,000 posts. No crawl lacked an embed without a warning. Where the frontier has spilled, new embeds wait about a second for the sieve, and a cancel leaves the pages of that second without them. That was so at 76ead242 too, but silently.

Short visits have made no crawl slower. These are the seconds from the first request to the last, and the worst of three alternating runs:

| `delay_ms` | a picture on each page, 76ead242 | now | a link round that picture, 76ead242 | now |
|---|---|---|---|---|
| 5 | 5.9 | 6.0 | 5.9 | 6.0 |
| 20 | 8.2 | 8.2 | 8.2 | 8.2 |
| 100 | 19.5 | 19.5 | 19.5 | 19.5 |
| 1000 | 11.2 | 11.2 | 22.2 | 11.2 |

Beside three crawls that filled all slots, the first two rows stayed the same.

A run of `lab/promises` with a calm of 10 s broke promise 13: a crawl that embeds a shared host took 5.5 times as long as alone. Those crawls have three pages, so short visits cannot touch them. [Entry 63](63-changed-tests-checked.md) has the same breach from long before. The judge wants only such a crawl's start to be free of faults, and the likely cause is again that it ran into the storm. With a calm of 70 s the promise held.
