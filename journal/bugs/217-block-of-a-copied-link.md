# 217. A block of one of the archive's own links blocks nothing

Status: mended

**Found by** an independent check of collections. It is the rest of 208.

**Showed as** 201 for a link that went on serving its page: one that was copied from within a replayed page, or one at another coordinator's public address.

**Cause.** Only `/TENANT/NAME/` at the host of `--public-url` counted as the archive's. Anything else was blocked as a site's URL.

**Fix.** `Origin.Cited` reads the viewer's paths with the functions that serve them. A coordinator can be reached under any name, so a link at another host is ours if it names a collection that exists, and either goes on with a whole URL or differs from the public URL only in its port or a subdomain.

**Cost.** A site's URL of just that shape cannot be blocked as it stands, but can by its own link in the archive. A link under an unrelated name from which someone has removed the page's `http://` is still taken for a site's URL, since `city.test/city/news/2020/story.html` looks the same.

**Test.** `TestABlockTakesEveryLinkOfTheArchiveForItsPageAndNoSitesURL` in `internal/coordinator/public`.
