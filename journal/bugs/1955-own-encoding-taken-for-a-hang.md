# 1955. The renderer kills a browser that waits for it

Status: mended

**Found by** one failure of `TestWithinEachBoundNothingIsLostAndBeyondItTheResultSaysSo` under the race detector. The cause below comes from reading the code. Two runs of the old code on a crowded core did not repeat the failure, so another cause is not ruled out.

**Shows as** "the browser failed: it neither works nor answers", for a page that loads 32 MiB while the renderer's cores are busy.

**Cause.** The renderer encodes a response as base64, and then once more within its message. The browser is idle meanwhile. The watch for a hung browser counted that time, and gave up after ten seconds.

**Fix.** Time counts as a hang only once the message is encoded. The bound on a page's whole time is as before.

**Test.** `TestOnlyTheEncodingOfACommandIsOurOwnTime` in `internal/renderer/browser`.
