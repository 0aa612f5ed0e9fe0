# 730. One renderer that cannot read the store stalls every tenant's rendering

Status: open
Still wrong: One renderer that cannot read the store stalls every tenant's rendering.

**Found by** an independent check of the operator's tools.

**Showed as** follows. One of two renderers cannot read the store (packets dropped; 403 for its clock, or 70% of 500s, do much the same). It goes on announcing itself, and a crawl that needs 2 to 5 s has 1 of 20 pictures after 75 s, while the healthy renderer is idle. Killing the bad one would cost 3 s. A renderer whose port is dropped costs 18 s.

**Cause.** `partition/rendering/calls.go`, `Review`, picks `live[rand.N]` with no memory of failures, so the 16 open pages collect in the bad one's queue, where each holds a turn until the store times out (`renderTimeout` is 5 min); `renderer/renderer.go`, `Announce`, ignores the store.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
