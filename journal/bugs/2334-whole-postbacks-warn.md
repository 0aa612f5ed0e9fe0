# 2334. A long list of postbacks warns although it is whole

Status: mended

**Found by** an independent check.

**Showed as** `click_not_followed`, after all 125 pages of a list had been saved under `posts: all`.

**Cause.** Each page had a link "Next" of its own. The tour wanted to click the earlier ones again, and a long list is not loaded again for that.

**Fix.** A pager's control is done once its form has led to a page that lacks it.

**Cost.** None.

**Test.** `TestALongListOfPostbacksThatIsWholeWarnsOfNothing` in `internal/renderer`.
