# 4408. Links to routes and labels of files are misread

Status: mended

**Found by** an independent check of capture.

**Showed as** 6 of 6 records missing behind links such as `/catalogue/#/record/7`, and 4 of 4 files behind `Minutes <span>(PDF)</span>`.

**Cause.** A link lost its fragment, and a render dropped the routes of any other document. Only a link's first piece of text was judged.

**Fix.** Such a route is offered for a render at once, and parked if its document is not saved yet (`rendering/linked.go`). It follows the document's redirects. Carrying the route in the document's link was rejected, since the frontier keeps only the first link to a URL. Letting it wait as an open page was rejected, since 16 such routes would stop all rendering. All of a link's text is judged, and the name of its icon.

**Cost.** One call to a renderer for each route that comes early. In a divided crawl, a route whose document belongs to another part is not run, and warns `not_rendered`.

**Test.** `TestALinkedRouteWaitsForItsDocumentAlsoUnderANewHolder`, and `TestACrawlGetsWhatAReaderCanReach`, in Chromium.
