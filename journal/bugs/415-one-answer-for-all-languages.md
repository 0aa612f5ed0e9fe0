# 415. Scripts in all languages get one language's data

Status: partly mended
Still wrong: If scripts ask one URL for data in several languages, by a header, all the answers are saved, but a page can replay with another language's.

**Found by** an independent check of ordinary sites.

**Showed as** 5 of 10 articles lost without a warning, where `/en/` and `/fr/` both fetch `/api/news`, each with its own `Accept-Language`.

**Cause.** `crawl.Apart` told scripts' requests apart only by the kind of answer that they want.

**Fix.** It also has the language that any header names, and a visitor's answer does not stand in for that. Replay tools look a GET up by its URL and its time alone, so a WACZ cannot tell them more. Our own replay could, which was not attempted.

**Cost.** One capture for each language.

**Test.** `TestEachLanguageThatScriptsAskForGetsItsOwnAnswer` in `internal/renderer`. `TestReplayTellsTheLanguagesOfOneURLApart` in `internal/archive/index` is expected to fail.
