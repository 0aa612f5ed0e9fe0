# 169. Hosts that share a rate limit are paced alone

Status: open
Still wrong: Hosts that share one rate limit are each paced alone, so most requests are refused and the crawl takes about three times as long.

**Found by** the work on hosts in trouble ([entry 23](../23-hosts-in-trouble.md)).

**Showed as** up to four refusals in five requests. No page is lost.

**Cause.** Each host learns its own pace, and nothing tells that they share a limit.

**Fix.** [One gap between a crawl's requests to all hosts that have refused it](../experiments/169-one-gap-for-limited-hosts.patch) was tried, and not kept. It spared no refusals, and hosts with limits of their own took over three times as long. These are eight hosts that allow a request in 3 s, in simulated time. Three runs gave the same figures.

| the limit | pages | as it is | with one gap |
|---|---|---|---|
| shared | 120 | 1,248 s; 280 refusals | 695 s; 279 |
| shared | 800 | 3,978 s; 420 | 3,430 s; 462 |
| each host's own | 120 | 59 s; 233 | 205 s; 223 |
| each host's own | 800 | 387 s; 368 | 1,460 s; 321 |

Hosts with their own limits refuse nearly as often, so the refusals do not show that a limit is shared. Finding that out by pausing some hosts and watching the others was not tried.

**Test.** `TestHostsThatShareARateLimitArePacedTogether` in `internal/partition` is expected to fail.
