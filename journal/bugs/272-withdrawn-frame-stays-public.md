# 272. A withdrawn run's frame stays public

Status: mended

**Found by** an independent check of the fix for [205](205-moves-list-wrong-embeds.md).

**Showed as** the framed report of a deleted or private run, with its pictures, that stayed public. An earlier run had only linked to it, and got a redirect.

**Cause.** A run lent any embed of which the earlier run had a worse capture. It also lent whatever it had fetched by way of a URL that the earlier run had, in any version.

**Fix.** An embed is lent if the earlier run asked for it as an embed and that went wrong, or if its way leads back to a page that this run left incomplete. Where another mended run has a different version of that page, or is gone, the page must also name the file.

**Cost.** In that last case the page is read for each such embed, and one whose name a script has made up leaves with the run that fetched it.

**Test.** `TestARunLendsNothingThatAnEarlierOneOnlyLinkedTo` and `TestARunLendsNothingThatItFetchedForAnotherVersionOfAPage` in `internal/faulttest`.
