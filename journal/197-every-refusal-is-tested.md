# 197. Every refusal is tested, and no name decides

## The problem
Under [one visitor for each page](160-one-visitor-for-each-page.md), four kinds of refusal were saved in silence: at a site whose cookie begins with `_`, at a site that admits no id given to a `HEAD`, for an embed that needs the seed's session, and by a 301 to a notice. An independent check found them ([2039](bugs/2039-refusals-that-nothing-shows.md)).

## What we do
An answer that shows nothing is tested if the request lacked an id of its seed, whatever the id's name. A page first gets a visitor who walks. If that visitor is refused too, or an embed is refused under its page's ids, the last request has the seed's ids. A page that is served only then is saved with the warning `cookies_forgotten`, as it already was when a `HEAD` got no id.

A permanent redirect is tested like a temporary one, unless its target keeps the page's path. Pages that have really moved have a count of their own, so that 20 of them do not end the tests of other refusals.

## The cost
A missing page at a site with sessions takes one more request, until 20 in a row have not helped. A missing embed takes one more. Sites whose only ids are a counter's or a bot filter's now pay for those walks too. An empty embed is not asked for again, since it may count its requests.

## What was weighed and not built
A teaser or a lone notice has the status 200, so only a comparison could show it.

- A `HEAD` before the `GET` can spend a link that works once, and so loses a page.
- A second `GET` asks for a saved page again, which the first promise forbids.
- A `HEAD` after the `GET` gives only a length, and a page that is sent in chunks has none. Lengths also differ at sound sites, by a banner for newcomers or a list of pages lately seen, so a warning would need a threshold. A sample would miss a lone notice.

These kinds stay in [the limits](../docs/limits.md#cookies-and-signed-in-crawls). [Entry 279](279-short-pages-are-measured.md) found many of them, at [too high a cost](292-teasers-are-not-measured.md).

## Tests that were replaced
| test | in its place |
|---|---|
| the case `_ga` of `TestAPageThatShowsNothingIsAskedForAgainOnlyIfItLackedItsSeedsSession` | `_pass` is asked for again, and a cookie that is no id is not |
| the case "the seed's session" of `url_blocked` in `TestAUserWhoFollowsAWarningsAdviceGetsThePage` | The first crawl now gets the file, so that advice is gone. `TestWhatASiteKeepsFromNewcomersIsSaved` has the 403 |
| `TestAPermanentRedirectIsARefusalOnlyIfItLeadsToTheFrontPage` | `TestAPermanentRedirectMayBeARefusalUnlessItKeepsThePagesPath` |
| `TestLiftingAnExclusionWarnsOfTheQueuedLinksThatItHasCost` | Such links now return ([2035](bugs/2035-excluded-links-do-not-return.md)). `TestLiftingAnExclusionWarnsOfTheQueuedLinksThatAnEarlierFormatHasDropped` has the warning and its advice |

An independent check: each old assertion stated a behaviour that has changed, and each successor asks for the pages themselves. The last request with the seed's id was too wide: see [2293](bugs/2293-dead-links-get-the-seeds-id.md).
