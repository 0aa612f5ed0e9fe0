# 547. Votes and ratings are cast

Status: mended

**Found by** an independent check of the fix for bug 505.

**Showed as** 11 of 11 links with labels such as "3 stars" and "Cast your vote" being followed.

**Cause.** Nearly any label of two words passed for a record's title.

**Fix.** A link is a record only if its label or its URL speaks of an assembly's business, and neither asks for a vote or names a poll (`urlwords/votes.go`).

**Cost.** Records of votes without any of those words, which are mostly English, are left out with a warning.

**Test.** `TestAVoteIsARecordOnlyIfItIsAnAssemblys` in `internal/crawl`. Its forerunner had demanded that `/vote/12` be followed if it is labelled "Vote 12".
