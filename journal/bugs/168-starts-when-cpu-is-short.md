# 168. Starts and recoveries are slow when CPU is short

Status: open
Still wrong: Starts can take 3 s after a burst of 30,000 crawls, or with half the CPU that is needed. With a quarter they take 20 s, and some crawls get nothing. A lost worker's crawls stand still for up to 12 s if it had been slow, although `lease_ttl_ms` says 3 s.

**Found by** the project's own measurements, before format 9. Only the lease was measured again.

**Showed as** those figures, in `BenchmarkManyCrawls` and `lab run overload` ([entry 78](../78-cpu-as-slots.md)). A starved worker that was frozen kept its crawls for nearly 9 s.

**Cause.** Crawls are admitted by slots and memory, so none is queued for lack of CPU. A slow worker gets a longer lease, or it would lose that again and again.

**Fix.** None was attempted.

**Test.** None. It needs a real clock and starved cores, so a test of it could fail by chance.
