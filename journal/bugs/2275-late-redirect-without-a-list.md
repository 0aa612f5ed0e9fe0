# 2275. A seed that redirects late makes a crawl without a list read its pages again

Status: open
Still wrong: A crawl of up to 1,000 seeds reads its saved pages again when a seed redirects to another site.

**Found** while mending [2049](2049-redirected-seed-rereads-all.md), of which it is the rest.

**Cause.** Without a list the workers judge the scope, and the holder never sees a link that is out of scope. So its frontier cannot keep such links. The seeds are asked for first, so few pages are read again, unless a seed answers only after a long outage.

**Fix.** None was attempted. Every small crawl would pay if its workers sent all links to the holder.

**Test.** `TestARedirectedSeedOfACrawlWithoutAListHasNoUnrelatedPageReadAgain` in `internal/partition` is expected to fail. It counts the pages that are read again.
