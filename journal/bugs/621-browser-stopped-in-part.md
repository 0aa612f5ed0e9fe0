# 621. A browser that is stopped in part is blamed on its page

Status: mended

**Found by** an independent check of rendering among faults.

**Showed as** `render_incomplete`, and pages without their data and links, after half of Chromium's processes had got SIGSTOP.

**Cause.** A hang was noticed only if no process was busy. Otherwise the render ran into its bound on time, which counts against the page.

**Fix.** A browser with a stopped process counts as dead, so the page is run in a new one. The bound on time stays the page's: three tries of that would nearly outlast the call.

**Cost.** A browser that is paused for a moment is replaced.

**Test.** `TestABrowserThatIsStoppedInPartIsNotThePagesFault` in `internal/renderer/browser`.
