# 1870. A credential in a rendered page's link gets no stand-in

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** the value of an HttpOnly cookie in the URLs of the WARC, the index, the log and the report. Since linked files are fetched from any host, another host got it too.

**Cause.** The worker and the renderer's own search hid credentials in links, but the search of the browser's final document did not.

**Fix.** `requests.link` and `requests.route`, through which every such URL passes, hide them.

**Test.** `TestACredentialInALinkThatTheBrowserFindsGetsItsStandIn` in `internal/renderer`.
