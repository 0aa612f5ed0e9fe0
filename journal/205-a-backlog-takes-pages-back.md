# 205. A backlog takes pages back

**This design was taken out again before any release.** [The reason](#why-it-was-taken-out) is below.

## The problem
After a deletion, a watch searched its earlier runs' pages for what the collection now lacked ([163](163-a-stored-backlog.md)). No saved page shows a link that a script wrote, so such links were lost ([2042](bugs/2042-incomplete-backlog.md)).

## Options
Only the chosen one was built.

| option | verdict |
|---|---|
| keep saved entries in the list, and revive them | The list grows with the archive. A page that a run skipped was never listed |
| store each crawl's unsaved URLs with the crawl | It would mend a lost list and a move into the collection. It misses skipped pages too |
| **the crawl that leaves gives its pages back** | **Chosen.** Its index names every page for which a run may have relied on it |

## The design
The deletion or move adds the crawl to the backlog's *leavers*, in the same transaction. A deleted leaver stays readable until the leader has listed its pages. Runs look each page up, as they do every entry. A run that began before the crawl left settles no entry, because it may have found the page in that crawl.

Only a collection that has had a watch takes pages back, so no other keeps a list of deleted URLs. If the leader cannot read the leaver or has no room, the backlog is doubted and the next run warns.

## Costs and gaps
- A user who deletes runs to make room has their pages fetched again. `keep_days` does not have that effect.
- The search of saved pages stays. A page comes back with the depth and the seed that it had in the leaver, which may be too deep for the watch. The search finds the watch's own way to it, unless a script wrote that link. That last case does not warn.
- A lost list and a move into the collection are as before.

## A watch that changes how it asks
A watch that set `nofollow` to `ignore` still skipped the pages in front of the hole. A crawl's reach now has a digest of such settings. A page of a crawl that missed something under other settings is searched, and is fetched again if it leads to anything that the collection may lack. Secrets are not in the digest, so a new session or a header's new value does not have this effect.

## Tests that were replaced
`TestARunWarnsOnceIfItsBacklogMayBeIncomplete` now demands that a run does not warn after a deletion or a move out. The tests of `trim` compare entries by value, since it takes an encoded list.

An independent check: the test still demands the warning after a loss and a move in. Its silence after a deletion hid [2291](bugs/2291-shallow-watch-loses-pages.md), which is mended.

## Why it was taken out
Taking back every page undid what users had deleted on purpose.

- Two runs of `lab/promises` broke row 173, which says that a run fetches nothing but its seeds and what is new. The script deletes old runs whose articles have left the front page, and the watch fetched those articles again. We kept the judge and changed the system.
- A watch saved the pages of a deleted crawl of drafts, to which nothing linked ([2294](bugs/2294-watch-fetches-withdrawn-pages.md)). In a public collection, that publishes withdrawn pages again.
- The design needed a second rule, for shallow watches ([2291](bugs/2291-shallow-watch-loses-pages.md)), and that rule fetched pages that the collection had.

A sound design must take back only the pages that the run took from the backlog, and an index does not record those. So a deletion again makes the watch search its runs and warn, and [2042](bugs/2042-incomplete-backlog.md) stays open. `TestARunWarnsOnceIfItsBacklogMayBeIncomplete` has its old assertions again. The code is in [a patch](experiments/205-take-pages-back.patch).
