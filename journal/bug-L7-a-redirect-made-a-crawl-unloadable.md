# L7: one redirect paused a crawl as damaged, for good

**How it showed.** A seed redirected to `http://a%E2%89%A0b.test/`. At its next resume, `PATCH` or change of holder the crawl was paused with `damaged_state`, and its frontier was out of reach.

**The cause.** The URL library turned that name into Punycode, and then refused its own result. The target was committed as a seed, every holder normalised the seeds again, and a failure counted as damage.

**The fix.** `weburl` now reads credentials and names itself, with the standard's rules for international names, and accepts an odd authority only if it normalises to itself.
A stored seed that is no URL any more is left out of the scope, so no later change of those rules can do the same. A crawl that is stuck already needs only a resume.

The other things that a site can put into a log were read for the same fault. Robots rules that cannot be decoded are fetched again, cookies and URLs are ASCII, and none is judged again on loading.

**Tests.** `TestNoRedirectMakesACrawlUnloadable`. The examples, the random test and the fuzz target of `weburl` now also check that every URL normalises to itself.

**The cost.** None in formats. Names such as `a.+0`, which the library took for addresses, are now names, as the standard says.

**Checked independently** on real processes. f72ae09 left a crawl paused with 12 of 62 pages. This release, started on the same data, finished it after one resume, with one record of each URL.
Of 245,000 random authorities, none that the old library accepted is now refused or spelt differently.
