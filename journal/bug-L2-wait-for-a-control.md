# L2: passing trouble at a site cost tiny crawls their last pages

**How it showed.** A site served robots.txt while its last pages failed for half a minute, or allowed one page in twelve seconds. The crawl saved the errors and finished,
with 25% to 75% of the site. Eight hosts under one rate limit had 5% to 9% of their pages saved as refusals.

**Cause.** A URL was tried again once its host had answered another request, and robots.txt served as that request when no page was left. A 429 spent a try like any other failure.

**Fix.** Where nothing tells a bad page from a bad host, the crawl waits.

- A last try needs another page to have been served since the try before. Without one, the host is in trouble, and its URLs take turns as the probe until its patience ends. robots.txt is no longer a probe.
- A quick crawl would have no page left by the time of a last try, so it keeps one back while a URL is being retried. A bad page therefore stays quick if even one good page follows it.
- A 429 spends no try and is never saved. Pages that are refused again and again wait behind the host's new ones. A 503 counts the same once the host has served a page that it had refused three times.
- Each URL's tries, its next due time and whether a page has been served since are in the log, for 16,384 URLs. They were in the head, for 128, without the time. So a new holder
  neither begins the tries again nor skips the wait (admitted defect 12). Failures of robots.txt count as tries of the page that waits for it, and are carried over with them.

| incomplete tiny crawls, on simulated time | before | now |
|---|---|---|
| an outage, while robots.txt is served | 13.5% | 0 of 2,000 |
| a slow limit, with robots.txt exempt | 32.5% | 2 of 3,000, both with 503 |
| down and up by turns | 0.7% | 0.3% |
| the same, while robots.txt is served | 5.2% | 0.3% |

At first a new holder slept through a retry that it found while lending, since nothing woke it for the due time. `TestContractOfTrouble` showed that, and `TestANewHolderIsWokenForARetryThatItFindsWhileLending` now does.

**What is left.** A site that fails a page three times, and serves another in between, cannot be told from a well site with a bad page, and such a page must stay quick.
`TestASiteThatFlapsInStepWithOurRequestsLosesNoPage` is expected to fail.

**Tests.** In `internal/partition`: `TestPagesThatMayNotBeBadWaitForTheHostsPatienceAndNoLonger`, `TestHostsThatShareARateLimitLoseNoPage`, `TestSmallSitesLoseOnlyPagesThatLookBad`,
`TestCommittedTriesCountUnderTheNextHolder` and `TestTheTriesOfHundredsOfURLsCountUnderTheNextHolder`. In `internal/faulttest`: `TestNoPageIsLostWhileSitesServeOnlyRobotsFilesAmidAStormOfFaults`.

**Cost.** A crawl whose last page always fails, or any of whose pages always answers 429, ends `host_patience_s` late: an hour by default, where it was 13 s. That costs the site about 25 requests.
Its `limit` is `host` meanwhile. The URL then counts as failed, with `host_given_up`, and its error response is not in the archive. The same happens to any other bad page whose last try was still to come.
The log has new fields, and tries in older heads are still read.
