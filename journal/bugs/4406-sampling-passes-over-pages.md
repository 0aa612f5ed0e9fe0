# 4406. Sampling passes over pages and frames that load more

Status: partly mended

**Found by** an independent check of capture.

**Showed as** up to 42 of 48 files missing from small sites, without a warning.

**Cause.** A class of pages was closed after three renders without a find, and the crawl warned only if a later find had no explanation. Apart from that, lazy frames never loaded, and a page behind a resolver stayed an embed.

**Fix.** See [451](../451-sampling-begins-after-500-pages.md). Beyond 500 pages, a page that loads data of its own keeps its class open, and a shell with only a logo is blank. Lazy frames load at once, and a redirect that comes back into the scope is rendered.

**Still open,** beyond 500 pages and with the warning: the scanner misses scripts of other types, attributes without `data-`, a fifth value, a 193rd setting, names of elements and parts of class names, and it takes all frames for alike. Also, a page that only a resolver leads to is still an embed. Its scripts' files are saved, but the links that they add are followed only if the page is blank. A path needs a letter of its own for a step outside the scope to mend that.

**Cost.** See 451.

**Test.** `TestEveryPageIsRunUntilACrawlHasRunEnoughHoweverOftenItMoves`, `TestPagesThatLoadTheirOwnDataAreRunAlthoughTheCrawlHasThatData`, and `TestACrawlGetsWhatAReaderCanReach`, in Chromium. `TestALargeCrawlRunsAPageThatHasAnElementWhichItsScriptsSeek` is expected to fail.
