# 5120. An import of a collection's download takes the answers to POSTs for pages

Status: partly mended
Still wrong: In a download from before format 15, imported answers to POSTs pass for pages, and our own lose the bodies of their requests.

**Found by** an independent check of the clients.

**Showed as** a page's link that gave the answer to its form, after `collection download` and `import`. The originals that `--originals` borrows had the same fault.

**Cause.** A borrowed record comes without its request, and an import takes an answer without a request for a GET's.

**Fix.** A label stands before each borrowed answer that has a method ([461](../461-labels-for-borrowed-answers.md)). In an older download, our own answers to POSTs are known by their `WARC-Concurrent-To`. Those no longer pass for pages, but their bodies are lost. An older download's imported answers cannot be told apart.

**Cost.** About 500 bytes and the query, for each such answer.

**Test.** `TestAnImportOfADownloadKnowsWhichRequestsItsCapturesAnswer` in `internal/faulttest`. `TestAnImportOfAnOlderDownloadTakesNoImportedAnswerToAPOSTForAPage` shows what is left, and is marked as a known bug.
