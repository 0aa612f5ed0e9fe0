# 2540. A divided crawl fetched shared fonts over one connection

Status: mended

**Found by** the lab's `national` with three parts, before any release had parts.

**Showed as** a crawl that saved 5 files a second with 30,000 pending, where the whole crawl had ended after 436 s. The whole crawl had used up to 137 connections at the host of the fonts.

**Cause.** A third party gets many connections only if many sites embed its files. A font is found in a style sheet, so the partition remembers whose page has embedded the sheet's host. When the sheet's host lay in another part, the fonts counted for no site.

**Fix.** The part that fetches an embed mails the page's host to the parts of that embed's own files (`internal/partition/embedders.go`). With 1,200 domains in eight parts, the fonts got 13 connections and the crawl ended after 93 s. Without the fix they got one, and it had not ended after 110 s. That is one run of each. To count a font for its seed would have needed no mail, but a thousand seeds of one site would then pass for a thousand sites.

**Cost.** Up to 256 small parcels for each commit. The evidence is only in memory, as in a whole crawl, so a new holder has only what arrives after it has begun.

**Test.** `TestAFontCountsForItsPageAlthoughAnotherPartHasFetchedTheStyleSheet` in `internal/partition`.
