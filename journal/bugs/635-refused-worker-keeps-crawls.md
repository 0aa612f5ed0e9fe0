# 635. A worker that its proxy refuses keeps its crawls until their hosts are given up

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** follows. A new worker's address is not yet in the proxy's `Allow`, so it gets tinyproxy's 403 for every site. It keeps its crawls until they are given up: 4 of 12 lost, with `workers_web_failing` 0. With a 407 they move.

**Cause.** `web/fetch/probe.go`, `probePastProxy`, and `errProxyRefuses` in general, count a refusal as a working way.

**Fix.** A probe goes only to sites that have answered, so the proxy's refusal of it is a failure of the worker's way.

**Test.** `TestAProbeNoticesWhatAProxyLacksWhereTunnelsToPort80AreRefused` in `internal/web/fetch`.
