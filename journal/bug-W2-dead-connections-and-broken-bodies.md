# W2: dead connections cost pages, broken chunks got one try, and long downloads were cut

**Kept connections.** All three tries of a URL could go to connections that the site had dropped. Retries have had new connections since [journal 19](19-the-http-client.md)
(`TestARequestCanHaveANewConnectionInPlaceOfAnIdleOne`). But such a site still failed every second request, and requests for robots.txt had no such protection.
Now the first drop closes the crawl's other idle connections there, and it keeps none for two minutes (`TestASiteThatDropsKeptConnectionsCostsOneTry`: 1 of 20 requests is dropped, where 10 were).
That costs a handshake for each request meanwhile.

**Broken chunks.** A body whose chunks made no sense was saved at once, and the links of its other half were lost. `showsTrouble` left that case out.
It is now trouble like any other broken body, and is saved only at its last try (`TestABodyThatBreaksOffIsNoAnswer`).

**Long downloads** were cut after 60 s without a word. That was mended with the new default for `fetch_timeout_ms`, and the warning `truncated` (`TestWithoutATimeoutAFetchEndsOnlyWhenItsSiteStalls`).

**Checked independently.** Both tests fail without their fixes. The connections of those two minutes could use up a worker's ports, which [is mended](bug-W1-a-response-in-another-crawl.md).
