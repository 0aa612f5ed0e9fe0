# 3052. A site's download lacks what another site led to first

Status: mended

**Found by** an independent check with Chromium. No release had it.

**Shows as** a WACZ from `collection download --site` that does not stand alone. Two sites of one crawl load the same widget by an inline script, and link to the same PDF. One site's download lacked the widget's script, its data, its picture and the PDF.

**Cause.** An index names only the first page that led to a file. The download found the other pages' embeds in their text, but neither their linked files nor what their scripts load.

**Fix.** The download also looks up the links that are named like files. If it has any script, it takes what the scripts of other pages in the same crawls have loaded from other hosts. [Journal 353](../353-a-collection-as-one-wacz.md) has the cost, and [the limits](../../docs/limits.md) what is left.

**Test.** `TestASitesDownloadHasTheFilesThatAnotherSitesScriptOrLinkLedToFirst` in `internal/faulttest`.
