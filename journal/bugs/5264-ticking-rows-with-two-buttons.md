# 5264. A list whose rows tick and have two buttons loses some data

Status: open

**Found by** a second independent check of the fixes to capture.

**Showed as** 1 to 8 of 30 files missing, with the warning `click_not_followed`. Format 14 saved them all.

**Cause.** Since 4409 a row's text is part of its button's key. The texts are read anew after a press of another control, which the row's other button is. So all rows become new controls.

**Fix.** None. The fix of 4409 stays, since it ended a silent loss at any list with a pager. Reading the rows anew only after a press outside them should mend this.

**Cost.** None.

**Test.** `lab/bugs/scripts/capture/5264-ticking_rows_with_two_buttons.py` is expected to fail.
