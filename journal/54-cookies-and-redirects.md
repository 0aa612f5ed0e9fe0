# 54. A URL is archived as a visitor from its seed gets it

At 2d4cedb a crawl had one jar. One link to another language then put 20 of 20 pages into that language. And a page that redirects through a check of cookies and back was saved
as its first redirect, so it looped in replay, and all below it was lost. Neither gave a warning.

## The rule
A request gets the cookies that its seed set, and those of its own redirects. The first lie in the jar, for each seed and site. The second travel in the target's entry in the frontier, so they
outlast crashes with no further code. Neither kind expires: nothing renews the seed's cookies any more, and a visitor would have gone on at once.

The price is that no page's check helps the next, so a site that checks every page gets three requests for each, unless its seed is checked too. A site whose inner page sets a cookie that later pages need wants `"cookies": "all"`.

## Holding a redirect
No GET may be repeated for a saved URL. These ways were weighed, and only the last was built.

| way | why not |
|---|---|
| The visit follows redirects itself | It has one host's turn, and cannot know whether the target is saved already, or forbidden |
| The holder walks the chain outside the frontier | It must first ask whether the target is new, which a spilled frontier cannot answer at once |
| Walk it with HEADs | That doubles the requests for every redirect |
| Hold the response in the log, so that no holder asks again | Its record names the lease under which it was fetched, and a later holder would commit it |
| **The target enters the frontier, and the redirect waits in memory for its outcome** | A new holder asks for held redirects again, which promise 1 allows |

A check that several pages share could not be asked for again if it were saved, so checks are not saved. They are left out of `discovered`, or a finished crawl would have URLs pending.
Permanent redirects are held too, but get little room, and are saved when the crawl leaves its holder.

At first a new holder could save a target before it had asked for the redirect again. `lab/promises` caught that, as a count of a URL that no saved page named. Such a target now waits (744b7ac).

## What load showed
Simulated crashes passed long before real load did. We used three workers on three cores, and hosts at which every page needs a check: a third with one check for each page, a third with one for all, and a third
that redirect to themselves. The holder was killed up to three times. Each row is one run.

| the crawl | the code | pages saved as pages |
|---|---|---|
| 150 hosts, 9,000 pages | room for 1,024 redirects | 4,984. Long visits filled it before any check was fetched |
| | a visit ends after two temporary redirects; twice the room | 7,439, **without a warning**. Checks for one page pushed the shared ones out of a list of 256 |
| | new checks enter a list of 2,048 in its middle (85bd632) | 9,000 |
| 900 hosts, 9,000 pages | a jar of 128 KiB | 9,000, but 1,057 without their seed's cookie |
| | 2 MiB, and a warning beyond (c39f076) | 9,000, all with it |
| 99 hosts, 69,300 pages, workers of 150 MiB, so the frontier spills | visits wait for the sieve (e17e2e6) | 55,603, with a warning |
| | a flush hands the waiting targets over (c39f076) | 69,300, also with three kills |

We had blamed the sieve's delay for the last loss. The cause was that a flush sent a target behind its host's whole queue, where thousands of pages then waited for it. What the wait for the sieve adds to the later fix was not measured.

Held redirects are still bounded. Very many sites that share one slow host for their checks can fill the room, and so can a long seed list, whose redirects wait until it is read. Those pages are then saved as redirects.

    go test ./internal/partition -run 'CheckOfCookies|WebOfRedirects|CookiesOfItsSeed'
    FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run OrdinarySites
