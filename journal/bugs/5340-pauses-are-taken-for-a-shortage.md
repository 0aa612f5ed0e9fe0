# 5340. Pauses of a machine are taken for a shortage of CPU

Status: mended

**Found by** reading, after [runs on virtual machines](../370-where-the-time-goes.md) whose hosts took up to a quarter of their time.

**Showed as** slots that were withheld on cores with time to spare. Any one such machine also made the leader plan every steady crawl of the cluster again.

**Cause.** A mean wait of over 100 ms counted however idle the cores were, and one pause of 400 ms gives that. And a mild wait that other programs caused took three quarters of the offer, which shortened nothing.

**Fix.** Cores are short only after 4 s without idle time. Workers that use under a tenth of their cores bear a wait of 50 ms. Only the crawls of short workers cease to be steady. See [481](../481-polite-crawls-on-full-cores.md).

**Cost.** A real shortage is answered up to 4 s later.

**Test.** `TestPausesOfAMachineWithTimeToSpareAreNoShortage` and `TestWorkersLetGoOfWaitsThatTheyCannotShorten` in `internal/share`.
