# 1872. A link that redirects only once is archived as expired

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** "Expired" or a 410 under `/get?ticket=7`, without a warning, at a site that gives out ids.

**Cause.** Any temporary redirect to a page counted as a refusal, and the answer after the walk was saved.

**Fix.** The redirect is first asked for again as it was, and its first answer is saved unless a redirect comes again: `partition/spentlinks.go`. A first form of this fix wanted the same target again, and lost sites that write an id into the address of their refusal.

**Test.** `TestOnlyARedirectThatComesAgainIsARefusal` in `internal/partition`, and `TestTheAnswerToARepeatedRequestIsNeverSaved` in `internal/worker/pipeline`.
