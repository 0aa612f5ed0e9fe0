# 708. After a restart the first worker takes all crawls

Status: partly mended
Still wrong: After all workers have restarted, many crawls may fall short of their shares for minutes if cores are busy.

**Found by** an independent check of the isolation between tenants.

**Showed as** a worker that took three times its memory, and died.

**Cause.** Room was only a cost in placement.

**Fix.** A worker takes at most 1.5 times what its memory is rated for, and twice what its slots are. None died then, but 800 of 1,200 crawls lost over 30 s, with twelve workers on at most two busy cores.

**Cost.** Crawls beyond that wait for a worker.

**Test.** `TestTheFirstWorkerToReturnTakesOnlyWhatItHasRoomFor` in `internal/ledger/rules`.
