# 4309. A blocked page stays public at its other addresses, and nothing says so

Status: mended

**Found by** an independent check of the dashboard.

**Showed as** a name that was still in a public search after its article had been blocked, since the site also linked the article as `/story/index.html` and `/story/?print=1`.

**Cause.** A block goes by the URL, and its answer said only what it covers.

**Fix.** The answer names the uncovered URLs at the domain that have a covered capture's body or title, or its URL with more parameters. The dashboard offers to block each. The block does not cover them by itself: a site may give all pages one title, or one body to all that it lacks.

**Cost.** A block's answer reads up to the domain's index and the collections' lists of pages, within the same 3 s.

**Test.** `TestABlocksAnswerNamesTheOtherAddressesOfItsPage` in `internal/coordinator/public`, and `TestANewBlockOffersToBlockItsPagesOtherAddresses` in `internal/coordinator/dashboard`.
