# 208. Blocks miss captures

Status: mended

**Found by** independent checks of collections and of the dashboard.

**Showed as** captures that stayed public after a block had got 201: `?t=5&sid=HEX` under a block of `?t=5`, all under a prefix that was pasted with `?utm_source=`, and an imported revisit of a blocked capture. A block of one of the archive's own links matched nothing.

**Cause.** The index's key left an empty parameter, only exact blocks lost their tracking parameters, and only a crawl's revisit names its original.

**Fix.** Blocks compare URLs without such parameters, and look up an imported revisit's original. One of the archive's links is taken for the page that it shows, or refused.

**Cost.** Listing an imported revisit of a blocked URL takes a lookup.

**Test.** `TestABlockReachesOtherSpellingsImportedRevisitsAndWhatALinkShows` in `internal/coordinator/public`.
