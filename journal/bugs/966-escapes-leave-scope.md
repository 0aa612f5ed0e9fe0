# 966. Prefixes and patterns go by the spelling of escapes

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** 1 of 9 pages of `/новости/` with the scope `prefix`, and an exclusion that excluded nothing, on a site that writes `%d0%bd` as WordPress does.

**Cause.** Both compared bytes, and a typed seed gets capitals.

**Fix.** Prefixes are compared in one spelling. A pattern with `%` or `~` is also tried on a URL with its escapes in capitals and in small letters, and without needless ones. URLs are still fetched as they are written.

**Cost.** Such a pattern can run up to five times on a URL with escapes.

**Test.** `TestPrefixesAndPatternsDoNotGoByTheSpellingOfEscapes` in `internal/crawl`.
