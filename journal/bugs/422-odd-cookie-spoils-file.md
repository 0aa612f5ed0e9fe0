# 422. One odd cookie makes a whole `cookies.txt` be refused

Status: mended

**Found by** an independent check of capture.

**Showed as** "it is neither JSON nor a cookies.txt" for a browser's export that had a local file's cookie, or an empty one. Other faults named a cookie by its count, which is not its line.

**Cause.** Trimming a line took the tabs of its empty fields, and every cookie had to have a domain.

**Fix.** Empty cookies and those of local files are passed over, since no site would get them. So is the byte order mark of a second file that was appended. A cookie with a mistyped domain or a forbidden character is still refused, since it may be the one that signs in. The message now has its line and the remedy.

**Cost.** None.

**Test.** `TestCookiesThatNoSiteCouldGetDoNotSpoilABrowsersFile` and `TestALocalFilesCookieDoesNotSpoilAStorageState` in `internal/crawl`.
