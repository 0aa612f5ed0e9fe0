# 1930. A watch skips a page because of its parameter's name alone

Status: mended

**Found by** an independent check.

**Showed as** one saved offer of five, without a warning. Each run found one link such as `/offer?utm_content=pears`, and the site chose its page by that value.

**Cause.** `only_new` took a well-known tracking parameter for idle until one crawl had got two different answers. A crawl that sees one value never gets two.

**Fix.** A link is skipped only if the page's latest captures have the same digest, and differ in each parameter in which the link differs. That costs one more request for each page. A page whose bytes always change is fetched for each new value, and so is one whose tracking parameter sorts before its other parameters, since the index does not find those captures together.

**Test.** `TestAWatchFetchesEachNewValueOfATrackingParameterThatAPageHeeds` in `internal/faulttest`. `TestAJSONFeedIsFetchedByEveryRun…` asserted the skip without evidence. It now demands the second fetch, no third, and a fetch for another parameter.
