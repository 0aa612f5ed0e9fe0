# 803. A gallery, a close button or a killed browser costs a page's render

Status: mended

**Found by** an independent check of capture.

**Showed as** none of five stories on such pages, and 27 of 30 after three kills.

**Cause.** Stand-ins for pictures are SVGs, which cost Chromium much CPU. A script may close the window. A stopped page gets no further round.

**Fix.** The stand-in is a PNG, and `window.close` does nothing. A page whose browser dies within the bounds, or hangs for 10 s without working, is run again at once, three times in all. One that was stopped gets its next round if it has missed something.

**Cost.** A page that crashes its browser, or is stopped in each round, takes more turns. Its tenant pays for them.

**Test.** `TestAGalleryWhosePicturesAreYetToComeIsRendered`, `TestNoHarmlessHabitCostsAPageItsLinks` and `TestABrowserThatIsKilledSaysThatItDied` in `internal/renderer/browser`. `TestAPageIsBlamedOnlyOnceSeveralBrowsersHaveDiedOfIt` in `internal/renderer`.
