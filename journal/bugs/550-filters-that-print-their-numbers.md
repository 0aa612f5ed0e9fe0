# 550. Numbered filters that print their numbers do not end

Status: open
Still wrong: Filters that are numbered folders, on pages that print those numbers, are taken for a catalogue, and only a limit ends them.

**Found by** an independent check of the fix for bug 504, as a lead.

**Showed as** a crawl that still ran after 11,000 pages, for 14 filters such as `/shop/103/108/` whose pages print their paths. So it did at 059d430.

**Cause.** Each page has new numbers, as the listing of a journal's volume has.

**Fix.** One was built in db36cb46, and taken back. It stopped counting a URL's numbers once some levels in a row had offered all of their parent's names but their own. With two levels that shop ended after 1,029 pages, but a timetable from each stop to each other by way of a third lost 288 of 2,184 pages. With three, one with a fourth stop lost pages. Any such bound cuts some real tree, whose pages are the same until its leaves. A fix must first follow one way to its end.

**Cost.** None.

**Test.** `TestNumberedFiltersEndAlthoughPagesPrintThem` in `internal/web/novelty` is expected to fail.
