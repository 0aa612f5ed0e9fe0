# 4206. After a restart the replica lacks records for minutes, at a lag of 0

Status: mended

**Found by** an independent check of operating.

**Showed as** no record reaching the replica for 98 to 145 s after a restart, while `verify` called the crawl sound there. When the store then lost its records, none of 22 pages could be read.

**Cause.** One loop both compared and copied the records. It rested for 20 times as long as its last pass, which had waited 5 to 15 s for the baton. The records counted as arrived during the rest. Backlogs had the same loop.

**Fix.** A second loop copies what each change of the catalog, or of a backlog, has added. The lag counts from that change, and from a term's start until its first comparison. `verify` copies the crawl's record, or else counts nothing as sound in the replica. A rest goes by the shorter of two passes.

**Cost.** One short listing of the store for each second in which the catalog changes. A new leader shows a lag while its first comparison takes over 3 s.

**Test.** `TestARecordReachesTheReplicaWithinSecondsHoweverSlowlyThatLists` and `TestAReplicaThatLacksARecordShowsALagAndIsNotCalledSound` in `internal/coordinator/upkeep`.
