# review 20: cookies that browsers keep were dropped

**How it showed.** A review found it. A site set `consent={"seen":true}` and redirected its front page to itself. The crawl did not keep the cookie, saved only the redirect, and warned that its seed had failed.
The same held for a value with a backslash or a letter such as `ü`, and for a name such as `user[id]` or `app:session`. A site that showed another page to a client without its cookie would have had that page saved, with no warning.

**The cause.** `Set-Cookie` was read by `net/http`, which keeps close to what section 4 of RFC 6265 asks of servers. Section 5.2 has clients take much more.
Our test compared the jar with the standard library's, and so could not see it.

**The fix.** The name and the value are cut out as section 5.2 says, and `net/http` reads only the attributes.
A cookie is still dropped if it has a control character, which no request may carry, or is not UTF-8, which a commit cannot store. No format has changed.

**Test.** `TestCookiesThatBrowsersKeepAreSentBack` in `web/cookies`. The crawl above now saves the page, and all that it leads to.

**The cost.** One short string is made for each `Set-Cookie`. It was not measured.

**Checked independently.** The test fails without the fix. Two million random headers, with control characters, quotes and broken UTF-8, went through the old parser and the new.
Every cookie that was kept could be marshalled and read back, made one pair in one header line, and went neither to another site nor, if secure, over http.
The fix as first written dropped a cookie with a stray carriage return beside its name or at the end of its value, which had been kept. That is now trimmed as before. A second independent check, with three million random headers, found that mend right, and added a test for the name.
The only other change to a cookie that was kept before is that spaces at the start of its value are removed, as section 5.2 says.
A large cookie that used to be dropped now counts towards its site's 8 KiB, and so can push out older ones.

**What stays open.** A cookie that is not UTF-8 is still dropped (`TestACookieInLatin1IsSentBack`, expected to fail). To keep it, the log and the messages between workers must carry bytes, which an older node would refuse. That has not been tried.
