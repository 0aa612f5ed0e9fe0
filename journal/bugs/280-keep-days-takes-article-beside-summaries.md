# 280. `keep_days` takes a watched article beside other changing text

Status: mended

**Found by** trying what the fix for [275](275-keep-days-takes-article-beside-teasers.md) had left.

**Showed as** the loss of a seed's only real capture, if summaries or comments in plain elements changed more words than the article had. So it did if the text before and after it was unrelated.

**Cause.** Both measures compared whole pages, so enough change anywhere hid the article.

**Fix.** Two tests that other text cannot outweigh. An edition stays if the later one lacks more than 70 words of one passage, which is the text between two links that stand alone and have letters, or between two URLs of pages in JSON. Cutting at every such link and string lost articles with footnotes, photographs or blocks of data. It also stays if the earlier and the later one share a sentence of four words or more that it lacks. Feeds are exempt, since their articles have pages of their own.

Keeping every edition with any text of its own would need no number, but would thin no real front page.

**Cost.** A front page that has whole posts, or long tables that change, is no longer thinned. Text of up to 70 words between links, with no notice before and after it, was still taken for a teaser, until [286](286-short-seed-taken-for-front-page.md) replaced the first test.

**Test.** The cases "beside summaries" and "between any pages" of `TestKeepDaysNeedNotRecogniseABadPage` in `internal/faulttest`.
