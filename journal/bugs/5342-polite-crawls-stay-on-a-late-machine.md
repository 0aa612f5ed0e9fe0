# 5342. Polite crawls stay on a machine that is always late

Status: mended

**Found by** a run of `real-target` on separate machines, at 59220bbf.

**Showed as** 295 of one machine's 313 crawls that missed their shares, each by a little at every request. On a second machine 123 of 252 did.

**Cause.** The first machine's host took half of its CPU throughout, also before the load began. Its cores were still 16% idle, so it did not count as short, and fewer slots would not have shortened its waits. No rule moved a crawl for that.

**Fix.** A machine is *sluggish* once its workers have waited over 20 ms on average for ten seconds or more, and four times as long as most workers. Its crawls move to other workers as far as they fit there, and new crawls avoid it. It keeps its slots for giants' loans.
We paused two of eight workers for 70 ms in every 140. Their polite crawls made 88% of their requests at ecf4331f, and now make all. The waits of that real machine were not recorded.

**Cost.** A hand-over for each crawl that moves, and more if it [returns](5285-crawls-return-to-a-late-machine.md). A giant that fits on no single worker stays with its holder.

**Test.** `TestPoliteCrawlsLeaveAMachineThatIsAlwaysLate` in `internal/share`.
