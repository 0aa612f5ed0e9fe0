# 410. An answer waits for all of its tenant's changes

## The problem
Under [171](171-a-lease-from-the-store.md), an answer was safe only if two lists were complete: what each kind of key alters, and what each of some sixty routes shows. An omission in either meant "safe".
Checks kept finding omissions, the last in [4103](bugs/4103-answers-show-unconfirmed-changes.md). Calls also lost track of their raft group ([4102](bugs/4102-a-restore-leaves-holes-in-a-table.md)), and of their first try ([4107](bugs/4107-repeats-go-wrong.md)).

## Reads
Each transaction of a user leaves one note for each tenant whose things it writes, and a read waits for all of its tenant's notes. Forgetting something now costs time:

- A route that says nothing waits for everything.
- A write of a kind that says nothing holds up the narrowed routes too.
- Such a write by the operator holds up every tenant, unless another write of its transaction names one.

One key for each tenant would be simpler, but a tenant's changes would then conflict in the ledger's batches. So a note still lies under a key that its change writes.
Notes also still list subjects, since statuses, downloads and replay must go on while the store is full, and a user empties it by deleting crawls.

## Repeats
A repeat describes its thing as it is now, which may show a later change. Only the last option was built.

| option | why not |
|---|---|
| wait as a read does | a slow store would never confirm a busy tenant |
| keep the first answer with the key | a second write for each change, and kilobytes in the ledger for a day |
| keep the first answer in the coordinator's memory | the next coordinator lacks it, and its counts would fall |
| describe the ledger as the store has it | a second copy of the ledger in memory, which a coordinator that restarts cannot make |
| leave out what can change (chosen) | a program can get a body without the members that it expects |

The mutation guard looks up its key before the handler, for every route that changes or deletes a thing. The routes that make something keep the keys that earlier formats have stored, and an upload's key includes its content.
Those handlers look their key up themselves, through the same function, and the generated test repeats each of them on a store that takes no object.

A wrong guess: that a call which spans a bootstrap could simply fail. A table of 20,000 sites then got 503 in six of six tries in which the other coordinators restarted on their own disks, where it used to succeed. Its import now begins again by itself.

## What a tenant can do in an outage
A tenant without an unconfirmed change notices nothing new. After one such change, and for the two minutes in which coordinators answer at all, it can still:

- submit, change, suspend, resume and cancel crawls, without confirmation;
- read each other crawl's status, and download and replay, unless the change was one of access or limits;
- repeat its confirmed calls;
- read everything else in the `result` of a 503, after 0.4 to 4 s. Tables and feeds have no `result`.

## What it costs on a sound store
Three coordinators, one worker and a bucket in memory ran on four cores, which another test cluster shared. ecf4331f and the new code ran in turn, three times each.
A run timed 200 calls of each read, one after another, and 60 submissions. The busy tenant changed a collection's title about eight times a second. Each cell has the median of the three p50s, and the range of the p99s, in milliseconds.

| | ecf4331f | new |
|---|---|---|
| status, idle tenant | 10.6, 19.5 to 22.2 | 10.6, 15.8 to 19.0 |
| list of 20 crawls, idle tenant | 10.6, 15.0 to 17.2 | 10.6, 16.6 to 18.6 |
| status, busy tenant | 10.6, 17.2 to 22.5 | 10.7, 14.9 to 20.5 |
| list, busy tenant | 10.6, 20.3 to 23.8 | 10.6, 21.8 to 22.7 |
| from a submission to the site's first request | 6.1, 20.1 to 32.4 | 3.9, 8.8 to 12.0 |
| from a submission to its 201 | 20.8, 31.2 to 52.0 | 20.7, 24.4 to 26.7 |

No cost shows. Nothing here explains the quicker start, and the new program had other changes too. This store answers in about a millisecond. With a distant one, a list that follows a change of its tenant waits for up to two of the backup's uploads, which was not measured.

## Tests that were replaced
- `TestAReadWaitsForTheChangesThatItShowsAndForNoOthers` demanded 200 for the tenant's unrelated lists. `TestAReadWaitsForItsTenantsChangesAndForNoOthers` demands the 503 there, and for another crawl's status after a change of access.
- `TestALaterChangeOfATenantDoesNotHideThatOfItsLimits` used a new token as the change that no status waits for. It now uses an empty patch.
- `TestAChangeThatABootstrapHasLostIsNotConfirmed` made its change again with the same call, which must now fail. It uses a new call.
- `TestARouteMustSayWhoMayCallIt` no longer demands that a route says what it shows.
- Row 78 of `lab/promises` also lets a status wait for a change of its tenant's access. A partial answer to a change counts as no view of its crawl.
