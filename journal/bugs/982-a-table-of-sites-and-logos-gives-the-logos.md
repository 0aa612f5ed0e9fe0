# 982. A table of sites and their logos gives the logos as seeds

Status: mended

**Found by** an independent check of the fix of 513.

**Showed as** the second column taken from a `Website,Logo URL` table whose sites have no scheme.

**Cause.** Between headings of equal rank, full URLs count for more than bare names.

**Fix.** A column of pictures, social links or copies, and a vaguely named one beside *Website* or *Homepage*, is taken only if it has twice as many seeds as the other. Otherwise the table is refused, with the advice to call a column *Seed*.

**Cost.** A table that did mean the second column needs that heading. The headings are known in English only.

**Test.** `TestFullURLsBesideTheSitesNamesAreNotTakenForTheSeeds` in `internal/crawl/seedfile`.
