# S2: paused downloads filled a coordinator's memory

**How it showed.** Three tenants each opened 64 downloads, and stopped reading. The coordinator, which also holds the ledger, grew by 4.9 GiB.

**The cause.** Each download held three spans of 4 MiB for as long as its client took. Downloads were bounded for each tenant, but not in sum.

**The fix.** All of a coordinator's downloads keep their spans in one cache, and share a bound on the bytes that are on their way from the store (`archive.Share`). A download itself keeps only 256 KiB.
One that finds its span gone reads it again. We did not choose a bound on the number of downloads, since paused ones could then have kept all others out.

**Test.** `TestPausedReadersShareOneBoundAndGoOnWhereTheyWere`.

**The cost.** The bound is 256 MiB, which is up to four times that resident. One more copy of each byte. With more than about forty slow downloads at one coordinator, a span can be read up to sixteen times.

**Checked independently,** by review of eviction, seeks and failed reads, and by giving each download its own spans again, which fails the test.
