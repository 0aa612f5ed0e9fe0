# 453. The independent checks of format 15

Three checks tried format 14 for new bugs, and six tried the fixes. Each drove the unchanged program as separate processes, on three cores of a busy machine, for about half an hour. The [files of the bugs](bugs) say what became of each find.

## The system
| part | finds | what held |
|---|---|---|
| the core, with a record of clients' calls | 5100 to 5105 | 2,778 crawls, 172,510 calls and 188 faults, while limits and seeds changed. No count fell, and no saved page was fetched again. The end of an Object Lock on MinIO |
| clients and connectors | 5120 to 5132 | 280,100 imported captures under 57 kills. 327 downloads and their events |
| the operator's tools | 5140 to 5146 | 217 crawls among 33 drains, replacements and restores. Stores of formats 9, 11 and 13 on empty disks |

## The fixes
| fixes | finds | of those, caused by a fix |
|---|---|---|
| marks, leases and confirmed answers | 5160 to 5164 | 4 |
| pruning, tables and the replica | 5180 to 5183 | 1 |
| sign-in, links, replay and sites | 5200 to 5207 | 5, and a part of 5201 |
| capture | 5220 to 5228 | 8 |
| imports, PDFs, quotas and added seeds | 5240 to 5242 | 2 |
| the mends of all those | 5260 to 5264 | 4 |

**24 of those 34 finds came of a fix.** Most lay where a fix had put one guess in place of another: which cookie is a session, which button is the same, and which embed is a page's own. The fixes that removed a rule, such as those of pruning, caused none in the rule's own place.

The checks also compared each replaced test with its old form. They found about ten weaker, and most of those were made strict again.

## A judge that was wrong
`TestNoRenderIsLostWhileNodesFailAndPagesAttackTheBrowser` reported that a record had changed. Nothing was lost. The lab's digest of an archive gave the last page the size of a later record of built text with the same URL, 366 bytes in place of 2,721. The fix of 4902 writes more such records. The digest now counts only requests, responses and revisits. An independent check read that change, and found that the comparison of pages is as strict as before. That judge does not check that built text survives.

## A small worker that passed its memory
`TestRetriesOfManyScriptsDoNotSwellAWorker` failed once, with 321 of 320 MiB. The heap's aim of 262 MiB and the program's 47 resident MiB left 11 for what is allocated during a collection. Format 14 had as little room: it took 303 to 309 MiB in three runs, and format 15 took 297 to 319 in seven. A worker of less than about 440 MiB now aims 6% lower at most, and six runs took 290 to 308. All these runs were on busy cores. The cost in CPU was not timed, and no independent check has tried the change. `programBytes` still says 40 MiB, because the least memory that a worker accepts depends on it.

## What no check has tried
- The partial mend of 5241, that of 5261, and the last changes to the ledger's snapshots.
- The fixes of 4401, 4807, 5121, 5122, 5126, 5127, 5129, 5131 and 5141 to 5145, other than by their own scripts and tests.
- A contained panic, on the real program.
- The record of clients' calls against every promise, after the last fix.

## Leads that are left
- `TestContractOfBootstrapping/a_ledger_store_is_added` timed out once on overloaded cores, and then passed 13 times. The cause was not found. Since [5142](bugs/5142-the-earlier-snapshot-has-lost-its-pages.md), garbage waits for one more snapshot, which may narrow its margin.
- Lowering a tenant's `max_bytes` to 1 MB just before an outage let in 8.7 MB, in one of three runs.
- By reading, a failed page can enter a backlog too deep if its parent's shorter way was unread.
- An imported 404 within a minute of a 200 replays as the 200.
- Two menus with one button give 6 of their 12 combinations, without a warning.
- The first 32 sign-ins at a provider with 100 keys delayed another tenant's start by 2 to 3 s, on two busy cores.
- Two of 2,700 public requests for fuzzed imported records were cut without an answer.
