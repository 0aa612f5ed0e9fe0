# 840. A user's name is rewritten in every link

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** an author's pages saved under URLs that nothing links to, and a crawl of only its seed when the account was named as the site.

**Cause.** Each word with a digit in WordPress's cookie passed for a credential, and the first is the user's name.

**Fix.** A word under 16 characters is a credential only if it is its value's longest, and its name is not that of a user. No word of the session's hosts is a secret.

**Cost.** A short token beside a longer one is no longer taken out of links.

**Test.** `TestAUsersNameIsNotRewrittenInLinks` in `internal/web/signin`.
