# 259. jQuery's JSONP does not replay a bare text

Status: a limit

In View, jQuery's JSONP does not replay if its data is a bare text, although it is saved. It does by a link to cite. [docs/limits.md](../../docs/limits.md#other-tools) says so.

**Found by** an independent check of clients and connectors.

**Showed as** a page without its data, in View and by its link to cite, where the answer was `jQuery123_456("data")`. A list does replay by that link.

**Cause.** The callback has a new name at each visit. The viewer puts that into the answer only before a list or an object.

**Fix.** For links to cite, our part of the service worker puts the name into an answer that begins with the saved one, or with Express's test for it. View reads the WACZ without us, so only ReplayWeb.page can mend that.

**Cost.** None.

**Test.** `TestALinkToCiteIsReplayedInABrowserAtAnOriginOfItsOwn` in `lab/e2e`, for links to cite.
