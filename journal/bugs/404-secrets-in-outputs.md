# 404. Secrets reach the WARC, the index, the log and other sites

Status: a limit

**Found by** an independent check of capture.

**Showed as** a token from a `Link` header in every output, and cookies of digits or letters at another site.

**Cause.** Links were kept unredacted, and only words that looked random got stand-ins.

**Until format 12.** Links and titles are redacted before they are kept. A word gets a stand-in unless it is known to be something else. So do the words of a phrase, and values of any length under names such as `pin` or `pw`.
No rule can mend the rest. `{"k": "swordfish"}` may be a password, or the name of a colour scheme by which the page's script chooses what to load, and the session's file is the same for both. A stand-in loses the second site's content ([456](456-settings-scrambled.md)), and the word itself can be scrambled and sent on by the first site's script, past any filter. Such a script reads the same word in its user's own browser.

**Its cost.** A script may meet a stand-in for a harmless setting.

**Fix.** [The user decides](../161-the-user-decides-about-a-session.md): `session.secret` names a value, and the crawl lists those that scripts can read. The guess for values that nobody names is [a limit](../../docs/limits.md#cookies-and-signed-in-crawls).

**Test.** `TestAValueThatIsNamedAsSecretReachesNeitherPagesNorRecords` and `TestAPageGetsNoSecretThatLooksHarmlessAndKeepsWhatItGoesBy` in `internal/web/signin`.
