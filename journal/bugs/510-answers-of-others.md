# 510. A surplus response or a proxy's redirect is saved as a page

Status: partly mended
Still wrong: If a site answers one request twice, later pages on that connection can be saved with each other's content.

**Found by** independent checks of the known issues and of other programs' reports.

**Showed as** 36 of 41 pages with another's content after one repeated answer, and Squid's `deny_info` redirect archived as the site's.

**Cause.** A connection is checked for surplus bytes only before it is used again. A proxy's signature was looked for only from status 400 up.

**Fix.** A redirect that Squid has signed, and that has passed only one proxy, is a refusal. Nothing has been tried yet for the surplus response.

**Test.** `TestAProxysOwnPageIsNeverTheSites` in `internal/web/fetch`.
