# 423. An article's `newsid` is taken for a session

Status: partly mended
Still wrong: Pages that differ only in an id of 32 characters whose name ends in `sid` are one URL to `/cdx`, to the API's lists of captures and to pywb. A block of one covers all, unless the name is a common one such as `newsid`.

**Found by** an independent check of ordinary sites.

**Showed as** another article's text at the link of one that was never saved, and as all articles gone after a block of one. Their URLs were `?newsid=` and an MD5.

**Cause.** The index has pywb's keys, which drop `sid=` and 32 characters also from the end of a longer name.

**Fix.** Links, dates and TimeMaps compare such parameters themselves (`index.LostIDs`). A block does so only for names that are known to be a thing's: `XTCsid` is a session's, and a block that went by its value would leave the page public under every other. The keys must stay, since pywb computes them to look a URL up.

**Cost.** A link with an unsaved session under such a name gets 404, and no longer the page of another session. Those that end in `sessid`, and `osCsid`, still get it.

**Test.** `TestAnIDWhoseNameEndsInSidTellsPagesApart` and `TestABlockOfOneIDSparesAnotherUnlessThatMayBeASessions` in `internal/coordinator/public`. The second has the expected failure.
