# 3050. A picture that is not read again hides its host's sitemap

Status: mended

**Found by** an independent check, which compared crawls with those of format 13. No release had it.

**Shows as** missing pages in a crawl with `max_depth`. A page has `<a href="//img.example.org/1.png"><img src="//img.example.org/1.png"></a>`, and nothing else links to that host. The pages in the host's sitemap were not saved. A link alone brought them.

**Cause.** Reading a picture again finds no links, so the crawl spares itself that. But the reading also told the frontier of the better way to the host's robots.txt.

**Fix.** A way whose reading is spared still counts for the robots.txt. Without `max_depth` the link does not bring the sitemap, as in format 13.

**Test.** `TestTheSitemapOfAPicturesHostIsReadAlthoughThePictureIsNotReadAgain` in `internal/partition`.
