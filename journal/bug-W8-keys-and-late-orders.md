# W8: a key made a second crawl, a late order undid a newer one, and a deleted crawl came back

| how it showed | cause | fix | test |
|---|---|---|---|
| A copy of a `POST` made a second crawl once the first was deleted | Deleting a crawl deleted its `Idempotency-Key` | The key stays for its day, and a copy gets 404 | `TestAKeyMakesNoSecondCrawlAfterTheFirstIsDeleted` |
| At the design target a key lasted for under three hours | Only 500,000 were kept | None goes early. Each counts against its tenant's bytes in the ledger, so a tenant gets 429 beyond two million a day | `TestAFloodOfIdempotencyKeysExpiresNoneEarlyAndIsRefused` |
| A late copy undid a newer change of a tenant's limits or token, or of a host | The operator's calls took no keys, and the dashboard sent none | They take them now. The client and the dashboard send them, and repeat the call until it is answered | `TestALateCopyOfAnOperatorsOrderUndoesNothing` |
| A leader that froze for over an hour while it retired a crawl stored its record after it had been deleted | The ledger forgot the deletion after an hour | A leader notes in the ledger which records it is about to store. Unless that same term says that it is done, the crawl's deletion is never forgotten | `TestALeaderThatThawsHoursLaterBringsNoDeletedCrawlBack` |
| A late copy took effect after 64 later changes of its crawl | The record holds only 64 keys | A key that leaves the record stays in the ledger for another day, and counts as the others do | `TestAChangesKeyOutlastsAnyNumberOfLaterOnesAndThenExpires` |

A late copy that has no key cannot be told from a new order, and still takes effect (`TestALateChangeWithoutAKeyUndoesNothing`, expected to fail).
No server can mend that. Take a user who suspends a crawl, resumes it and suspends it again, and one who only suspends and resumes it, but whose first call a proxy delivers once more.
We get the same bytes at the same times, and the first crawl must end up suspended, the second running. Only something that the caller adds can tell them apart, and the API lets it leave that out.
To demand a key would refuse every plain `curl`. Our own client and dashboard always send one.

**Cost.** Keys take the coordinators' memory for a whole day: by estimate, 2 to 3 GiB if 50 crawls a second all have one. `--keep-keys` shortens that.
Retiring takes one more transaction for each 128 crawls, and a leader that dies in the middle leaves a small key for each of its batch.

**Checked independently.** That added the last row, and a test of the dashboard's repeats, `TestAnOrderThatGetsNoAnswerIsRepeatedUnderItsKey`. Each test failed with its fix taken out.
A day's 4.3 million keys took 1.5 GiB in the ledger's state alone, without etcd's index. Looking for the expired ones among them held up every change on the leader for 2 s each minute, on a busy machine. They are now indexed by age, and it takes 8 ms.
A coordinator that starts must still load them all, and each of the witness's snapshots has them; neither has been timed at that size.
