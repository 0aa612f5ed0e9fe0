# 505. A title is taken for a bot filter, and votes for actions

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** an exhibition named "Are you human?" and a parliament's `?vote=12` not being crawled.

**Cause.** `MayBeChallenge` takes a phrase and any script for a test. `vote` beside an id is always an action.

**Fix.** A page loses its links only if it has a filter's own signs, a captcha, a demand for proof, or a refresh. One that merely speaks of people and robots keeps them, and warns only if it has a form or leads nowhere. The index still doubts it, so that pruning keeps an earlier capture.
`vote` before an id is a noun if the link's label or URL speaks of an assembly's business, unless the crawl is signed in (bug 547).

**Cost.** Links that only scripts add have no label, and are judged by their URLs as before.

**Test.** `TestAPageThatIsOnlyNamedLikeATestKeepsItsLinks` in `internal/web/capture`, and `TestAVoteIsARecordOnlyIfItIsAnAssemblys` in `internal/crawl`.
