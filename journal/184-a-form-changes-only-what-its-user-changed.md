# 184. A form changes only what its user changed

## The problem
An independent check used the dashboard as a new user would, and found [1830](bugs/1830-long-schedule-loses-its-seeds.md), [1831](bugs/1831-bare-seed-reported-as-failed.md), [1833](bugs/1833-delay-undoes-rest.md) and [1834](bugs/1834-lower-limits-freeze-a-schedule.md). In three of them, a form had to send or check a value that its user had not touched. Each showed in Chromium before the fix. No option was timed, and those that lost were not built.

## A schedule's seeds
| option | for and against |
|---|---|
| `add_seeds` in the PATCH | No conflicts. But the coordinator would copy a list of millions within one call's time, and nobody could see or remove a seed |
| **clients read all seeds, and send them back with a version** | One new read. A conflict gets 409, and the command line then begins again |

The dashboard shows up to 50,000 seeds. Beyond that, or while the list cannot be read, its field only adds.

## The delay and the rest
`delay_ms` alone is documented to set both, and a program may rely on that to slow a crawl down. So that stays, also for `--delay`. Reading the crawl again before saving would only narrow the race. `keep_embed_delay` lets the transaction keep the rest.

## Lower limits
A running crawl stores the lowered settings at its next change. For a schedule, a week of lower limits would so cost its settings for good. The change is therefore applied twice: to the lowered settings for the check, and to the stored settings for the record.

## What is left
- Two changes depend on another setting: taking a schedule out of its collection, and changing the ages under `only_new`. The form reads the schedule again just before it saves, so a colleague's change within those milliseconds can be missed.
- Secret headers are one setting and are never shown, so typing one replaces all. The field says so.

## A wrong guess
I took 1831 for a fault of the report alone. A variation with a redirect to www showed that the crawl itself failed such a seed ([1832](bugs/1832-bare-seed-that-moves-fails.md)).

## Tests that were replaced
- `TestTheOperatorSchedulesATenantsCrawlAndTheTenantChangesThat` now wants the limit on linked files to stay automatic in the schedule. It wanted the number that the first crawl showed.
- The test that every field of a request is used passes over `keep_embed_delay`, which is no setting.

An independent check found both replacements right.

## Why `progress.failed` still counts a bare seed's try by https
The check tried to make the API's count agree with the report's. But `discovered` never falls, and ends as saved plus failed. A crawl of one bare seed showed `discovered` at 5 for seconds, and ended with 4 saved, so leaving the try out breaks one of those promises. Counting the two URLs as one from the start fails when a page links to the twin of another bare seed. The reference now says what to subtract.
