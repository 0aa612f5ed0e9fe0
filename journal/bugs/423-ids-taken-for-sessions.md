# 423. An article's `newsid` is taken for a session

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** another article's text at the link of one that was never saved, and as all articles gone after a block of one. Their URLs were `?newsid=` and an MD5.

**Cause.** The index has pywb's keys, which drop `sid=` and 32 characters also from the end of a longer name.

**Fix.** Links, dates and TimeMaps take a capture only if its URL is a spelling of the one that was asked for (`index.SamePage`). Otherwise they answer 404, and offer the similar capture. See [175](../175-one-exact-address.md). Blocks still cover such URLs unless the name is known to be a thing's, and a block's answer names the URLs that it covers. The keys must stay, since pywb computes them to look a URL up.

**Cost.** One more click at a shop whose session id has an unlisted name, such as `XTCsid`. A block of `/show` also covers `/show?campusid=` with an MD5.

**Test.** `TestAURLNeverGetsTheBodyOfAnotherButIsOfferedIt`, `TestABlockSaysHowManyCapturesItCovers` and `TestNoNameThatEndsInSidLetsAPageEscapeItsBlock` in `internal/coordinator/public`.
