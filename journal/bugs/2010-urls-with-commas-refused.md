# 2010. A URL with a comma is refused as a seed

Status: mended

**Found by** an independent check.

**Showed as** 422 for one pasted URL with a comma, and for a newspaper's list of URLs like `/a/0,1518,123,00.html`. Format 11 took both.

**Cause.** Any separator inside most lines counted as a second reading, whatever followed it.

**Fix.** A text reads as a table only if its rows do not end as URLs do. One line alone is a URL, unless its path ends in a label. A note says that the separators were kept.

**Test.** `TestURLsWithSeparatorsOfTheirOwnNeedNoFormat` in `internal/crawl/seedfile`.
