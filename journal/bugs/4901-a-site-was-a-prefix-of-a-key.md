# 4901. One page's rule hides other pages' edits, and `site=` picks the wrong URLs

Status: mended

**Found by** independent checks of the library and of the clients.

**Showed as** a rule for `/notice?id=1` that applied to `?id=12`; a front page's rule that applied to its domain; and searches, changes and downloads that lacked `?section=news&id=7` under `site=…?section=news`.

**Cause.** A site was a prefix of the index's keys. Keys sort parameters, drop `www2.`, lower the case, and cannot say "this page".

**Fix.** `index.Site` is a domain, a beginning or one page. Keys only seek, and the capture's URL decides. Rules have a `match`, and the leader narrows the rules of format 14's single pages once. Blocks keep a matcher of their own, since they must err wide and these must not.

**Cost.** The first search of a segment under a `site` with a path reads the URLs below that path. The answer is cached. A plain domain is still decided by keys alone.

**Test.** `TestASiteHasTheURLsThatItNamesAndNoOthers`, `TestASitesKeysLeadToAllItsURLs`, `TestTheNarrowestSiteWins` and `TestTheRulesOfFormat14sSinglePagesBecomeExact`.
