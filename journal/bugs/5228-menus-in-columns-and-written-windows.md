# 5228. Files are lost behind a menu in another column, and in a window that is written

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** 7 of 8 files missing, in silence.

**Cause.** A button looked only two levels up for its menu, and the stand-in for a window dropped what was written into it.

**Fix.** It looks three levels up, and the first frame or picture that is written counts as the window's address.

**Cost.** None.

**Test.** `TestACrawlGetsWhatAReaderCanReach`.
