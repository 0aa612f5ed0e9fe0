# 2335. A gallery that a form pages through ends early, without a warning

Status: mended

**Found by** an independent check.

**Showed as** 10 saved URLs of a list of 120 pages, under `posts: all`. The pages differed only in where their links led.

**Cause.** A pager was taken to be at its end once a page repeated an earlier one's text.

**Fix.** A page is new if its text or its links are.

**Cost.** If a list's last page offers a next one, and has a link that differs in each answer, the pager goes on until a bound ends it.

**Test.** `TestALongListOfPostbacksThatIsWholeWarnsOfNothing` in `internal/renderer`.
