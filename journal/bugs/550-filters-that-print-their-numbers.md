# 550. Numbered filters that print their numbers do not end

Status: open
Still wrong: Filters that are numbered folders, on pages that print those numbers, are taken for a catalogue, and only a limit ends them.

**Found by** an independent check of the fix for bug 504, as a lead.

**Showed as** a crawl that still ran after 11,000 pages, for 14 filters such as `/shop/103/108/` whose pages print their paths. So it did at 059d430.

**Cause.** Each page has new numbers, as the listing of a journal's volume has.

**Fix.** None was tried. The same numbers in another order do not show a filter, since volume 1 has an issue 2 and volume 2 an issue 1.

**Cost.** None.

**Test.** `lab/bugs/scripts/sites/550-filters_that_print_their_numbers.py` is expected to fail.
