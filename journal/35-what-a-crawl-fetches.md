# 35. What a crawl fetches

## The problem
Our link search was right on the synthetic web. Crawls of other people's software showed what it lacked (`git show eb2ae6c:spikes/review/RESULTS.md`). The archive of a site generator with hydration held a third of
what a browser asks for. A wiki of 30 articles never ended. With `max_pages`, most saved pages had no images. A page behind a cookie could not be had at all.
And a manual that scripts build was reported as "finished", with no text in it.

## What real sites give without a browser
*Complete* is the part of Chromium's successful requests to the site, on ten scrolled pages, that the archive holds. Each site has 30 pages with pictures, and is served on loopback.
Each crawl starts from the home page with the default scope, less other hosts. Wget runs as `wget -r -l 20 -p --warc-file`. These are single runs.

| site | before | now | Wget | URLs: before; now; Wget |
|---|---|---|---|---|
| a blog (Hexo 8.1) | 100% | 100% | 100% | 122; 122; 125 |
| a wiki (MediaWiki 1.39) | 97% | 97% | 97% | **stopped after 100 s, with 7,865 pending**; 337; 779 |
| a generator with hydration (VitePress 1.6) | 35% | 53% | 53% | 79; 114; 115 |
| a manual that scripts build (docsify 4.13) | 13% | 13%, and `needs_browser` | 13% | 4; 4; 7 |

So we now match Wget, and do not beat it on this measure. What is still missing has a name that a script computes: the wiki's one bundle of modules, the generator's 31 chunks
that it prefetches for later clicks, and all of the manual. Only a browser finds those. The generator and the wiki get no warning, since their text is in their HTML.

These were one-off runs. `scripts/sites.sh` now builds seven such sites for CI, and [a report](../lab/reports/real-sites.md) has Heritrix's figures and those [with a renderer](37-which-pages-are-rendered.md).
The list of pages that are judged comes from the content, because a list from the crawl would excuse every page that it never found. Requests are noted by the server, which also sees those of workers and prefetches.
We meant to judge replay as readers see it, through pywb's rewriting. But on complete archives its rewriting on the server showed 0 of the application's 13 pages, and that in the browser 1 of the manual's 13. So the test uses pywb as a proxy.

## Only URLs that a format names
Heritrix also tries strings in scripts that look like URLs. That finds more, and sends sites requests for things that never existed. We follow what a format's own rules call a URL,
and a few conventions (`data-src`, `og:image`) whose values must look like one.
On Swagger UI that costs us the one file that matters, which Heritrix gets among 97 requests. We kept the rule, since a renderer finds the file, and without one the crawl warns.
Our list of lazy attributes proved too short, so any `data-` attribute now counts if it holds a path that ends like an image.

- **Scripts are read by a lexer** (tdewolff/parse), not its parser, whose tree takes memory that a site would control. The price is a guess at whether a slash begins a regular expression.
  We meant to skip over the lexer's errors. But it reads the whole script to describe each one, which a site could make quadratic, so the search ends at the first.
- **Feeds and sitemaps go through our HTML scanner**, which already reads SVG and CDATA in one pass without allocating. `encoding/xml` would stop at a feed's first unescaped ampersand. We did not measure it.
- **A sitemap is a link, not an embed.** As embeds, the thousands in an index would all go before the first page, and no limit would stop them. The price is that a crawl of a prefix does not read `/sitemap.xml`.

**The standard page costs 2% more to capture.** Its search went from 39.5 to 42.8 µs, and all its capture from 177 to 181 µs. Those are the best of 400 runs of each of eight pages, in seven rounds, because the machines were busy.
`go test ./internal/web/capture -run XXX -bench Page/standard`, before and after in turn, gave medians of 3% less on one machine and 10% more on another, with runs of the same program differing by a factor of two.
With all later additions it is 3.3%, by a count of instructions, which a busy machine does not disturb. Script files were not read at all before, and their cost is not in this figure.

## Traps
`nofollow` and a list of twenty queries end the wiki. The list is kept narrow: `action=history` counts only beside `title`, because it is also how a club names the page about its past.
A seed that says `nofollow` gets a warning of its own, since the crawl would otherwise end after one page without a word.

Other traps are only reported. A count for each pattern of URLs would need a table that a site could fill, and would accuse `/story/N` on every large site. So a pattern counts only if it varies in several places
and its pages were found on pages like them, and one candidate is kept by majority vote. This misses a trap that is less than half of the crawl, and one with a single number, which `max_depth` usually ends.
The lab's `params` site alternates between two parameters, and got no warning in 3,000 pages, so where the path has a number, all its queries are now one pattern. The rule can also accuse a large forum. The vote is not committed, so a new holder needs 500 pages to warn again.

## Embeds first
The frontier gives out each host's URLs in the order of their numbers, and stores only "all from here on, and these holes". We weighed three designs, and built the last.

