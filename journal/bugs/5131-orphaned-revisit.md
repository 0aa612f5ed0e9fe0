# 5131. An imported revisit without its original hides the URL's good captures

Status: mended

**Found by** an independent check of the clients.

**Showed as** 404 from a link and from the TimeGate, although an earlier capture was there.

**Cause.** The choice counted the revisit as good, and nothing chose again.

**Fix.** A link passes over such revisits. After 100 of them it takes the nearest capture that is no revisit. A download chooses its embeds likewise. Lists of captures still have the revisit. A link to its very second still gets 404, since it means that version ([905](905-imported-revisits.md)).

**Cost.** A link to an imported revisit looks its original up twice.

**Test.** `TestALinkPassesOverTheStepsBeforeAnImportedPageAndOverRevisitsWithoutOriginals` in `internal/faulttest`.
