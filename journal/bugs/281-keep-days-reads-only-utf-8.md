# 281. `keep_days` takes a watched article that is not in UTF-8

Status: mended

**Found by** an independent check of collections.

**Showed as** the loss of a seed's only real capture between two paywalls, in windows-1251 and ISO-8859-7.

**Cause.** Editions were compared without being decoded, and every byte that was not UTF-8 parted words.

**Fix.** They are decoded as their header or page says. Bytes of an unknown encoding count as letters.

**Cost.** None.

**Test.** `TestKeepDaysReadsAPageInAnyEncoding` in `internal/faulttest`.
