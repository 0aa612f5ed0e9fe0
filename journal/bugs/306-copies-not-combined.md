# 306. Two damaged copies are not combined, and a lost segment takes many crawls

Status: mended

**Found by** an independent check of the known issues.

**Showed as** 40 of 41 pages with one wrong bit in each copy, and 31 of 60 crawls out of reach although the replica had their files.

**Cause.** Only whole pieces of up to 4 MiB were restored. The replica had no records.

**Fix.** Each stretch in which two copies differ is taken from either, until the piece's checksum passes. That needs no knowledge of records, so it serves indexes and imports too. The replica now has the catalog's segments, and restores them. Without a replica a segment still has only its twin.

**Cost.** Up to 1,023 checksums of a piece that cannot be mended. The leader lists the segments on both sides for at most a twentieth of its time, and a record that is not yet copied shows in the lag only if copying fails.

**Test.** `TestTwoCopiesThatAreDamagedUnderOneChecksumAreCombined` and `TestTheReplicaRestoresRecordsAndKeepsNoneOfADeletedCrawl` in `internal/coordinator/upkeep`.
