# 563. An outage costs a site that serves only one protocol its other pages

Status: mended

**Found by** an independent check of the fix for bug 508.

**Showed as** 30 of 40 pages saved as 403s or redirects after 20 s of 503s, and 0 of 40 after one handshake that broke off.

**Cause.** Two failed trials, or one failed handshake, marked a site as lacking that protocol for good, even one that had served its pages.

**Fix.** A site never lacks a protocol that has served it, and a trial of such a one lasts until the URL's last try. No status and no failed handshake marks a site. A trial that only gets errors ends for its own URL: after two if the first protocol has served pages, and otherwise after 16.

**Cost.** A site that answers all HTTP/2 with 503 gets two more requests for each forbidden URL. If it has served nothing yet, that URL waits for about five minutes. After so long, the first URL of a site that is down is saved as its refusal, with a warning if that is a 403.

**Test.** `TestNoOutageCostsASiteThatServesByOnlyOneProtocol` and `TestAHandshakeThatBreaksOffDoesNotShowThatASiteLacksHTTP2` in `internal/web/fetch`.
