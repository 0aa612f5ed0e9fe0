# 510. A surplus response or a proxy's redirect is saved as a page

Status: partly mended
Still wrong: If a site sends a late second answer that is neither like its first nor a 400 or 500, later pages on that connection can be saved with each other's content.

**Found by** independent checks of the known issues and of other programs' reports.

**Showed as** 36 of 41 pages with another's content after one repeated answer, and Squid's `deny_info` redirect archived as the site's.

**Cause.** A connection is checked for surplus bytes only before it is used again. A proxy's signature was looked for only from status 400 up.

**Fix.** A redirect that Squid has signed, and that has passed only one proxy, is a refusal.
A response on a kept connection is doubted if it has the content of the one before, or its status, type and size, or is a 400 or a 500. The sending is then ended, and the response stands only if the site hangs up without sending more. Otherwise the URL is asked for on a new connection. Asking again at each doubt was rejected, since it would double the requests for error pages and like pictures.
No check can end the rest while connections are kept. A site that is one answer ahead sends the same bytes, at the same times, as a sound one whose pages are in that order. They differ only after the connection's last request, when the pages before are saved, and nothing then says where the shift began. That leaves a connection for each request, with a handshake for each page at every sound site.

**Cost.** One more connection for each answer that a site gives to two URLs in a row, and a hash of each body.

**Test.** `TestAProxysOwnPageIsNeverTheSites`, `TestALateSecondAnswerIsTakenForNoLaterPage` and `TestASiteThatGivesManyURLsOneAnswerIsAskedOnceForEach` in `internal/web/fetch`.
