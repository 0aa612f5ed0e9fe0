# L2: passing trouble at a site cost tiny crawls their last pages

**How it showed.** A site served robots.txt while its last pages failed for half a minute, or allowed one page in twelve seconds. The crawl saved the errors and finished,
with 25% to 75% of the site. Eight hosts under one rate limit had 5% to 9% of their pages saved as refusals.

**Cause.** A URL was tried again once its host had answered another request, and robots.txt served as that request when no page was left. A 429 spent a try like any other failure.

**Fix.** Where nothing tells a bad page from a bad host, the crawl waits.

- A last try needs another page to have been served since the try before. Without one, the host is in trouble, and its URLs take turns as the probe until its patience ends. robots.txt is no longer a probe.
- A quick crawl would have no page left by the time of a last try, so it keeps one back while a URL is being retried. A bad page therefore stays quick if even one good page follows it.
- A 429 spends no try and is never saved. Pages that are refused again and again wait behind the host's new ones. A 503 counts the same once the host has served a page that it had refused three times.
- Each URL's tries, its next due time and whether a page has been served since are in the log, for 16,384 URLs. They were in the head, for 128, without the time. So a new holder
  neither begins the tries again nor skips the wait. Failures of robots.txt count as tries of the page that waits for it, and are carried over with them.

| incomplete tiny crawls, on simulated time | before | now |
|---|---|---|
| an outage, while robots.txt is served | 13.5% | 0 of 2,000 |
| a slow limit, with robots.txt exempt | 32.5% | 2 of 3,000, both with 503 |
| down and up by turns | 0.7% | 0.3% |
| the same, while robots.txt is served | 5.2% | 0.3% |

At first a new holder slept through a retry that it found while lending, since nothing woke it for the due time. `TestContractOfTrouble` showed that, and `TestANewHolderIsWokenForARetryThatItFindsWhileLending` now does.

It was checked independently, with thousands of random small crawls under a holder that sleeps until it is woken. None hung, but five things were mended:

- A quarter of the crawls with a bad page among good ones waited for an hour, and now about 1% do, whose last page to be asked for is bad. On several connections all other pages were under way before the bad one failed,
  so a host's last page now waits for them, for 4 s at most. After two bad pages a probe used up the last good one, so pages that have failed now probe for 15 s first.
  Ending the trouble at once instead lost pages of 2% of flapping sites. For the same reason several pages with 503 before the last still wait.
- While a refused page waited up to a minute for its retry, the status said `politeness`. It says `host`.
- Hosts that share a limit and refuse with 503 lost pages in 3 crawls of 60, and now in none. A run of refusals earned more tries only if the probe that ended it had been refused itself.
- A site that was down for five seconds of every eight, robots.txt included, lost a page in 6% of simulated crawls, and failed `TestContractOfTrouble`. Retries every 4 s kept in step with it, and robots.txt was no longer asked for.
  Later retries now have growing waits, since a cycle of three fell into step too. And robots.txt is asked for again after a page has failed: its answer still shows nothing, but its failure earns more tries.
  A few in a thousand still lose a page if their holder changes every few seconds.
- With a short patience, bad pages whose last try was still to come were given up after two requests. They now get their third first.

Their tests are in `internal/partition/sleep_test.go`, and `TestHostsThatShareARateLimitLoseNoPage` has more seeds. A crawl on several connections ends about one request later, and ten tries take 54 s where they took 34.
Of 1,000 tiny crawls, about 5 of flapping sites and 2 under a slow limit with 503 are now incomplete, where the same seeds gave 4 and 0.

**What is left.** A site that fails a page three times, and serves another in between, cannot be told from a well site with a bad page, and such a page must stay quick.
`TestASiteThatFlapsInStepWithOurRequestsLosesNoPage` is expected to fail.

**Tests.** In `internal/partition`: `TestPagesThatMayNotBeBadWaitForTheHostsPatienceAndNoLonger`, `TestHostsThatShareARateLimitLoseNoPage`, `TestSmallSitesLoseOnlyPagesThatLookBad`,
`TestCommittedTriesCountUnderTheNextHolder` and `TestTheTriesOfHundredsOfURLsCountUnderTheNextHolder`. In `internal/faulttest`: `TestNoPageIsLostWhileSitesServeOnlyRobotsFilesAmidAStormOfFaults`.

**Cost.** A crawl whose last page always fails, or any of whose pages always answers 429, ends `host_patience_s` late: an hour by default, where it was 13 s. That costs the site about 25 requests.
Its `limit` is `host` meanwhile. The URL then counts as failed, with `host_given_up`, and its error response is not in the archive. The same happens to any other bad page whose last try was still to come.
The log has new fields, and tries in older heads are still read.

## Why the rest cannot be mended
This is all that one of the incomplete crawls saw, under a limit that refuses with 503 (seed 104 of "a slow limit on pages"). robots.txt was served throughout.

| at | asked for | answer |
|---|---|---|
| 0.1 s | `/0` | 200 |
| 0.2 s | `/1` | 503 |
| 2.2 s | `/1` | 503 |
| 6.3 s | `/2` | 200 |
| 9.3 s | `/1` | 503 |

A well site whose `/1` always fails gives exactly these answers. A crawl decides by the answers alone, so it does the same at both sites. At the well one, the contract gives `/1` three tries and saves the last, and that must stay quick.
So at the other it saves the error too. No further evidence can be had: every other page is saved and may not be asked for again, and robots.txt shows nothing.
Other times for the tries do not help, since for any schedule there is a site that is down at just those three moments. More tries, or longer waits, make the loss rarer, but every crawl with a bad page would pay for them, and no finite number ends it.

With `FAIRSHARE_SEEDS=1000`, 14 of the 3,000 crawls in the three weathers that can lose pages are incomplete. In seven of them, the lost pages were the only ones that ever failed, so the argument applies as it stands.
In others some other page had failed and then been served, which is a hint. We tried letting the first such page earn its host a fourth try, where now it takes two. That left 11 incomplete.
But a well site with one flaky page and some bad ones then no longer finished within the 45 s that `TestContractOfFetching/retries` allows, so we did not keep it.

This argument was checked independently, by reading. It rests on two rules of the contract, that robots.txt shows nothing and that a saved page is never asked for again, and it holds under them.
