# 667. An embed is lost behind a redirect that was saved as a link

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** an article without its picture `/photo`, to which the home page links, and which redirects to `/files/17`. It took no fault, and any limit on bytes, seconds, hosts or domains.

**Cause.** A stopped link returns as an embed only if a page embeds that very URL. Here the page embeds the redirect, which is saved already, and nothing passes that on to its target.

**Fix.** No limit but `max_pages` stops the target of a redirect ([entry 166](../166-limits-stop-only-links.md)). And the first embed of a URL that was saved as a link has that read again as an embed ([entry 165](../165-embeds-first-met-as-links.md)), which also covers `"robots": "links"`. A target that robots.txt forbids under `obey` is [a limit](../../docs/limits.md#crawls-that-end-early).

**Test.** `TestAnEmbedWhoseRedirectWasSavedAsALinkGetsItsTarget` and `TestOnlyMaxPagesStopsTheTargetOfARedirect` in `internal/partition`.
