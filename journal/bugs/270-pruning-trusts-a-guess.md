# 270. Pruning trusts a guess at which page is real

Status: mended

**Found by** an independent check of the fixes for [201](201-bad-capture-counts-as-good.md) and 505.

**Showed as** `keep_days` destroying a page's only real capture: one titled "Are you human?" in favour of a 404, and one headed "Coming soon:" between two soft 404s. The check's lead was right too: so it did between two paywalls of about the article's size.

**Cause.** A capture that looked bad could go for any that looked no worse, and one that looked good for any of its type and size.

**Fix.** A body goes only if a later capture has the same. `index.Worth` can forbid that, and never allows more. Seeds, their scripts' data, feeds and sitemaps are still thinned, since `keep_days` is for that. An edition needs an earlier and a later one with its title, type and about its size, and stays if those two are much more like each other than like it, by their words. Comparing sizes failed for paywalls that vary. A redirect gives way only to one with its status.

**Cost.** A page that is no seed and differs in every run, if only by a token, is never pruned, nor are the embeds of its run. Nor is a front page whose title always changes, or a feed from before format 8. Thinning an edition reads three records, so it is done for 1,000 of a run at most, and only for text. Three unrelated texts at a seed, all with one title and of like size, are taken for editions if they are as short as teasers ([280](280-keep-days-takes-article-beside-summaries.md)).

**Test.** `TestKeepDaysNeedNotRecogniseABadPage`, and for what must still go `TestKeepDaysTakesRepeatsAndTheEditionsOfAFrontPage`, in `internal/faulttest`.
