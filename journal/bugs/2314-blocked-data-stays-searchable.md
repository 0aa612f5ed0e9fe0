# 2314. A block on a script's data does not hide the words that the script has shown

Status: mended

**Found by** an independent check of searching.

**Shows as** a hit with a snippet of the blocked data, under the URL of the page that fetched the data. Replay of that page no longer shows those words.

**Cause.** [The record of a page's built text](../241-the-text-that-scripts-built.md) does not say which responses the text came from, and a search judges a version by its page's URL alone.

**Fix.** The record and the segment keep the URLs that the page loaded, and a search hides a version if a block names one of them.

**Test.** `TestABlockOnAScriptsDataHidesItsWords` in `internal/faulttest`.
