# 484. A frame has a sibling's account archived, unless that is HTML

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** a mail host's feed, JSON, text and message, saved with its own cookie.

**Cause.** The fix for 843 dropped only HTML, and nothing that was named like a file.

**Fix.** Only what pages are made of is kept, by its type or its extension, and data that its host lets a seed's scripts read with credentials. All else is asked for again without that cookie, and the crawl warns.

**Cost.** An office document or plain text that a page embeds from such a host is saved as a stranger sees it. A picture, a film or a PDF is still saved signed in.

**Test.** `TestOnlyAPartOfAPageIsKeptFromASiblingWithItsOwnCookie` in `internal/web/signin`.
