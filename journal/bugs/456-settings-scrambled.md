# 456. Scripts get digits in place of plain settings

Status: mended

**Found by** an independent check of capture.

**Showed as** scripts that threw at `i18n_redirected=en-GB` or `branch=central`, and lost all that they add, without a warning.

**Cause.** Since [404](404-secrets-in-outputs.md) a word gets a stand-in unless it is known to be something else.

**Fix.** A locale is no secret. Nor is a cookie's plain word, if the page or a script that its markup names has that word anyway, as a string or a key. A name such as `pw` overrules both.

**Cost.** Each round reads those scripts once more, if the session has such a cookie. A word that only the site's data or a later script has still gets a stand-in.

**Test.** `TestAScriptGetsALocaleAndAWordThatItHasAnyway` in `internal/web/signin`, and `TestASignedInPageReadsPublicDataAsAStrangerAndGetsItsSettings` in `internal/renderer`.
