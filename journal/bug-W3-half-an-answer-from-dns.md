# W3: half an answer from DNS was remembered, for every crawl

**How it showed.** One query for IPv4 addresses failed. A crawl that began seconds later, when DNS was well, was told that the name did not exist, or tried only an IPv6 address that its worker could not reach.

**The cause.** Asked for both families, Go's resolver hides that one query failed. The cache took the rest for the whole answer.

**The fix.** Each family is asked for apart, and only two answers together are remembered. If the query for IPv4 fails, the lookup has failed, which is trouble and is tried again.
If only that for IPv6 fails, or is a second late, the fetch that asked uses the IPv4 addresses, and nothing is remembered.

**The test** is `TestHalfAnAnswerFromDNSIsNotRemembered`.

**The cost.** A host whose servers never answer for IPv6 is looked up for each new connection, which takes up to a second.

**Checked independently.** Fetches that waited for such a lookup then each made their own, in turn, so all but ten of a host's 64 failed for lack of time. They now share the one that they waited for (`TestManyFetchesReachAHostWhoseServersNeverAnswerForIPv6`).
