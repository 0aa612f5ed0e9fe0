# 35. What a crawl fetches

## The problem
Our link search was right on the synthetic web. Crawls of other people's software showed what it lacked (the spike `review`†). The archive of a site generator with hydration held a third of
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

These were one-off runs. `scripts/sites.sh` now builds seven such sites for CI, and [a report](runs/real-sites.md) has Heritrix's figures and those [with a renderer](37-which-pages-are-rendered.md).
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

The price is that embeds which are still waiting at a flush lose their place, and so do all of a host's once it has 4,096 such marks. Both happen only in crawls that have spilled. That proved far too high: see [bug 867](bugs/867-flush-puts-embeds-last.md).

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

## Bugs that were found later

### review 20: cookies that browsers keep were dropped

**How it showed.** A review found it. A site set `consent={"seen":true}` and redirected its front page to itself. The crawl did not keep the cookie, saved only the redirect, and warned that its seed had failed.
The same held for a value with a backslash or a letter such as `ü`, and for a name such as `user[id]` or `app:session`. A site that showed another page to a client without its cookie would have had that page saved, with no warning.

**The cause.** `Set-Cookie` was read by `net/http`, which keeps close to what section 4 of RFC 6265 asks of servers. Section 5.2 has clients take much more.
Our test compared the jar with the standard library's, and so could not see it.

**The fix.** The name and the value are cut out as section 5.2 says, and `net/http` reads only the attributes.
A cookie is still dropped if it has a control character, which no request may carry. No format has changed.

**Test.** `TestCookiesThatBrowsersKeepAreSentBack` in `web/cookies`. The crawl above now saves the page, and all that it leads to.

**The cost.** One short string is made for each `Set-Cookie`. It was not measured.

**Checked independently.** The test fails without the fix. Two million random headers, with control characters, quotes and broken UTF-8, went through the old parser and the new.
Every cookie that was kept could be marshalled and read back, made one pair in one header line, and went neither to another site nor, if secure, over http.
The fix as first written dropped a cookie with a stray carriage return beside its name or at the end of its value, which had been kept. That is now trimmed as before. A second independent check, with three million random headers, found that mend right, and added a test for the name.
The only other change to a cookie that was kept before is that spaces at the start of its value are removed, as section 5.2 says.
A large cookie that used to be dropped now counts towards its site's 8 KiB, and so can push out older ones.

#### A later fix: cookies that are not UTF-8

**How it showed.** The first fix still dropped `city=Zürich` if the site wrote it in Latin-1, since the log and the messages between workers keep cookies as protobuf's strings, which must be UTF-8.

**The fix.** A name or a value that is not UTF-8 is stored as a NUL and its base64, and is decoded only for the request's header (`web/cookies/packed.go`).
No cookie has a NUL of its own, so nothing that is stored already changes its meaning. Name and value are packed apart, so a cookie replaces its namesake whatever their values are.

**Older nodes.** `wire.Format` stays 6, so nodes of ffef108 can share a cluster with these. Such a node would fail every request to the site if it put the NUL into a header.
So the cookie's expiry is stored negated. The older node takes the cookie for expired: it never sends it, and as holder it drops it. It did no better before.
Fields of bytes would be plainer, but an older node refuses a message whose string is not UTF-8, and a log with a field that it does not know. Either would have needed a new format.

**Tests.** `TestACookieInLatin1IsSentBack` takes each cookie through a result, a log entry and a lent visit. See also `TestCookiesReplaceTheirNamesakesWhateverTheirBytes` and `TestAnOlderNodeTakesACookieThatItCannotReadForExpired`.
The case `cookies` of `TestContractOfFetching` now needs a cookie in Latin-1 as well, before and after its holder lets go.
Once, a million random headers went through one list, which this code and that of ffef108 parsed and changed in random turns. The older code always sent just those of its cookies that are UTF-8.

**The cost.** A packed name or value counts for a third more towards its site's 8 KiB. A cookie of 4,096 bytes, the most that browsers keep, still fits.
Until an upgrade has ended, an older node can lose such a cookie, and the crawl then goes without it until the site sets it again.
Cookies that used to be dropped now take room, so two of 3,100 bytes that are not UTF-8 push out all that their site set before.

**Checked independently.** The three tests and the case `cookies` fail without the fix, and the changed cases are as strict as before. A million random headers, with NULs, line ends, forged marks and all kinds of expiry, went through a list and a plain model of one, which always agreed.
No header that this code or that of ffef108 made from such a list had a control character, and 50,000 large cookies kept within both bounds.
Three clusters of real processes each crawled 40 hosts of one site. A second worker borrowed visits, and took the crawl over when its holder was killed. With two new workers, cookies in Latin-1 went both ways and outlived the holder.
With a worker of ffef108 as holder or as borrower, no URL failed, and every request had the cookie that is UTF-8.
No test failed if a packed cookie kept its room after it had expired. One does now.

### review 21: some lazy images were not fetched

**How it showed.** A review found it. The API's page promises that any `data-` attribute with the path of an image is an embed. But these were left out, with no warning:
- `data-original`, `data-lazy-src` and the other names that we know, on an element that is no image, video or frame, such as `<div data-original=/a.jpg>`. An unknown name was followed there.
- `data-src` on a link or a table's cell, as galleries have it.
- All but the first of an element's other attributes, as in `<img data-thumb=/t.jpg data-large=/l.jpg>`.
- `data-original` or `data-lazy-src` behind a flag such as `data-lazy=true`.

