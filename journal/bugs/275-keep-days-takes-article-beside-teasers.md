# 275. `keep_days` takes a watched article beside changing teasers

Status: mended

**Found by** an independent check of the fix for 270.

**Showed as** the loss of a seed's only real capture between two paywalls, on a site with 20 changing headlines on each page.

**Cause.** Editions were compared by the words of their whole markup, in which the headlines outweighed the article.

**Fix.** Pages are also compared by their text outside links, `nav`, `aside`, `footer`, scripts and styles. An edition stays if the site has gone back by either measure.

**Cost.** More editions stay. For changing text that is outside all of those, see [280](280-keep-days-takes-article-beside-summaries.md).

**Test.** The case "beside teasers" of `TestKeepDaysNeedNotRecogniseABadPage` in `internal/faulttest`.
