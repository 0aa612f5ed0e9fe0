# 2520. A render goes on without a file that the sieve has rescued

Status: mended

**Found by** `TestACrawlThatSplitsWhileItRunsSavesWhatAnUndividedOneSaves`, in about one run in twelve that have little memory.

**Showed as** `render_incomplete`, and missing links of that page's scripts, although the file was saved a moment later.

**Cause.** When the window is full, the sieve takes new embeds out of the frontier for the partition. `AllReported` was true before the partition had collected them, so the render was told that nothing more would come. The cause is the same in a crawl that is not divided.

**Fix.** `AllReported` also waits for those URLs.

**Cost.** None.

**Test.** That one, with `-divided.seeds 100`.