**The cause.** The rule for any name saw only the names that had no rule of their own, and kept one value for an element. Several of the known names also shared one place, in which the first won.

**The first fix.** The rule saw every `data-` attribute, and kept up to eight for an element. `data-original` and its like got a second place, which only a value that looked like a URL could take.

**Test.** `TestEveryDataAttributeWithThePathOfAnImageIsAnEmbed` in `web/links`. A crawl of a page with the first and the third case saved one of its three images, and now saves all.

**The cost.** A crawl fetches every size of an image that an element names, where it fetched one. The scanner's speed was not measured again.

**Checked independently.** The test fails without the fix. The fix as first written had three faults of its own, which are mended.
Those mends were checked independently in turn: the tests fail with each undone, nine hostile documents took linear time, and a million random elements went through this scanner and that of ffef108.
- It read the first value of `data-lazy` and its like again for each later one. One element with a long value and many repeats took 1.9 s at 256 KiB and 21 s at 1 MiB, where it had taken 8 ms, and a page may have 16 MiB. Now each value is judged only when it is met. `TestHostileDocumentsTakeLinearTime` has the case.
- It fetched `data-srcset="/a.jpg?w=400 400w, /a.jpg?w=800 800w"` on a `div` as one URL, and likewise `data-original="url(/a.jpg?v=1)"`, since the query hid the rest. Neither counts as the path of an image now.
  The second check found that this lost a single image with white space after it, if its attribute's name ended in `srcset`. And a set under another name, such as `data-bgset="/a.jpg?v=1 180w, /b.jpg?v=1 360w"`,
  was still fetched as one URL, as in ffef108. Both are mended: a value with a width or a density is no image's path, whatever its name (`TestASetOfImagesIsToldFromOneByItsValue`). The third check is below.
- It lost two images that were found before: `data-src` behind eight other images, and a URL whose slashes are character references, before a flag.

#### A later fix: any number of them

**How it showed.** A ninth such attribute of one element was not followed. For the same reason, that a tag had a fixed number of places, these were lost too unless they were the path of an image:
a third URL under `data-original` and its like, a second under `data-bg` and its like, and `data-lazy-srcset` beside `data-srcset`.

**The fix.** A tag keeps none of its data attributes, only where the first that may be followed begins. Once the tag is known to be whole, it is read again from there, and `lazySyntax` judges each attribute by itself.
That takes no memory, and no byte is read more than twice in a scan.

**Tests.** `TestAnyNumberOfDataAttributesOfOneElementAreEmbeds` has up to 524,288 images on one element, and bounds what is allocated. `TestEveryDataAttributeWithThePathOfAnImageIsAnEmbed` has the other cases.
Three of its cases had stated the bound, the order that it caused, and that a second srcset is ignored, and now state the opposite.
Once, a million random documents went through the old scanner and the new. No URL was lost.

**The cost.** One element of 16 MiB with 1.2 million images took 0.3 s and 4 MiB, and one of 1 MiB took 20 ms. A page of Python's manual took 55 µs, against 54 (medians of five runs, which ranged from 52 to 69).
An attribute that a tag repeats is followed each time, although a browser sees only the first.
An element whose only attribute of interest is a `data-srcset` that holds no URL no longer counts as something to see, when we judge whether a page needs a browser.

**Checked independently.** The tests fail without this fix, and without the rule on widths and densities. 600,000 random elements went through this scanner, the one before it and that of ffef108.
The second reading lost no URL, and 18 hostile documents took linear time, at most 0.8 s for 15 MiB. The three changed cases and the changed comparison with the tokenizer are as strict as before.
On two million random pieces of markup, the scanner and the tokenizer disagreed only where the name of a data attribute occurred twice. The check found these faults, whose mends nobody else has checked:
- The rule on widths lost a single image whose path began like one (`400w,300h/a.jpg`), or had one after a non-breaking space. Now only a word after ASCII white space counts.
- A colour or a gradient under `data-bg` and its like, such as `rgba(0,0,0,.5)`, was fetched as a URL, and an image behind the gradient was lost. That was so in ffef108 for an element's first such attribute, and had now spread to the others.
  A value that begins with `rgb(`, `rgba(`, `hsl(`, `hsla(`, `linear-gradient(` or `radial-gradient(` and ends in a parenthesis is now read as CSS (`TestALazyBackgroundThatIsCSSIsNoURL`).
- No test failed if the second reading did not skip a slash between attributes, or if `data-srcset=auto` was followed. Both have a case now.

The rule on widths has a price. `data-a="/a.jpg?text=Zoom 2x"`, with a bare space, cannot be told from a set of one image, and is no longer followed (`TestAnImageWhoseQueryEndsLikeASetIsAnEmbed`, expected to fail). We kept the rule, since without it every such set is fetched as one made-up URL.

### review 9: a header that was given twice lost its first value

**How it showed.** A review found it. `fairshare crawl -H 'Cookie: session=x' -H 'Cookie: consent=y'` made a crawl, and it had only the second cookie. Since values are never shown, nobody could see that.

**The cause.** A crawl has one value for each name, and the command line put the later over the earlier.

**The fix.** That is a usage error, whatever the name's case, and the message says to join the values.

**Test.** `TestAHeaderThatIsGivenTwiceIsRefused` in `cli`.

**The cost.** A flag can no longer replace a header of a `@FILE`.

**Checked independently.** The test fails without the fix. By reading, the flags are read only once, and the message has the name and no value.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
