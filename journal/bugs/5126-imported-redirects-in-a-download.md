# 5126. The download of an imported site lacks the files behind its redirects

Status: mended

**Found by** an independent check of the clients.

**Showed as** a WACZ with three redirects to another host, and none of their targets.

**Cause.** The plan followed a redirect by its hops, which say nothing in an import. It mended them only for a capture that was not chosen.

**Fix.** Each redirect that a page embeds is followed, whether or not it is chosen. Any other imported redirect of the site, or to which it links as to a file, is followed as far as it leads to a file.

**Cost.** The plan reads each imported redirect of the site. The download can have a redirect of another host that leads to a page.

**Test.** `TestTheDownloadOfAnImportedSiteHasTheFilesBehindItsRedirects` in `internal/faulttest`.
