# 510. A surplus response or a proxy's redirect is saved as a page

Status: partly mended

**Found by** independent checks of the known issues and of other programs' reports.

**Showed as** 36 of 41 pages with another's content after one repeated answer, and Squid's `deny_info` redirect archived as the site's.

**Cause.** A connection is checked for surplus bytes only before it is used again. A proxy's signature was looked for only from status 400 up.

**Fix.** A redirect that Squid has signed, and that has passed only one proxy, is a refusal.
A site that is one answer behind differs from a sound one only after the connection's last request. So every response but a connection's first is in doubt, and its page is held back. When the visit ends, we end the sending, and the pages stand if the site hangs up without another answer. Otherwise each is asked for again, on a connection of its own. A POST always gets a new connection. Held pages are delivered in their order: side by side, an older cookie replaced a newer one, and 22 of 151 pages got a 403. A visit that has renewed shared cookies ends only once they are delivered. The holder does not see them, so crawls passed `max_bytes` by a whole visit. Each visit now ends at its part of what is left. And since each connects anew, crawls of 20 ms sites got 94.2% of their shares in `lab run fairness`, against 97.4%. Up to 30 ms of connecting are now not charged, within the tenth that was free before, and the slot is given back before the check.

Pages cannot wait for ever behind a later request that hangs, so they stand after a second of that. [Asking for them again](../experiments/510-ask-again-after-a-stall.patch) was tried. A sound site of 200 pages, of which a tenth take 1.2 s, then got 371 requests in place of 202, in each of three runs. That nearly doubles the load on the very sites that are slow. A site that hangs up while it owes an answer has sent the very bytes of a sound one.

Two other ways lost. Doubting only errors, and responses like the one before, missed every other second answer. A connection for each request leaves nothing in doubt, but makes every sound site do a handshake for each picture. These are three runs each of `fairshare crawl` at a local nginx, for 6,001 URLs over TLS without a delay:

| | connections | CPU, s |
|---|---|---|
| before | 14 to 15 | 3.2 to 3.5 |
| **a check for each visit** | 374 to 399 | 3.5 to 3.7 |
| a connection for each request | 6,001 | 7.0 to 7.7 |

**Cost.** A handshake for each visit, or for every second request at a slow site, and so about a tenth more CPU there. A page is delivered up to a visit later, which is about 3 s. Through a proxy's tunnel, plain http takes a connection for each request, as it does without one.

**Test.** `TestAfterASecondAnswerNoPageIsSavedWithAnothersContent` in `lab/e2e`. `TestAProxysOwnPageIsNeverTheSites` and `surplus_test.go` in `internal/web/fetch`. `TestASecondAnswerIsNoticedAlthoughTheSiteHangsUpWithoutItsLast` and `TestASecondAnswerIsNoticedAlthoughTheSiteThenStalls` are expected to fail.

**Since then.** A surplus answer that comes after pages have stood gives a warning, and a retry fetches those pages. `keep_alive: false` prevents the rest ([entry 186](../186-trust-no-proxy-or-connection.md)).
A site that offers HTTP/2 is now asked by that, and needs no check ([entry 294](../294-keep-connections-by-http2.md)).
With a delay of 500 ms or more, as by default, a page is the first request on its HTTP/1.1 connection, and so is never in doubt ([entry 501](../501-a-page-is-first-on-its-connection.md), `TestAPolitePageNeverGetsAnothersAnswer`). The two expected failures now stand for embeds, and for faster crawls.
