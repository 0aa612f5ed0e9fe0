# 5220. A list with two pagers stops at its second page

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** 13 of 15 pages missing, in silence.

**Cause.** The fix of 4409 put "Page 2 of 15" into the key of each button that occurs twice, so every page had a new way back.

**Fix.** Only three or more such buttons are rows, and their texts are read anew only after a press of another control.

**Cost.** The buttons of a list with two rows to a page are pressed once.

**Test.** `TestACrawlGetsWhatAReaderCanReach`.
