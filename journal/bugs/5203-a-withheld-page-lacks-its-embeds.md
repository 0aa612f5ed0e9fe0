# 5203. A withheld page lacks its own embeds

Status: partly mended

**Found by** an independent check of the fix of [4308](4308-scripts-load-withheld-captures.md), which had caused it.

**Showed as** a missing picture and a missing frame for a signed-in reader, if their hosts were seeds too. So an admin released what they had not seen.

**Cause.** A booth refused all that lay at another seed's domain, and any HTML of another host that was not fetched as an embed. But a record names only the first way to a URL, which may be a seed. And a frame that is a page's only content counts as a redirect.

**Fix.** A booth at a seed's domain now gets what its host's pages embed. The evidence is the way that the record names, or an embed in the saved page. A link is none, and a redirect only if it is embedded itself. A booth elsewhere gets nothing more, since a stranger's page could name whatever it wants to read.

**What remains.** There is no evidence for a file at another seed's domain that was first met elsewhere, and that the page does not name, such as one that a script asks for. An import has no seeds, so nothing tells its own pages from strangers', and they lack their frames of other hosts.

**Cost.** Such a request reads the page that asks. One seed's page can read a page of another seed of its crawl by framing it.

**Test.** `TestAWithheldPageGetsWhatItEmbedsFromOtherSeedsButNothingElse` in `coordinator/public`, and `TestAWithheldPageShowsItsPictureAndFrameFromOtherSeeds` in `lab/e2e`. `TestAWithheldImportsPageGetsItsFrameFromAnotherHost` shows what remains.
