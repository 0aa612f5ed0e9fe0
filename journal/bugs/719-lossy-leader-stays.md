# 719. A leader that loses packets keeps the lead

Status: mended

**Found by** the recorded check, as a part of [713](713-shares-among-faults.md).

**Showed as** starts of up to 9 s while a quarter of the packets between the leader and its followers were lost.

**Cause.** Every read and write waits for those links, and enough heartbeats passed to prevent an election.

**Fix.** The leader asks TCP how much its streams have had to send again. If that is a tenth, to so many followers that those make a quorum, it falls silent and they elect another. That took 0.7 to 1.5 s from the first loss.
Each design had one run of `--only cut-coordinator-from-peers`, with nine cuts that were all made lossy, on busy cores:

| design | start, p99 | over 2 s |
|---|---|---|
| hand the lead over | 8.67 s | 31 of 279 |
| that, and TCP sends again after 20 ms | 6.89 s | 18 of 246 |
| **fall silent** | 1.55 s | 0 of 255 |
| that, and TCP sends again after 20 ms | 1.37 s | 0 of 213 |

The first guess was that [the shorter timeout](../experiments/719-resend-soon-and-hand-over.patch) alone would do. In a milder run it gave 3.74 s, against 0.97 s without it. Lost acknowledgements swell TCP's estimate of the round trip, so its timeout was soon a second again. A hand-over needs a follower that has caught up, over the very link that fails.

At first one cut of 0.3 to 0.4 s made the leader fall silent too, in three of six tries. Now a stream must also have recovered, and then lost again, within 2 s.
None of eight such cuts did, though raft itself held an election after one of 0.4 s. All of six lossy leaders still fell silent, 0.4 to 0.8 s after the first loss.
To take a stream for recovered whenever TCP was resending nothing did not work: it made no difference. It must have had an acknowledgement since the loss.

**Cost.** If the whole network loses that much, each coordinator causes an election every 30 s. Only Linux counts the packets.

**Test.** `TestALeaderWhoseLinksLosePacketsGivesUpTheLeadAndServesOn` and `TestOnlyRecentAndHeavyLossesMakeAVotersLinkLossy` in `internal/ledger/member`.
