# 275. A backlog keeps claims

## The problem
A link leaves the backlog when a run saves its page. If a user then deletes that run, only a search of earlier runs' pages could find the link again, and no saved page shows a link that a script wrote ([2042](bugs/2042-incomplete-backlog.md)). A link that a watch had skipped for the sake of a one-off crawl had never been listed at all.

[205](205-a-backlog-takes-pages-back.md) listed all pages of the crawl that left. That fetched again what users had deleted on purpose.

## Options
Only the chosen one was built.

| option | verdict |
|---|---|
| mark in a run's index what it took from the backlog | The mark would have to be in the WARC too, and the deleted crawl would have to stay readable. It misses skipped pages |
| keep saved entries in the list | Every round of every run would read them ([2043](bugs/2043-full-backlog-is-costly.md)) |
| after any deletion, look up all links that were ever saved from the list | It needs no ids. But a user who deletes all old runs would have their whole backlog fetched again |
| **a second list, whose entries name the crawl that found the link and the crawl that saved the page** | **Chosen** |

## The design
The rule is that a watch should behave as if the crawl that left had never run. What another crawl has found is still known, and what only the leaver knew is forgotten.

- The leader makes a claim when an entry leaves the list because its page is saved. A run notes in its log the links that it skips for a crawl which is no run of its watch, and those become claims too.
- A deletion or a move adds the crawl's id to the backlog's record, in the transaction that already doubts the backlog. Nothing of the crawl is read, so a deletion waits for nothing.
- `backlogs.Reopen` is a pure function of the two lists and those ids. A run applies it when it reads the backlog, and the leader applies it when it next merges a crawl. So the next run has the links at once, and the leader needs no new loop.
- A claim that does not know who has the page is reopened by any leaver. A run looks each entry up before it asks for it, so that costs no request.
- A run that began before a crawl left may have relied on that crawl. It settles no entry, and its skipped links go into the list itself.

Row 173 of `lab/promises` deletes old runs whose articles later runs have skipped. Those are runs of the same watch, so they have no claims.

## What stays
We hoped to delete the search of earlier runs, and `backlog_incomplete` with it. The search is still the only way for a crawl that is moved in, a lost list, crawls of earlier formats, a watch whose scope was widened, and a run whose notes overflowed. The warning after a deletion stays too, because a run cannot tell whether claims were dropped at their bound.

A crawl outside any collection drops its log when it is sealed. To move its pending URLs in later, every cut crawl would have to store them, with the copies and the erasure that its archive has. That was not built.

The leader reads the claims whenever a run has skipped a page for another crawl's sake, and rewrites them when they change. We have not measured that.

    FAIRSHARE_TEST_LONG=1 go test ./internal/faulttest -run 'Backlog|AWatch|ShallowWatch|SeedsScript'
