# 865. A form whose action is a script does not run

Status: mended

**Found by** an independent check of capture.

**Showed as** the loss of all that `<form action="javascript:...">` adds, without a warning.

**Cause.** The fix for bug 406 has Chromium refuse every form's action.

**Fix.** It allows `javascript:`, which sends no form. What that script asks for is judged like any other's.

**Cost.** None.

**Test.** `TestAFormThatOnlyRunsAScriptDoesSo` in `internal/renderer/browser`.
