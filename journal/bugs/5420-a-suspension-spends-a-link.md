# 5420. A suspension throws away the held answer of a sample

Status: mended

**Found by** an independent check of the fix of [2645](2645-teaser-without-a-warning.md). No release had it.

**Showed as** a link that works once, saved as "expired" after the crawl was resumed.

**Cause.** The newcomer's answer is in no commit while a known visitor asks.

**Fix.** A suspension, a cancel or a hand-over saves the held answers as they are. If their host has shown a teaser, the crawl warns of each.

**Cost.** Such a page is not compared. A crash, or a second request that outlasts the suspension, still costs the first answer, as it costs any that is not committed.

**Test.** `TestASuspensionBetweenASamplesTwoRequestsKeepsTheFirstAnswer` in `lab/e2e`.
