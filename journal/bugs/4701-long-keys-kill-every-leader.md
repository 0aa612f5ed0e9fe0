# 4701. Pages with a long form make every leader panic

Status: mended

**Found by** an independent check of crashes and bulkheads.

**Showed as** about 40 panics a minute after four crawls of pages that post 4,000 Japanese characters, until their collection was deleted. One import of 3.6 MiB stored over 1,500 MiB.

**Cause.** A key of 32 KiB filled an inner block of a table by itself. So n such keys made n levels. A level is stored in one byte, so level 256 was read as a leaf. The merge panicked on its rows, in a goroutine without a `recover`.

**Fix.** An inner block has at least four children. Stored tall tables are read whole, and what earlier formats have merged from them is made again ([journal 440](../440-tall-tables.md)). A panic in the work on a tenant's data fails only that work ([journal 441](../441-containing-panics.md)).

**Cost.** One byte for each leaf. After the upgrade, the leader reads the record of each crawl in each collection once. A node reads about three blocks for each large file when it first opens a volume of an earlier format.

**Test.** `TestRowsOfAnySizeMakeALowTreeThatGivesThemBack`, `FuzzTable` and `TestATallTableOfFormat14IsReadWhole` in `internal/archive/index`; `TestWhatFormat14HasMergedFromATallTableIsNotBelieved` in `internal/archive`; `TestAPanicInOneTenantsMergeFailsOnlyThatAndRests` in `internal/coordinator/upkeep`.
