# 286. `keep_days` takes a short text at a seed for a teaser

Status: partly mended
Still wrong: `keep_days` thins a seed, such as a table of rates, whose editions differ only in icons or in up to 70 figures or single values, and 25 more repeated or hidden ones for each link to a saved page that has gone. Those of the editions between are lost.

**Found by** trying what the fix for [280](280-keep-days-takes-article-beside-summaries.md) had left.

**Showed as** the loss of a seed's one sentence, between a paywall and a parked domain with the same title. A feed likewise lost whole articles whose own pages were paywalled or gone.

**Cause.** Pruning guessed that short texts, and those of feeds, were copies of other pages. Nothing in the three captures tells that.

**Fix.** It looks. An edition goes only if every four words in a row that it has, and every shorter run, are in the next edition or in a sound capture of a page that it links to. That covers its attributes, comments and scripts too, apart from single words there, which are names and tokens. A page that is itself thinned out cannot vouch for another. The bound of 70 words, the search for passages and the exception for feeds are gone.

Figures and tokens may differ, or no page with a clock could ever go. An edition stays if over 70 of them have changed, plus 25 for each saved article that it drops, or if it alone shows over 70 different figures. At first only distinct figures in visible text counted. An independent check then lost tables of percentages, lists of URLs and data in JSON, so each value now counts in its place. Another lost tables of ticks and stars, which now count too, and of icons that only a `class` names, which do not.

**Cost.** A front page stays if a summary or headline that it drops is in no saved article, or if it names the weekday and is that day's last. So does any edition over 3.5 MiB. Pruning reads the pages whose teasers have gone, up to 20,000 for a run.

**Test.** `TestKeepDaysLeavesASeedsTextThatIsAsShortAsATeaser` and `TestKeepDaysTakesAnEditionOnlyIfItsTeasersAreInPagesThatStay` in `internal/faulttest`, and `phrases_test.go` in `internal/archive/collection`. There `TestAShortTableOfRatesSaysSomething` is expected to fail.
