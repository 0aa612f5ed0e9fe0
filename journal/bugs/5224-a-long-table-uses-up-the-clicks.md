# 5224. A long table uses up the clicks

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** two tabs that were never pressed, beside a table of 500 pages.

**Cause.** Since 4409 a new text renews the patience, and the pager kept its turn.

**Fix.** After 24 clicks that show only text, a family waits for the page's other controls.

**Cost.** Such a table still warns `click_not_followed`, since its last pages are not reached.

**Test.** `TestAPagerThatShowsOnlyTextLetsOtherControlsGoFirst`.
