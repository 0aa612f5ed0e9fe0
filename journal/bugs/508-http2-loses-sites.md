# 508. A switch to HTTP/2 loses whole sites

Status: mended

**Found by** an independent check against other programs' reports.

**Showed as** 0 of 20 articles after one link to a forbidden folder, and 0 of 4 pages at a site that answers `HTTP_1_1_REQUIRED`.

**Cause.** One possible refusal moved the site to HTTP/2 as soon as the handshake offered it, and nothing led back.

**Fix.** A refusal by either protocol begins a trial of the other for that URL alone, which travels with the URL. A worse second answer is dropped for the first protocol's. A site's protocol changes only for one that has served a page, and one that fails twice on trial is not tried again.

**Cost.** A site that offers both gets two requests for each truly forbidden URL, or three if the answers differ.

**Test.** `TestNoAnswerCostsASiteThatServesByOnlyOneProtocol` in `internal/web/fetch`.
