# 730. One renderer that cannot read the store stalls every tenant's rendering

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** follows. One of two renderers cannot read the store (packets dropped; 403 for its clock, or 70% of 500s, do much the same). It goes on announcing itself, and a crawl that needs 2 to 5 s has 1 of 20 pictures after 75 s, while the healthy renderer is idle. Killing the bad one would cost 3 s. A renderer whose port is dropped costs 18 s.

**Cause.** `partition/rendering/calls.go`, `Review`, picks `live[rand.N]` with no memory of failures, so the 16 open pages collect in the bad one's queue, where each holds a turn until the store times out (`renderTimeout` is 5 min); `renderer/renderer.go`, `Announce`, ignores the store.

**Fix.** A worker sends each job to the renderer that has fewest of its calls. If that fails, or answers none of them for 3 s, a second gets the job too, and the first answer counts. A renderer that was outdone so comes last for 30 s, and the worker logs it. That also covers a dropped port and a broken browser, which a check of the store in `Announce` would not.

**Cost.** A page that takes over 3 s on an otherwise quiet renderer is begun on a second. No metric names the bad renderer.

**Test.** `TestARendererThatFailsOrHangsCostsNoJobAndLittleTime` in `internal/worker/hold`.
