# 421. A space after a closing quote loses a row of seeds

Status: mended

**Found by** an independent check of fixes.

**Showed as** one seed for the two rows `"A";http://a.org/;"x" ` and `"B";http://b.org/;"y"`, and as the seed `http://a.org/%22` for `"http://a.org/" ,"x"`. The title `"Best" news` lost its own row if the next began with a quote. None gave a note.

**Cause.** A quote with anything after it does not close its cell. The fix of [968](968-seed-rows-swallowed.md) noticed that only if the swallowed part of the next row had the seed.

**Fix.** A first fix mended spaces after quotes, and still misread 87 of 4,111 untidy tables. Now no quote is mended: a row must be what writing its cells again would give. A text that reads both as a list and as a table needs its format named. See [183](../183-no-seed-vanishes.md).

**Cost.** A space after a closing quote gets 422, and so does a list whose lines read as a table too, until it is called a list.

**Test.** `TestEachURLOfAnUntidyTableGivesASeedANoteOrAnError` and `TestATextThatReadsBothWaysIsReadAsItsUserSays` in `internal/crawl/seedfile`.
