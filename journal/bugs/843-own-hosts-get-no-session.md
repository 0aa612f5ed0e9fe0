# 843. A site's own hosts get no session for files and data

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** 403 for pictures without an extension, a film's segments, and a call that its page also preloads.

**Cause.** A sibling host got its own cookies only if the URL was named like a file, since it might be a frame with an account.

**Fix.** The answer decides. The cookies are sent, and if a page comes, that is dropped and asked for again without them. What a host's own playlist or style sheet leads to counts as embedded too. [484](484-frame-archives-mail.md) corrects this.

**Cost.** A frame of such a host takes two requests.

**Test.** `TestAHostGetsItsOwnCookieOnlyOnTheWaysThatItsUserMeant` in `internal/web/signin`.
