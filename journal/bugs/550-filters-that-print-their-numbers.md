# 550. Numbered filters that print their numbers do not end

Status: mended

**Found by** an independent check of the fix for bug 504, as a lead.

**Showed as** a crawl that still ran after 11,000 pages, for 14 filters such as `/shop/103/108/` whose pages print their paths. So it did at 059d430.

**Cause.** Each page has new numbers, as the listing of a journal's volume has.

**Fix.** A first one was built in db36cb46, and taken back. It stopped counting a URL's numbers once some levels in a row had offered all of their parent's names but their own. With two levels that shop ended after 1,029 pages, but a timetable from each stop to each other by way of a third lost 288 of 2,184 pages. With three, one with a fourth stop lost pages. Any such bound cuts some real tree, whose pages are the same until its leaves.
So ways are now followed to their ends first (`web/novelty/trees.go`). Once three levels have offered the same numbered folders, 32 links go ahead of the queue as scouts. The tree loses its further folders, with a warning, only if 24 of them have ended on its ninth level or deeper, where the forks on their ways imply 50,000 folders, and nothing below its third has had new words, a new picture or a new file. With half as many scouts, that shop ended after 1,100 to 1,600 requests in simulation, and after 7,294 in one real crawl. But without the bound on its width, a real tree of two folders on nine levels then kept 20 files where it had kept 61. The trees and timetables that the first fix had cut keep their pages.

**Cost.** A real tree of that size loses pages, with a warning, if no scout meets a leaf with content: one in 1,000 if a quarter of its leaves have some, and one in 12 if a tenth have. Filters that bring anything new below their third level, and fewer than nine of them, are followed to their end.

**Test.** `TestNumberedFiltersEndAlthoughPagesPrintThem`, `TestATreeAsDeepAsATrapIsAllSavedIfItsLeavesAreNew` and `TestTreesAndTimetablesWhoseFoldersHaveTheSameNumbersAreAllSaved` in `internal/web/novelty`. The first had given each page with all filters a text of its own, which made its shop a real tree. It no longer does.
