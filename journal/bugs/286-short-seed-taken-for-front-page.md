# 286. `keep_days` takes a short text at a seed for a teaser

Status: mended

**Found by** trying what the fix for [280](280-keep-days-takes-article-beside-summaries.md) had left.

**Showed as** the loss of a seed's one sentence, between a paywall and a parked domain with the same title. A feed likewise lost whole articles whose own pages were paywalled or gone.

**Cause.** Pruning guessed that short texts, and those of feeds, were copies of other pages. Nothing in the three captures tells that.

**Fix.** It looks. An edition goes only if the next is the same, piece for piece, apart from teasers, and each dropped or added teaser is found in its own article. A page that is itself thinned out cannot vouch for another.

A first fix let up to 70 figures differ, and 25 more for each dropped teaser. Independent checks then lost tables of rates, percentages, ticks and icons. Those allowances are gone: [144](../144-when-an-edition-may-go.md) has the reasons.

**Cost.** A front page stays if it has a counter, a token in a script or links in a new order, or drops a summary that is in no saved article. So does any edition over 3.5 MiB. Pruning reads the pages whose teasers have gone, up to 20,000 for a run.

**Test.** `TestKeepDaysLeavesASeedsTextThatIsAsShortAsATeaser`, `TestKeepDaysLeavesEachEditionOfASeedWithOneFigureOrIcon`, `TestKeepDaysLeavesTheEditionThatLacksSomethingOrFirstHasIt` and `TestKeepDaysTakesAnEditionOnlyIfItsTeasersAreInPagesThatStay` in `internal/faulttest`, and `teasers_test.go` in `internal/archive/collection`.
