# 160. One visitor for each page

## The problem
All pages of a seed shared the seed's session id. Whatever a site kept under that id, one link could change for all later pages. We had answered with lists of words for switches and paywalls, a second visitor, [a comparison of two visitors](146-two-visitors-compared.md), previews, and links that were asked for last. Bugs [418](bugs/418-translations-not-followed.md), [420](bugs/420-witness-leaves-traces.md), [453](bugs/453-link-loses-seeds-session.md) and [502](bugs/502-language-in-session.md) stayed open, and each new word lost some other site.

## The options
An independent check crawled 22 small sites that keep something under an id: switches under many names, meters, one-time links, pictures that need their page's session, searches and terms.

| | right | wrong, with a warning | wrong, without | requests |
|---|---|---|---|---|
| format 11 | 14 | 1 | 7 | 578 |
| `"cookies": "all"` | 13 | 0 | 9 | about 400 |
| a prototype of one visitor for each page | 17 | 4 | 1 | 641 |
| what we built | 17 | 5 | 0 | about 640 |

Each of the five is right under `all`, which its warning advises. Under format 11, six sites were right under neither setting. The rule deletes about 1,000 lines.

## What we do
`partition/visitors.go` has the rule. A page goes without its seed's ids. The ids that it is given travel with its embeds' links, and with its place in the queue for rendering. A page that is turned away gets a visitor who walks there by `HEAD`. A cookie that is marked by `List.AsSettings` is no id, whatever it looks like.

The cost is a session at the site for each page, about three times the requests at a site that refuses newcomers, and the kinds of site in [the limits](../docs/limits.md#cookies-and-signed-in-crawls).

## What the prototype got wrong
- It dropped the ids of any redirect back to the referring page. That broke a check of cookies which is also a page. Now ids are held back only from the front page or a page that the link names, never from a check, and the target gets them if it turns its visitor away. So `/a?key=4711` still opens `/a`.
- It asked again for every temporary redirect, which would use up a one-time link to a file. A redirect to a file now stands.
- After 20 pages in a row that were truly forbidden, no page of the host got a walk. A host at which a second request has ever helped is now exempt.
- It let the browser send its own cookies with every request of a script. That missed pictures and files that scripts load. Handing the ids to the links that a render finds covers all of them.
- It took `edition=north-america` for an id, and so lost the seed's edition. Values that are made of plain words are now settings.
- A site that hides its pages from strangers by a 404, an empty answer or a redirect to itself was lost without a warning. Those now get a walk, if the seed had a session.
- A page that shows strangers a teaser of its own gave no warning. The crawl now warns if a page comes without its seed's id and is not given another, since that id may be a pass. That also warns at sites where only the front page starts a session. Asking again instead would have tripled the requests at those.

## Wrong guesses of our own
- We first followed `hreflang` under `all` too. The site with translations then had its 12 plain pages in Welsh, which format 11 had saved in English. A crawl that is one visitor now leaves those links out, and warns.
- Warning of any two equal answers fired for each `/a?lang=en` beside `/a`, and advised the one setting that spoils such a site. A page's own switch no longer counts. Other true duplicates still warn at a site that gives out ids.

## An independent check
It crawled 69 further sites, beside format 11, and found bugs [1872](bugs/1872-one-time-redirect-spent.md) to [1876](bugs/1876-notices-with-a-way-back.md). The 22 sites above gave the same results after those fixes.

Some sites that format 11 got right are still wrong without a warning. They give each newcomer a page of its own with status 200: a teaser, a lone notice, or a notice with its page's name. No answer that the crawl gets differs from an ordinary site's. Three ways to get evidence were weighed, and none was built:
- A second `GET` of a few pages after a walk would bring back the comparison of two visitors, and use up links that work once.
- A `HEAD` after a walk could compare only lengths, which pages that are sent in chunks do not have. It would also cost every ordinary site a walk.
- A warning for each short page, or for pages that differ only in their own names, would fire at ordinary sites.

The repeat of a redirect costs one request. A site with 12 short links and a session took 62 requests in place of 50, and 26 under format 11. That ends after 20 walks in a row that did not help.

**The replaced tests** each asserted what the rule replaces. The new ones are as strict, with two reservations. Check 69 no longer sends an id through crashes, which `TestNoTwoPagesShareAnIDAndEachEmbedGetsItsPages` does in its place. The warning that `cookies` in `TestContractOfFetching` now expects is a false alarm, of the kind that a site gets whose front page alone starts a session.

## Crawls of format 11
Their last links lie in the frontier's queue for what is put off, and come back as any such item does. Their stored details of comparisons are ignored, and the numbers are not used again. Their jars' lists of choices are dropped on reading. A signed-in crawl may have queued a switch, which is still asked for without the session.

## Tests that were replaced
| test | in its place |
|---|---|
| `switches_test.go` in `internal/partition` and `internal/worker/pipeline`, `strangers_test.go`, `view_test.go`, and the expected failures of 502 | They went with their code. `visitors_test.go` in `internal/partition` has the rule |
| `TestASwitchDoesNotChangeThePageToWhichItReturns` | `TestALinksIDReachesThePageToWhichItReturnsOnlyIfThatRefusesStrangers`. The pass of `/a?key=4711` now reaches `/a` only after a refusal |
| `TestASwitchGoesWithoutTheSeedsSession`, `TestNeitherALabelNorAValueMakesALinkASwitch`, `TestASwitchThatSendsItsOwnVisitorBackNeverGetsTheSeedsIDs` | `TestNoTwoPagesShareAnIDAndEachEmbedGetsItsPages` |
| `TestALinkThatGoesApartIsToldTheWayToIDsOfItsOwn`, `TestARequestThatGoesApartGetsItsOwnIDsFromTheSeedOrWarns` | `TestAPageThatIsTurnedAwayWalksFromItsSeedAndWarnsIfThatFails`, `TestAVisitorThatWalksGetsIDsOfItsOwnOrKeepsThoseThatItWasLent` |
| `TestALanguagesLinkGetsWhatAnInnerPagePutInTheSessionAndChangesNoPlainPage` | `TestEachPageHasASessionOfItsOwnAndTheWarningsAdviceGetsTheRest` |
| `TestACookieReachesBorrowersAndLaterHolders`, and check 69 of `lab/promises` | The same, with a cookie that is no id |
| `cookies` in `TestContractOfFetching` | The same, with pages that differ, since equal ones now warn. It expects `cookies_forgotten` for the one page that is served without the seed's id |
| a case of `TestHTML` | It now wants the translation |
