# 4406. Sampling passes over pages and frames that load more

Status: partly mended

**Found by** an independent check of capture.

**Showed as** up to 42 of 48 files missing from small sites, without a warning.

**Cause.** A class of pages was closed after three renders without a find, and the crawl warned only if a later find had no explanation. Apart from that, lazy frames never loaded, and a page behind a resolver stayed an embed.

**Fix.** See [451](../451-sampling-begins-after-500-pages.md). Beyond 500 pages, a page that loads data of its own keeps its class open, and a shell with only a logo is blank. Lazy frames load at once, and a redirect that comes back into the scope is rendered.

The scanner now also notes scripts of other types, the attributes of custom elements, names of elements, class names by their first part, and each frame's host and folder. What a page has beyond the scanner's bounds, such as a fifth value or a 193rd setting, goes into 32 digests, which are sampled like values.

**Still open.** Beyond 500 pages, and with the warning, frames from one folder count as alike. Also, a page that only a resolver leads to is still an embed. Its scripts' files are saved, but the links that they add are followed only if the page is blank. A path needs a letter of its own for a step outside the scope to mend that.

**Cost.** See 451.

**Test.** `TestEveryPageIsRunUntilACrawlHasRunEnoughHoweverOftenItMoves`, `TestPagesThatLoadTheirOwnDataAreRunAlthoughTheCrawlHasThatData`, and `TestACrawlGetsWhatAReaderCanReach`, in Chromium. `TestALookAlikeThatGivesItsScriptsSomethingElseIsRendered` has the scanner's cases. `lab/bugs/scripts/capture/4406-links_behind_a_resolver.py` is expected to fail.
