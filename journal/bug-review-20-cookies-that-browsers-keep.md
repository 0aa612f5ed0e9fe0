# review 20: cookies that browsers keep were dropped

**How it showed.** A review found it. A site set `consent={"seen":true}` and redirected its front page to itself. The crawl did not keep the cookie, saved only the redirect, and warned that its seed had failed.
The same held for a value with a backslash or a letter such as `ü`, and for a name such as `user[id]` or `app:session`. A site that showed another page to a client without its cookie would have had that page saved, with no warning.

**The cause.** `Set-Cookie` was read by `net/http`, which keeps close to what section 4 of RFC 6265 asks of servers. Section 5.2 has clients take much more.
Our test compared the jar with the standard library's, and so could not see it.

**The fix.** The name and the value are cut out as section 5.2 says, and `net/http` reads only the attributes.
A cookie is still dropped if it has a control character, which no request may carry. No format has changed.

**Test.** `TestCookiesThatBrowsersKeepAreSentBack` in `web/cookies`. The crawl above now saves the page, and all that it leads to.

**The cost.** One short string is made for each `Set-Cookie`. It was not measured.

**Checked independently.** The test fails without the fix. Two million random headers, with control characters, quotes and broken UTF-8, went through the old parser and the new.
Every cookie that was kept could be marshalled and read back, made one pair in one header line, and went neither to another site nor, if secure, over http.
The fix as first written dropped a cookie with a stray carriage return beside its name or at the end of its value, which had been kept. That is now trimmed as before. A second independent check, with three million random headers, found that mend right, and added a test for the name.
The only other change to a cookie that was kept before is that spaces at the start of its value are removed, as section 5.2 says.
A large cookie that used to be dropped now counts towards its site's 8 KiB, and so can push out older ones.

## A later fix: cookies that are not UTF-8

**How it showed.** The first fix still dropped `city=Zürich` if the site wrote it in Latin-1, since the log and the messages between workers keep cookies as protobuf's strings, which must be UTF-8.

**The fix.** A name or a value that is not UTF-8 is stored as a NUL and its base64, and is decoded only for the request's header (`web/cookies/packed.go`).
No cookie has a NUL of its own, so nothing that is stored already changes its meaning. Name and value are packed apart, so a cookie replaces its namesake whatever their values are.

**Older nodes.** `wire.Format` stays 6, so nodes of ffef108 can share a cluster with these. Such a node would fail every request to the site if it put the NUL into a header.
So the cookie's expiry is stored negated. The older node takes the cookie for expired: it never sends it, and as holder it drops it. It did no better before.
Fields of bytes would be plainer, but an older node refuses a message whose string is not UTF-8, and a log with a field that it does not know. Either would have needed a new format.

**Tests.** `TestACookieInLatin1IsSentBack` takes each cookie through a result, a log entry and a lent visit. See also `TestCookiesReplaceTheirNamesakesWhateverTheirBytes` and `TestAnOlderNodeTakesACookieThatItCannotReadForExpired`.
The case `cookies` of `TestContractOfFetching` now needs a cookie in Latin-1 as well, before and after its holder lets go.
Once, a million random headers went through one list, which this code and that of ffef108 parsed and changed in random turns. The older code always sent just those of its cookies that are UTF-8.

**The cost.** A packed name or value counts for a third more towards its site's 8 KiB. A cookie of 4,096 bytes, the most that browsers keep, still fits.
Until an upgrade has ended, an older node can lose such a cookie, and the crawl then goes without it until the site sets it again.
Cookies that used to be dropped now take room, so two of 3,100 bytes that are not UTF-8 push out all that their site set before.

**Checked independently.** The three tests and the case `cookies` fail without the fix, and the changed cases are as strict as before. A million random headers, with NULs, line ends, forged marks and all kinds of expiry, went through a list and a plain model of one, which always agreed.
No header that this code or that of ffef108 made from such a list had a control character, and 50,000 large cookies kept within both bounds.
Three clusters of real processes each crawled 40 hosts of one site. A second worker borrowed visits, and took the crawl over when its holder was killed. With two new workers, cookies in Latin-1 went both ways and outlived the holder.
With a worker of ffef108 as holder or as borrower, no URL failed, and every request had the cookie that is UTF-8.
No test failed if a packed cookie kept its room after it had expired. One does now.
