# 550. Numbered filters that print their numbers do not end

Status: mended

**Found by** an independent check of the fix for bug 504, as a lead.

**Showed as** a crawl that still ran after 11,000 pages, for 14 filters such as `/shop/103/108/` whose pages print their paths. So it did at 059d430. Numbered relative links on such pages ran past 15,000.

**Cause.** Each page has new numbers, as the listing of a journal's volume has.

**Fix.** The same numbers in another order do not show a filter, since volume 1 has an issue 2 and volume 2 an issue 1. What a folder offers does (`novelty/folders.go`). The numbers in a URL stop counting once two levels in a row have offered all of their parent's names but their own, or five levels the very same names. One such level is a timetable, and four may be a tree.
Not counting the printed numbers of any folder was rejected, since a tree would then end after 1,000 folders.

**Cost.** Such a trap takes up to 3,000 requests with 30 filters or five relative links, and more with more. A real tree of five levels that are all numbered alike, and show nothing else that is new, is cut short with a warning. Filters whose choice varies from page to page still look like a catalogue.

**Test.** `internal/web/novelty/folders_test.go`.
