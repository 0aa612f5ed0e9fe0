# 511. The independent checks of the fixes for shares, sealing and capture

Six checks each drove the unchanged program as separate processes, on two to four cores of a busy machine, for 20 to 45 minutes.

| part | finds | of those, caused by these fixes | what held |
|---|---|---|---|
| earlier mends that no check had tried | 5280 to 5282 | | 150 kills of Chromium's network process. A record of calls among 24 faults |
| sealing and seed lists | 5362 | none | 16 runs among faults, three upgrades from a running ecf4331f, and 25,794 odd seed lists |
| widths, turns and shares | 4 | 4, all mended | Rests and `Retry-After` through suspensions and kills |
| teasers, tokens and ticking rows | 7 | 7, all mended. One mend undid the fix of 4410 for a `POST` | 120 random suspensions. No session went to another host |
| the judges, and 5280 to 5282 | five [starved crawls that passed](495-a-run-explains-its-tail.md), and 5280 again | 5, all mended | 5281 and 5282 |
| the late mends | 5285 and 5286 | 5285, which is open | Nine restores from the second copy, and the mail through kills and cancels |

## Tests that changed without a ruling
The checks read each replaced test. These ask for something else than before, because the behaviour changed:
- Sealing may use half of all runners, and not half of the idle ones ([486](486-sealing-without-rounds.md)).
- A sound site with sessions may get three samples with a `HEAD` each, where it got none ([500](500-asking-twice-for-teasers.md)). **That test is weaker.**
- Five tests relied on a fast crawl that stays fast after a refusal ([470](470-judging-a-server-by-its-times.md)).
- The script of 4511 demands the state `queued`. A crawl that waits for its address is `running`, with a position. A copy that demands the position passes.
- The new test of ticking rows failed once on overloaded cores, and was cut from 60 buttons to 16. The page's bound on CPU is the likely cause. No check has read that change.

## What no check has tried
- The mend of 5321, the last mend of teasers (80f45662) other than by its script, and 5283.
- Far workers, proxies and HTTP/2 with connections that are opened ahead.
- A slow link between workers, and the split of a part that has much mail.

## Leads that are left
- Deleting a cancelled try between the parts of a repeated import published one page early, once. That is probably 5124.
- By reading, a stranger's page can read the files of a seed that was added only to its crawl's retry.
- A one-time link with a long notice gets a false `cookies_forgotten`. A `text/template` script that differs on each page turns sampling off.
- Under a high `--max-running`, a queued divided crawl never displaces a large tenant's crawls.
- `TestContractOfLongDownloads` failed once on crowded cores, and was not traced.
