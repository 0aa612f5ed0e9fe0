# 5264. A list whose rows tick and have two buttons loses some data

Status: mended

**Found by** a second independent check of the fixes to capture.

**Showed as** 1 to 8 of 30 files missing, with the warning `click_not_followed`. Format 14 saved them all.

**Cause.** Since 4409 a row's text is part of its button's key. The texts are read anew after a press of another control, which the row's other button is. So all rows became new controls.

**Fix.** The browser learns which words of a row change by themselves, and those no longer make it another row. It watches a list for a second before the first press. It also learns from numbers that change at the press of a button in the same rows. A number that moves further than the time explains makes a new row all the same.

At first the press of any list's button taught that, and no step was too large. An independent check then lost 10 of 15 files at a table with a button for each year, and at a board of departures.

Reading the rows anew only after a press outside them would not do: each tab or other button would still renew all rows. To ignore all digits would lose the pages of a list whose rows are "Lot 1" to "Lot 30".

**Cost.** A page with such a list runs for 1.1 s more on its own clock.

**Test.** Four cases of `TestACrawlGetsWhatAReaderCanReach`, in Chromium.
