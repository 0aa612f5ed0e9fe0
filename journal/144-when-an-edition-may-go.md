# 144. When an edition may go

## The problem
`keep_days` thins out the editions of seeds, feeds and sitemaps. Several rules in turn tried to tell a front page from a seed that is itself the thing to keep, and each lost data: see bugs [270](bugs/270-pruning-trusts-a-guess.md), [275](bugs/275-keep-days-takes-article-beside-teasers.md), [280](bugs/280-keep-days-takes-article-beside-summaries.md) and [286](bugs/286-short-seed-taken-for-front-page.md).
Each measured how much had changed, and allowed a little. But a river's level is one figure, and so is a counter of visits.

## What we chose
Every difference must be explained, or the edition stays. Both editions are cut into tags, attributes and texts. The links that both have must come in the same order.
Between two of those, one stretch may differ. What either edition alone has there must have a link to a saved page, and each piece must be found whole in the page of the link before or after it.
A lone word or figure does not count as found, since an article may have it by chance. Tags, classes and links' labels may be in the next edition instead.

Since [219](bugs/219-keep-days-relies-on-strangers.md), the later edition and those pages must be of the same schedule.

Only nonces, forms' tokens, a feed's dates and ids, a linked thumbnail's address, and a line that gives the page's own time need not be found.
We first looked only at what is dropped, and guessed that the edition before no longer mattered. An independent check then lost the only edition without a warning. So a page's edition must differ from the one before only in teasers too, and lack no link that both its neighbours have.

## What we turned down
| option | why not |
|---|---|
| a smaller allowance | any allowance loses a page with one figure |
| all words are somewhere in the next edition | a table of "yes" and "no" has the same words each day |
| the edition is a subsequence of the next | that a row or a warning was absent is lost, too |
| a full diff | quadratic on a hostile page; the lasting links align the two in one pass |
| take only identical bodies | no feed, sitemap or list of articles would ever be thinned |

## What it costs
Feeds, sitemaps and plain lists of articles are still thinned. A front page with counters, "3 hours ago", tokens in its scripts or teasers that change places is not, even if no article is new.
We expect that of most large outlets, but have not measured it. Each such run keeps its front page, its embeds and a key in the ledger. So 200 such outlets, watched every 15 minutes, would reach the two million runs of [173](bugs/173-millions-of-crawls.md) in about 100 days.

    go test ./internal/archive/collection -run 'Edition|Teaser|Say'

## Checked independently
Three kinds of edition went that format 9 had kept, and now stay: one with a table inside a link, the only edition of a feed that lacks an item, and the only one with a link between two that have the same links. A sitemap that differs only in `lastmod` still goes.
