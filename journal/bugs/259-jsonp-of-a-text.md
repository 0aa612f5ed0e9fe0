# 259. jQuery's JSONP does not replay a bare text

Status: open
Still wrong: jQuery's JSONP does not replay if its data is a bare text, although it is saved.

**Found by** an independent check of clients and connectors.

**Showed as** a page without its data, in View and by its link to cite, where the answer was `jQuery123_456("data")`. A list does replay by that link.

**Cause.** The callback has a new name at each visit. The viewer seems to put that into the answer only before a list or an object.

**Fix.** None yet. View reads the WACZ without us.

**Cost.** None.

**Test.** `TestALinkToCiteIsReplayedInABrowserAtAnOriginOfItsOwn` in `lab/e2e`, as a known bug.
