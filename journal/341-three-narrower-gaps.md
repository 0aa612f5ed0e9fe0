# 341. Borrowers' receipts, heirs, and a place for names

Three small decisions. None of the options that lost was built.

## A host's limit waits for borrowers
A holder confirmed a limit when it had recalled its turns, and its borrowers might not have heard yet ([2820](bugs/2820-limit-confirmed-before-borrowers-hear.md)).

| option | verdict |
|---|---|
| always wait 1.5 s after the receipts | Each limit of a busy host would take that long in a healthy cluster |
| the holder keeps back its next call to the gate | That call serves all the worker's crawls |
| **the coordinator asks the holders, as for a `PATCH`** | **Chosen** |

A holder answers when no borrower has a recall that it has yet to confirm. A crawl may recall turns without pause, so that moment need not come. But a borrower that has not heard stops after `timing.BorrowerStopsAfter`, and so the coordinator waits no longer than that. The same bound covers a holder that has died.

## Hand-overs count each other
Ninety releases that were decided at once all saw an empty heir ([2821](bugs/2821-hand-overs-overfill-a-worker.md)).

| option | verdict |
|---|---|
| each release depends on a key of its heir | A lane writes a key once in 50 ms, which was [bug 2782](bugs/2782-a-stopping-worker-hands-over-too-slowly.md) |
| the worker sends its releases in one request | Each crawl is ready at its own time, and two workers would still collide |
| **the coordinator counts what it has under way** | **Chosen.** It does not know what other coordinators have under way |

The heir with room for 15 now gets 15, where it got 90.

## A place for names
[Entry 278](278-a-name-is-written-and-a-cursor-is-not.md) asked only where a call's new word came from. Three reads whose digests are written in the page still made their place a cursor's, so a counter with a computed digest went untested ([2402](bugs/2402-counter-after-three-digests.md)).
Now a place is no cursor's while its last three words are all written. A list loses nothing by that, since at most its first cursor is written.

A page that computes all its digests still sends its counter. Its calls differ from those of a list that computes its cursors only in whether the last answer is used.

| to tell those apart | why it lost |
|---|---|
| a tripwire for each computed word | Such a list would cost a load for each batch, and a page has 12 loads |
| spare a computed word only after a scroll or a click | A page that fetches all its batches in a loop would be cut at those 12. So would one whose cursors are escaped in its answers |
