# 5320. Slow handshakes shorten rests

Status: partly mended
Still wrong: A crawl's first few rests at a site can be too short, if all its handshakes there so far were slow.

**Found by** tracing the rests that were short by 14 and 37 ms in [a run on separate machines](../370-where-the-time-goes.md#one-crawl-of-20-million-seeds). That run's record is gone, so this is a cause that fits, and no proof.

**Showed as** 572 of 7,923 rests too short at ecf4331f, by up to 100 ms. The round trip was 3 ms, and 40 ms for a fifth of the time, in spells of 0.3 s. Forty crawls had the default politeness, and their sites took 30 to 70 ms.

**Cause.** A short rest is three times the request's time, less the connection's shortest round trip. A connection measures that well only in its handshake, since a server acknowledges a later request together with its answer. One that was opened in a slow spell took 37 ms too much off every request.

**Fix.** The shortest round trip of all of a crawl's connections to the origin counts. None of 7,992 rests was then too short.
With 200 crawls that began at different times, 26 of 14,626 still were. The twelve shortest were among their crawls' first ten, and short by 62 to 99 ms.

We tried nothing for those. After a slow handshake, a near server that takes 40 ms looks like a far one that takes none. To take nothing off at first would add three round trips to each embed of every small crawl of a distant site.

This cannot explain the 16 short rests of `real-target` in the same entry, whose crawls take only full rests. We did not reproduce those, and a later run at full size had none.

**Cost.** Up to 1 MiB on each worker. If the way to a site grows longer for good, its rests are longer than they need be.

**Test.** `TestASlowHandshakeShortensNoRest` in `internal/web/fetch`. `TestARestIsWholeAlthoughEveryRoundTripThatWasMeasuredIsSlow` is expected to fail.
