# 218. A block of a shortened link under another name covers nothing

Status: mended

**Found by** an independent check of the fix for [217](217-block-of-a-copied-link.md).

**Showed as** a block of `https://other-name/TENANT/COLLECTION/2020/example.org/story` that was filed for that very address, so the page stayed public.

**Cause.** Under a host that the cluster does not know, only `http://` within the path marked a link as the archive's. Links work without it, too.

**Fix.** So does a whole timestamp before a name with a dot, or any timestamp before a host's name and a slash. The collection must exist, as before.

**Cost.** None. Under an unknown host, `/2020/example.org` cannot be told from a site's own `/2020/story.html`, and is taken as given. The archive makes no such link.

**Test.** `TestABlockTakesEveryLinkOfTheArchiveForItsPageAndNoSitesURL` in `internal/coordinator/public`.
