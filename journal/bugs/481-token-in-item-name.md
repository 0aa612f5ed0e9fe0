# 481. A token gets no stand-in if an item is named after it

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** the real cookie at a third site, and in the WARC.

**Cause.** The fix for 841 spared every word of every item's name.

**Fix.** Only the items that pages get count. A cookie's secret, or the whole of a value with a telling name, is never spared, and the item is renamed with its stand-in, for pages and in records. An id that an item has in its own name stays, since the application knows that from elsewhere.

**Cost.** A script that builds such a name from a constant no longer finds the item.

**Test.** `TestATokenStaysSecretAlthoughAnItemIsNamedAfterIt` in `internal/web/signin`.