| design | |
|---|---|
| a second queue for each host | it needs a second place in the window, splits the host's usage in two, and changes how old checkpoints are read |
| the partition takes URLs until it reaches the embeds | behind a sitemap that is 50,000 holes in every commit |
| **young embeds are taken out of turn** | one that is done before the next flush leaves no trace. The record lists only those that a flush overtook |

The price is that embeds which are still waiting at a flush lose their place, and so do all of a host's once it has 4,096 such marks. Both happen only in crawls that have spilled.

Order is not enough when the images are on another host, which is slower than the pages that name them. So links also wait while the embeds that are known, and those expected of the pages on loan, would fill what is left of `max_pages`.
Embeds at hosts in trouble do not count, because such a host is given up only when all links are done.

| pages with all their images | before | now |
|---|---|---|
| `max_pages` 200, images on the same host; 1 and 16 connections | 15 of 155; 15 of 156 | 49 of 51; 50 of 50 |
| the same, images on another host | 34 of 99; 44 of 67 | 50 of 50; 50 of 50 |
| the blog, `max_pages` 50; 1 and 4 connections | 0 of 25; 0 of 25 | **12 of 14; 13 of 15** |
| the blog, 70 | 29 of 31; 28 of 31 | 14 of 15; 14 of 15 |
| the blog, 100 | 40 of 41; 39 of 41 | 31 of 31; 31 of 31 |

The first two rows are `go test ./internal/partition -run NineInTen -v`. The last one or two pages are cut off wherever the limit falls, so a crawl of under twenty pages can miss nine in ten.
Waiting has a price too. In `lab run embeds-in-faults`, which kills holders of such crawls and passes its audit, those with images on a shared host had a stretch of 1.4 at the median and 2.7 at worst.

Real sites with a renderer then broke nine in ten, in four ways. The figures are whole pages of those saved, without a delay.

| cause | before | change | after |
|---|---|---|---|
| Renderers counted as absent until the leader had named them, and by then the crawl was over | the generator: 0 of 21 | links leave room until no renderer has answered for 10 s | 12 of 13 |
| After a bare home page, one visit took all 30 links. And a render was guessed to find 8 URLs | the maps: 9 of 31 | a visit has at most one URL more than the crawl has saved, and the guess is 32 | 11 of 12 |
| A page whose files had all come was taken to wait behind links, which were then let go | the maps: 9 of 31 again | only a page that still lacks something can | 11 of 12 |
| A blog's lists have ten times the pictures of its posts | 2 crawls of 20 under nine in ten, and 16 of 25 at worst | links leave room for twice the mean | none of 20 |

For the second we first assumed 32 embeds from the start, for every crawl. By its formula a crawl with `max_pages` 20 would then use one connection however many it had, so we shortened visits instead.
A test with crashes then showed that a new holder, which has seen no embeds yet, lent links for all that was left: 47 of 62 pages were whole. It now assumes one embed a page until it has saved one.
Twice the mean is a real trade: in `embeds-in-faults` without its faults, the stretch of wide crawls rose from about 0.52 to about 0.64, and that of the others stayed. We chose whole pages.

## Cookies and headers
A jar on each worker would be simplest, but a redirect's target is often fetched by another worker than the redirect. So the holder has the jar, and commits it with the pages. A visit carries its site's cookies, and a result carries what its response set.
They could have come back at the end of the visit, in one place for failures too, but by then the redirect's target may have been lent without them. The price is that a cookie set by a 503 which is not saved lasts only for that visit.
The standard library's jar has no bound and cannot be stored, so we wrote one, and test it against that.

A crawl's own headers are usually credentials. They go by the seeds that the user gave and not by the scope, which a site can widen by redirecting a seed.

## What we got wrong
- **Any redirect that a worker could not place was taken for an embed.** With a seed list, workers know only part of the scope, so pages escaped `max_pages_per_host`. A fault test found it. The sieve now decides.
- **A crawl could hang a few pages short of `max_pages`.** The partition forgets a host for a moment after its seed is saved, and the room kept for its embeds was then counted twice.
  Our test's pages all had images, which filled that room by luck. The first crawl of the real blog with a limit hung.

## A crawl that stopped at 83 URLs
One crawl of the wiki of 200 articles ended after 83 URLs. We suspected a signal, a pause, or a race in the partition, and looked for it in 78 more crawls and 14,000 simulations without finding it.
Then `go test ./lab/sites` failed on the wiki of 12 articles, with `finished`, no warning, and again exactly 83. A race would hardly give the same number on two sites, so we read the order of a good crawl.
Its first article came after `Special:Random`, and not after the home page.

The test site was wrong. MediaWiki had cached the home page before the articles were imported, so it linked to each with `action=edit`, as to a page that does not exist. The only way in was the random
page, which leads back to the home page once in 13 times with 12 articles. With `--exclude Special:Random` a crawl saved 82 URLs every time, which was all that anything linked to.

Nothing is cached during the import now, and the same crawl saves 285. Our mistake was to repeat the run rather than to ask which 83 URLs it had.
