# 5129. An import whose worker loses the web is paused, and blames its server

Status: mended

**Found by** an independent check of the clients.

**Showed as** a paused import beside a worker that could reach the server. The text also had the worker's address.

**Cause.** An import told its worker's health nothing, so the leader never moved it.

**Fix.** It reports each answer and failure, as a crawl does. Its errors are worded by `fetch.Explain`.

**Cost.** None.

**Test.** `TestAnImportLeavesAWorkerThatHasLostTheWeb` in `internal/faulttest`.
