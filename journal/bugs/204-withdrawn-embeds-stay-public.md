# 204. A withdrawn crawl's embeds stay public

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** the pictures, PDFs and frames of a deleted or private crawl, which stayed public without any fault for as long as another crawl ran, or a retry or a schedule held it.

**Cause.** One structure said what is kept and what is shown, and an empty list of embeds meant all of them.

**Fix.** A crawl that leaves a collection is unlisted whole, and exactly what others need is listed again ([133](../133-keeping-and-showing.md)). The leader does the same for what format 8 has left listed.

**Cost.** Needed embeds are missing until they are listed again, which is mostly before the call answers.

**Test.** `TestARunThatLeavesWhileAnotherRunsLeavesExactlyWhatThatNeeds` and the model, in `internal/faulttest`. `TestTheUpgradeMendsWhatFormat8HasListedWrongly` in `lab/e2e` starts from 059d430.
