# 169. Hosts that share a rate limit are paced alone

Status: open
Still wrong: Hosts that share one rate limit are each paced alone, so most requests are refused and the crawl takes about three times as long.

**Found by** the work on hosts in trouble ([entry 23](../23-hosts-in-trouble.md)).

**Showed as** up to four refusals in five requests. No page is lost.

**Cause.** Each host learns its own pace, and nothing tells that they share a limit.

**Fix.** None was attempted.

**Test.** `TestHostsThatShareARateLimitArePacedTogether` in `internal/partition` is expected to fail.
