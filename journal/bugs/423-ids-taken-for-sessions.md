# 423. An article's `newsid` is taken for a session

Status: partly mended
Still wrong: Pages that differ only in an id of 32 characters whose name ends in `sid` are one URL to `/cdx`, to the API's lists of captures and to pywb. Unless the name is a common one such as `newsid`, a block of one also covers all, and the link of an unsaved one shows another.

**Found by** an independent check of ordinary sites.

**Showed as** another article's text at the link of one that was never saved, and as all articles gone after a block of one. Their URLs were `?newsid=` and an MD5.

**Cause.** The index has pywb's keys, which drop `sid=` and 32 characters also from the end of a longer name.

**Fix.** Links, dates, TimeMaps and blocks compare such parameters themselves, if the name is known to be a thing's (`index.LostIDs`). Links first did so for every name but those of known sessions, and 32 of 42 links of a shop with `XTCsid` then got 404. Blocks also missed such pages, since a key turns `newsid=MD5&cat=1` into `newcat=1`. They now keep a known id, and also try a URL without any other. The keys must stay, since pywb computes them to look a URL up.

**Cost.** A block of `/show` also covers `/show?campusid=` with an MD5, as it would a session's.

**Test.** `TestAnIDWhoseNameEndsInSidTellsPagesApart` and `TestABlockOfOneIDSparesAnotherUnlessThatMayBeASessions` in `internal/coordinator/public`. The second has the expected failure. `TestNoNameThatEndsInSidLetsAPageEscapeItsBlock` is there too.
