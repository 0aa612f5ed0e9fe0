# 805. URLs in sitemaps, feeds and XML pages are missed

Status: mended

**Found by** an independent check of sites and formats.

**Showed as** missing media of sitemaps and feeds, links of pages that XSLT builds, and items of JSON Feeds.

**Cause.** The parsers do not know every place and spelling in which these formats write a URL.

**Fix.** Sitemaps and feeds are open to extensions, so a list of elements would always lack one. `links/xml.go` now takes every attribute that holds a URL, and every text that is one, under any prefix, and leaves out only names and addresses to which programs send things. It honours `xml:base`, and searches articles' HTML. JSON Feeds go the same way, with every escape, and are read in pieces up to 64 MiB; the lexer of scripts had silently stopped at 4. All of these are links and not embeds, since a sitemap names the pictures of a whole site, of which a crawl may want one folder.

XML with an XSLT sheet is rendered like a page that scripts build, and so gives `needs_browser` without a renderer. The bound of 256 sitemaps is gone.

**Cost.** Crawls of such sites fetch more. Every page that XSLT builds is rendered, which needs a Chromium that still has XSLT, as 156 does.

**Test.** `TestEveryPlaceInWhichAFormatWritesAURLIsSearched`, `TestAURLIsTheSameHoweverAFeedSpellsIt`, `TestABaseHoldsFromOnePieceOfALongFeedToTheNext`, `TestAPageThatXSLTBuildsNeedsABrowserButAListDoesNot` and `TestEverySitemapOfARobotsFileIsFollowed`.
