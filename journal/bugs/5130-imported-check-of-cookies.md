# 5130. An imported page behind a check of cookies redirects for ever

Status: mended

**Found by** an independent check of the clients.

**Showed as** a loop for each link to a time, where a page had answered 302 and then 200.

**Cause.** A link takes the earliest capture of a second, and other programs record each step.

**Fix.** An imported redirect or error gives way to an imported success of the same request within a minute.

**Cost.** One short scan of the index for each such link. The step itself is shown only by its exact link.

**Test.** `TestALinkPassesOverTheStepsBeforeAnImportedPageAndOverRevisitsWithoutOriginals` in `internal/faulttest`.
