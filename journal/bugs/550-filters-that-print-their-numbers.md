# 550. Numbered filters that print their numbers do not end

Status: mended

**Found by** an independent check of the fix for bug 504, as a lead.

**Showed as** a crawl that still ran after 11,000 pages, for 14 filters such as `/shop/103/108/` whose pages print their paths. So it did at 059d430.

**Cause.** Each page has new numbers, as the listing of a journal's volume has.

**Fix.** The same numbers in another order do not show a filter, since volume 1 has an issue 2 and volume 2 an issue 1. What a folder offers does (`novelty/folders.go`). The numbers in a URL stop counting once three levels in a row have offered all of their parent's names but their own. With two, a timetable from each stop to each other by way of a third lost 288 of 2,184 pages.

**Cost.** Every choice of three filters is still fetched, which is 24,000 pages for 30. Filters whose choice varies from page to page still look like a catalogue.

**Test.** `internal/web/novelty/folders_test.go`.
