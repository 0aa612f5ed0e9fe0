# 53. What other crawls did must not change what a crawl finds

## The problem
A crawl saved 1 URL of 22, without a warning. Eight other sites had embedded its host, so the gate shared that host's robots.txt, and shared rules name no sitemaps.
Taking shared rules only for embeds mends that case. We looked for every other way from one crawl's doings to another's result, and found these.

| what others could change | now |
|---|---|
| The crawl came to a site for an embed, and then for a link. It had the rules already, its own or another's, and never saw the sitemaps | Rules say whether they came without sitemaps, also in the log. A link then reads the file again |
| A crawl with its own user agent, headers or cookies took rules that were served to another, and so did a retry | They read the file themselves |
| A failed robots.txt counted against the host for all that waited: also at another scheme or port, and for crawls that ignore the file | It counts only for a crawl that would have made the same request |
| On a full worker, dead hosts crowded a frontier sooner, and then seeds got only a stranger's patience | That goes by what the crawl could hold alone. On a full worker it waits |
| On a full worker only 150 pages could await a render, and 300 routes be known. With renderers busy, 5,000 | Pages wait in the store. Both bounds are the crawl's own |

`TestACrawlFindsTheSameWhetherOrNotOthersHaveEmbeddedItsHosts` compares a crawl alone with one that comes second. On real processes the first case saves 22 of 22.

## Options
- **Sharing the sitemaps with the rules.** They can be 256 URLs for each host at the leader, and must pass each crawl's patterns, which is work for the pipeline. A second request is simpler, and puts the file into the archive of a crawl that explores the site.
- **Taking shared rules only where they allow.** Then no stale rule could cost a file. But trackers forbid everything, and each crawl would need a turn of its own at hosts that give one a second. This stays, as [a limit](../docs/limits.md).
- **Stopping a crawl whose pages await renders.** Those pages wait for embeds, which only the crawl can fetch. So they leave memory with one commit, and return with a later one.

## Pages whose calls fail
[Review 33](37-which-pages-are-rendered.md#review-33-one-failing-page-can-stop-the-renders-of-a-crawl-with-many-seeds) left two cases. Failing pages that remembered many URLs kept their places, and now go to the store like any other.
And a crawl could not tell failing pages from absent renderers. It now sends a control: a job without a page, for which the renderer reads from the archive and runs an empty page. While controls are answered, no page is given up untried.

Three versions of the spill never ended in `TestFailingPagesThatRememberManyURLsHoldUpNoOther`, on a full worker with 64 KiB for each failing page.
A page that had returned left again before it was opened. Then the one page that was kept filled the room, and sent the untried ones back. Then two failing pages passed the whole queue by leaving and returning.
Now pages that have failed leave first and return last, and the next to be opened neither leaves nor counts.

**The cost.** A large crawl on a cluster with few renderers finishes later, since up to 150,000 pages wait where 5,000 did. If all of a crawl's pages fail while controls succeed, it tries each once, at about one a second.

## Two settings
`scope.try_sitemap` queues `/sitemap.xml` from each saved seed, in the partition, so that it works without robots.txt and outside a scope of one folder.
`"robots": "links"` asks for no robots.txt at a host that serves only embeds. Reading it there for its `Crawl-delay` alone would let a failing file cost the embeds that the setting is meant to save.
