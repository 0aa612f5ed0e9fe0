# 4409. Pagers are given up, equal buttons are pressed once, and files in new windows are lost

Status: mended

**Found by** an independent check of capture.

**Showed as** 8 of 8 files missing behind a pager, 11 of 20 behind the buttons of rows, 9 of 10 behind a menu, and 3 of 3 in new windows.

**Cause.** Only a new link or request renewed the patience. A control was known by its label alone. A button was never pressed again after a choice that had done nothing. Only the top window's `open(url)` was noticed.

**Fix.** A new text renews the patience. A row's text is part of its button's key. A button beside a menu is pressed after each option. Chromium's own event tells of every new window, and a stand-in takes the place of an empty one.

**Cost.** More clicks on pages with long lists of questions, within the same bounds.

**Test.** `TestACrawlGetsWhatAReaderCanReach`, in Chromium.
