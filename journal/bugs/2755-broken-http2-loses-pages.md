# 2755. A file that only HTTP/1.1 serves whole is saved cut, or fails

Status: mended

**Found by** an independent check with real processes and Node's HTTP/2 server.

**Showed as** a truncated record, or a failed URL, at sites whose HTTP/1.1 was sound. The crawl warned.
- A body that stalled under HTTP/2 was saved cut, after two tries. b210c05 saved it whole.
- At sites that also had a few pages with the status 500, a body that broke off was saved cut in two crawls of four, and a reset stream failed its URL in one of two. b210c05 cut two of four too.
- Two other such crawls took over a minute, and a third had not ended after 170 s. b210c05 took 10 s.

**Cause.** Only the line's habit chose the protocol of a retry. A stall did not change that habit. Another URL's failure changed it back, and each worker has its own. The `HEAD` that tests a host could also go by HTTP/2, for a page that only HTTP/1.1 had served, so that the host seemed to be down.

**Fix.** A task says how often its URL has failed. After an odd number it goes by HTTP/1.1, unless that is its last try. A stall changes the habit as a break does. A `HEAD` goes by HTTP/1.1 where that has served.

**Cost.** A line that has had a passing error may stay on HTTP/1.1, at the cost that it had at b210c05.

**Test.** `brokenHTTP2` in `TestContractOfSecondRequests` of `lab/e2e`. `TestASiteWhoseHTTP2StallsIsAskedByHTTP1` and `TestTheTriesOfAURLTakeTurnsBetweenTheProtocols` in `internal/web/fetch`.
