# H9: hosts that waited for a redirected robots.txt stopped a wide crawl everywhere

**How it showed.** 108,000 parked domains redirected their robots.txt to one host, which answered once a second, and the crawl's good sites came almost to a stop.
A later bound on the hosts in hand spared a site that was being crawled already. But any host that came later, or ran dry for a moment, still waited behind the parked ones for hours.

**Cause.** Each waiting host kept a URL in hand, and with it one of the places in the frontier's window.

**Fix.** At most 32 lookups wait at one host. A further one is dropped, and its host gives its URLs back to the frontier, which keeps only the host's id and passes it by.
Those hosts are recalled in order as there is room, and ask for their robots.txt again. The ids may take a quarter of the frontier's memory, which is about 350,000 hosts on a default worker. Beyond that they wait as before.

**Test.** `TestHostsThatWaitForARedirectedRobotsFileStopNoOthersAndLoseNothing` in `internal/partition`.

**Cost.** One more request for robots.txt to each such host, and another after each change of holder.

It was checked independently with a host that is quick, one that is dead, and a PATCH to ignore robots.txt. Only 16 hosts came back a second, so a crawl of 12 s took 103 s if that host was quick.
Each lookup that gets its turn now recalls another, and ignoring robots.txt recalls all: `TestHostsThatWerePutBackReturnAsFastAsTheyCanBeServed`.
