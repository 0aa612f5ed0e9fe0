# 5421. Data that was refused once is listed as a change

Status: mended

**Found by** an independent check of the fix of [5202](5202-an-alert-beside-a-missing-script.md). No release had it.

**Showed as** an alert that was listed as removed and added again, because `/ajax.php?action=alert` was refused once, and `/ajax.php?action=count` always.

**Cause.** A run recorded what it lacked without the queries, so both runs had lacked `/ajax.php`.

**Fix.** A run records whole names. Two names with one path count as one only if the other run got nothing at that path.

**Cost.** None.

**Test.** `TestARunLacksNoMoreThanAnotherUnlessThatHadWhatItLacks`.
