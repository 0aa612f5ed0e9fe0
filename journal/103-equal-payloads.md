# 103. Equal payloads within a crawl are still stored twice

A payload that a crawl has saved under another URL could become a `revisit`. We measured what that would save, and did not build it.

| | URLs with an earlier payload | of the archive's bytes |
|---|---|---|
| the lab's MediaWiki, 166 URLs | 22% | 0.1% |
| six other sites of `lab/sites`, 166 URLs together | 1% | 0.0% |
| the manuals of PostgreSQL, Django, GIMP and Python; WordPress's files | 0% to 5% | 0.0% to 0.8% |
| the manual of pandas | 4% | 11% |
| Apache's manual, and Debian's handbook, in all their languages | 67%; 51% | 52%; 62% |

The first two rows are from the digests in `fairshare crawl --browser off -o x.cdxj`, of at most 40 s each. The others count the files of Debian 12's packages, with links followed, and allow a kilobyte for a URL's headers. None is a sample of the web.

So most sites gain nothing, and those that copy their pictures or pages for each language gain half. Against that:
- Borrowers write records, and only the holder could know all of a crawl's digests. A giant has too many for its memory.
- A revisit may name only a record that is committed and has been [read and found sound](39-revisits-and-retries.md#store-1-a-revisit-could-name-an-original-that-was-already-lost), which is a request to the store for each.
- Our revisits name their own URL. Lookups, downloads with originals and thinning rely on that.
- One of WASAPI's files would no longer replay by itself.

Other names of a page are [fetched only once](51-other-names-and-actions.md) already. If a library's real crawls show more than a few percent, begin with large payloads that the holder fetched itself.
