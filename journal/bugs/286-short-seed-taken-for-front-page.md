# 286. `keep_days` takes a short text at a seed for a teaser

Status: open
Still wrong: `keep_days` takes a seed for a front page, and thins it, if its own text has at most 70 words between links and no notice comes both before and after it.

**Found by** trying what the fix for [280](280-keep-days-takes-article-beside-summaries.md) had left.

**Showed as** the loss of a seed's one sentence, between a paywall and a parked domain with the same title.

**Cause.** Nothing in the three captures tells them from the editions of a front page.

**Fix.** None. Keeping every edition with any text of its own would thin no front page, which is what `keep_days` is for.

**Cost.** None.

**Test.** `TestKeepDaysLeavesASeedsTextThatIsAsShortAsATeaser` in `internal/faulttest`.
