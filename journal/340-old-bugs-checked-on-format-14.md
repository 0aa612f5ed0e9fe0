# 340. The old bugs, checked on format 14

**The question.** Has a mended bug come back since [format 12](193-format-12-checked.md)? The scripts drive real processes from outside, and are not in this repository.

**The answer.** No script shows a relapse, but five could not be judged for want of CPU, and three are out of date. The runs found one new bug, [2940](bugs/2940-pdfium-compiled-for-pages.md).

The program was 09a7612d. All ran on three cores, at first 15 scripts at a time. Those that did not pass were repeated, mostly two to four at a time.

| set | right at once | right when repeated | changed by a rule | not judged |
|---|---|---|---|---|
| 212 scripts for bugs since format 6 | 190 | 17 | 4 | 1 |
| 85 scripts for the bugs of format 2 | 68 | 12 | 1 | 4 |
| 11 scripts for faults of watches, sessions, pictures and cold storage | 11 | | | |

## Changed by a rule
| script | why it cannot tell | with that allowed for |
|---|---|---|
| `record/import_lost.py`, `operating/replica_after_going_back.py` | A restore beside a replica or a ledger store needs `--take-over` | right |
| `record/replaced_coordinators.py` | It waits less long than the 130 s that a restore beside silent coordinators takes | not tried |
| `known/restart_without_store.py`, `store/empty_store.py` | The control expects a 2xx for a change while the store is away | not tried |

## Not judged
`isolation/first_worker_takes_all.py`, `gate/dead_rests.py` and `store/wasapi_cost.py` could not finish their set-up in time. We stopped `known/one_tenant.py` and `gate/shares.py`, which judge rates. All five were short of CPU.

`gate/dead_rests.py` also gave no verdict alone on the three cores. It wants 25 crawls of 30,000 seeds within 110 s, and got 23, with the worker within its memory. 76ead242 was right, with 28 crawls made and deleted in 121 s. That was one run each, and we did not look for the cause.

## Right only when repeated
Four scripts reported their bug on the crowded cores, and were right with more room. All four judge a time or a rate.

| script | at first | then |
|---|---|---|
| `isolation/import_lists_take_worker.py` | 9.2 pages a second, where it wants 10. Its control had 11.1 | right |
| `known/overdrafts_block_third_tenant.py` | the file was fetched, but not saved in 101 s | saved in 9 s |
| `ledger/stall_after_cut.py` | a coordinator stayed out for 24 s | 1.2 s |
| `worker/parked_hosts_stop_crawl.py` | the good site stood still, with the crawl limited by CPU | no verdict, and then right |

Two others had been started in the wrong folder, and the rest had no verdict at first. `known/dead_address_holds_crawl.py` failed its control twice, so we ran it with three programs side by side. Its crawl took 198 s at 76ead242, 197 s in format 13 and 173 s at 03be3bf6.

A crawl with a session of 200 KB was answered after 4.7 s, where 76ead242 took 0.2 s. That was one run each on crowded cores. The coordinator now works out which of its values scripts can read, and the tenant pays for that time: see [3097](bugs/3097-large-session-slows-the-submit.md).

## Random sites and watches, among faults
The runs with an adapted judge or restore were at 03be3bf6.

| load | seed | crawls | faults | result |
|---|---|---|---|---|
| `watch.py` | 3402, 3403 | | | The cluster stayed away after all disks were emptied: the restore lacks `--take-over` |
| `watch.py`, with `--take-over` | 3403 | 102 | 13 | nothing wrong |
| `whole.py` | 3401 | 169 | 17 | No page or embed is lacking. 23 complaints are of three kinds: see below |
| `whole.py`, adapted | 3404 | 64 | 11 | No page is lacking. One call had no answer for 100 s, in which all nodes were killed three times |
| `whole.py`, adapted | 3405 | 338 | 16 | 5 linked pictures are lacking. Only pages outside the scope link to them, so the adaptation was wrong |
| `whole.py`, adapted again | 3405 | 355 | 17 | No page is lacking. One crawl and its retry saved a picture that only a frame of the seed links to, on another host. That is [3096](bugs/3096-files-of-a-strangers-frame.md) |

`whole.py` predates three rules. A crawl saves linked files outside its scope, an excluded seed of a list has a failure's record, and a redirect's target does not count against a host's limit. The adapted copy allows those, and also demands the linked files. Nobody else has checked that copy.
