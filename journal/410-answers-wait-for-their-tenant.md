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

## Tests that were replaced
- `TestAReadWaitsForTheChangesThatItShowsAndForNoOthers` demanded 200 for the tenant's unrelated lists. `TestAReadWaitsForItsTenantsChangesAndForNoOthers` demands the 503 there, and for another crawl's status after a change of access.
- `TestALaterChangeOfATenantDoesNotHideThatOfItsLimits` used a new token as the change that no status waits for. It now uses an empty patch.
- `TestAChangeThatABootstrapHasLostIsNotConfirmed` made its change again with the same call, which must now fail. It uses a new call.
- `TestARouteMustSayWhoMayCallIt` no longer demands that a route says what it shows.
- Row 78 of `lab/promises` also lets a status wait for a change of its tenant's access. A partial answer to a change counts as no view of its crawl.
