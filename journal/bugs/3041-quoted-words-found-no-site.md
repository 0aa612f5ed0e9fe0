# 3041. Words with quotes found no site

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** no sites for `"Gazette"`, although a site's title had just that. The public list links each subject to such a search.

**Cause.** The words were looked for in the metadata as JSON, where a quote has a backslash before it.

**Fix.** The words are spelt the same way.

**Cost.** None.

**Test.** `TestWordsWithQuotesAndBackslashesAreFound`, in `internal/crawl/site`.
