# 415. Scripts in all languages get one language's data

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** 5 of 10 articles lost without a warning, where `/en/` and `/fr/` both fetch `/api/news`, each with its own `Accept-Language`.

**Cause.** `crawl.Apart` told scripts' requests apart only by the kind of answer that they want.

**Fix.** `crawl.Apart` also has the language that any header names, and a visitor's answer does not stand in for that. Our replay prefers the capture of the same visit that has the request's language. Other tools look a GET up by its URL and its time alone, which `docs/limits.md` says.

**Cost.** One capture for each language.

**Test.** `TestEachLanguageThatScriptsAskForGetsItsOwnAnswer` in `internal/renderer`, `TestAScriptGetsTheAnswerInItsLanguage` in `internal/coordinator/public`, and in a browser `TestAPrivateWatchIsReplayedByALinkWhoseSecretNoScriptGets` in `lab/e2e`.
