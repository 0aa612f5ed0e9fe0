# H2: a transaction that was too large was repeated for ever

**How it showed.** Two crawls with a megabyte of patterns each stopped every tenant's queue, a worker's commits, or admission. Nothing was logged.
Lists of patterns have since been bounded at 64 KiB, but 128 crawls with one such list each still made a commit of 8.4 MB, and the
records that an older release accepted were still there.

**Cause.** Every change of state wrote the whole spec again, transactions were cut by their number of crawls, and etcd's refusal was taken for passing trouble.

**Fix.** A spec of over 4 KiB has a key of its own, `spec/CRAWL`, which is written only when it changes. An old record moves its spec there at its next change.
Every decision on many crawls stops once it has written 1 MiB (`Tx.Full`), and leaves the rest to the next. A lane sends a larger transaction alone, and etcd
accepts enough for the largest old records. Anything beyond that is logged and refused with 422, and is not repeated. Specs no longer spend six bytes on `<`, `>` and `&`.

**Tests.** `TestAChangeOfStateDoesNotRewriteACrawlsPatterns`, `TestHugeRecordsOfAnOlderReleaseBlockNothing` and `TestAChangeThatIsTooLargeIsRefusedAndNotRepeated`
in `internal/ledger`, and `TestALargeTransactionTravelsAlone` in `ledger/kv`.

**Cost.** One more kind of key. Old records are read as they are.

**Checked independently.** The diff was read for decisions that could still exceed a transaction, and none was found.
