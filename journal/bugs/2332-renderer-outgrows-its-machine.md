# 2332. A renderer that was sized for format 12 can run out of memory

Status: mended

**Found by** an independent check.

**Showed as** a new need of 2.3 GiB for each browser. A renderer with `--browsers` for 1.3 GiB each neither refused to start nor kept within that. This was found by reading.

**Cause.** Waiting pages had 1 GiB for each browser, whatever the machine had. Each page that had waited also left an idle browser of up to 512 MiB, which nothing counted.

**Fix.** Waiting pages get the memory of free turns, and what the machine or the cgroup has to spare. A page that starts evicts as many as it must. Idle browsers together keep at most 512 MiB for each turn, as in format 12. The default number of browsers is that of format 12 again.

**Cost.** A busy renderer with nothing to spare loads pages more often.

**Test.** `TestARendererWithNoMemoryToSpareLendsWaitingPagesOnlyThatOfItsFreeTurns` and `TestTheBrowsersThatWaitingPagesLeaveBehindStayWithinTheirMemory` in `internal/renderer`.
