# 292. Teasers are not measured

## The problem
[Entry 279](279-short-pages-are-measured.md) sent `HEAD` requests at every site with sessions, to warn of teasers. It had to loosen `judgeHeads` in `lab/e2e`. An independent check asked whether that was allowed, and whether the warning is worth its cost.

## What it cost
Six sound, made-up sites give each newcomer a `PHPSESSID`, and send each page's length. Each was crawled with the default settings, three times by format 13 and three times with the check, in turn. Counts and warnings were the same in all three runs. The seconds are from the first request to the last.

| site | `GET`s | `HEAD`s with the check | seconds before | seconds with the check | false warning |
|---|---|---|---|---|---|
| 2 pages | 3 | 0 | 1.0 to 1.1 | 1.0 to 1.1 | no |
| 6 pages | 7 | 0 | 5.1 to 5.2 | 5.1 | no |
| 16 pages | 17 | 4 | 15.1 to 15.3 | 19.2 | no |
| 16 pages, with a wiki's trail of pages | 17 | 8 | 16.1 | 24.1 to 24.2 | no |
| 16 pages, with "recently viewed" on inner pages | 17 | 12 | 15.1 to 15.3 | 27.2 to 28.1 | **yes** |
| 16 pages, with "back to the list" for visitors who have seen the list | 17 | 12 | 15.1 to 15.2 | 27.2 to 27.9 | **yes** |

At the last two sites one page was asked for ten times. Most frameworks run a page's code for a `HEAD` too, so a count of views would rise by ten. The warning advises `"cookies": "all"`, which is the less safe setting.

## Why it went
- The small crawl's wait is the number that matters most. Four of these six sound sites took 26% to 84% longer, and no page is saved better for it.
- Site owners were promised `HEAD`s only after a failure, or to get a visitor a session of its own. The old judge held the crawler to that. No rule had replaced the promise, so the judge was right.
- The check gains nothing at the 22 sites of [entry 160](160-one-visitor-for-each-page.md), and is blind wherever a `HEAD` has no length.
- A teaser and a box for known visitors have the same lengths. So the check was one more guess.

What we give up is a true warning at sites with teasers and stable lengths. That is [bug 2645](bugs/2645-teaser-without-a-warning.md). The code is [an experiment](experiments/279-measure-short-pages.patch). It may suit a setting that is off by default, which was not built.
