# 261. A watch leaves its seed's data to the collection if its type is vague

Status: mended

**Found by** an independent check of the clients.

**Showed as** a run that missed a new article which its seed listed in JSONP or CSV, or in data without a type.

**Cause.** Only JSON, XML, HTML and plain text counted as a seed's data. All else was an embed, and fetched once in `embeds_s`.

**Fix.** Tables, Markdown, YAML and the like count too. So does a script, an octet stream or a response without a type, unless its URL is named like another kind of file. A file such as `news.js` cannot be told from code, and goes by `embeds_s` as the manual says.

**Cost.** A seed's scripts and fonts whose URLs have no extension are fetched in each run.

**Test.** `TestAWatchFetchesItsSeedsDataAgainWhateverItsType` in `internal/faulttest`.
