# 667. An embed is lost behind a redirect that was saved as a link

Status: open
Still wrong: If an embed's URL redirects and was first fetched as a link, its target is lost where a limit or `"robots": "links"` stops that link. Only the warning about links tells of it.

**Found by** an independent check that recorded clients' calls.

**Showed as** an article without its picture `/photo`, to which the home page links, and which redirects to `/files/17`. It took no fault, and any limit on bytes, seconds, hosts or domains.

**Cause.** A stopped link returns as an embed only if a page embeds that very URL. Here the page embeds the redirect, which is saved already, and nothing passes that on to its target.

**Fix.** None was attempted. Two were considered. To mark the redirect as stopped too would save it twice, and reach only one step back. To read it again as an embed needs a mark for redirects in the seen-set, and readings after `max_bytes` or `max_seconds`, which end all readings today.

**Test.** `TestAnEmbedWhoseRedirectWasSavedAsALinkGetsItsTarget` in `internal/partition` is expected to fail.
