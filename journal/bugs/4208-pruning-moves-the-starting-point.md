# 4208. Pruning hides new pages, and announces old ones again

Status: mended

**Found by** an independent check of what a library does with its archives.

**Showed as** a council's new pages that left the list of changes when a newspaper's run was pruned, and a feed that announced one old page after each pruned run.

**Cause.** The collection's one starting point moved to after the last pruned run, and fell back when that run was erased whole.

**Fix.** A pruned run is whole, and does not move the starting point. The runs that earlier formats have thinned still hold it where it was, so no old page becomes `added`.

**Cost.** Pages that were first saved before the last thinned run stay out of the list, as they were before the upgrade.

**Test.** `TestPruningChangesNothingInTheListOfChanges` in `internal/faulttest`, and `TestRunsThatFormat14HasThinnedKeepAllThatTheyHad` in `lab/e2e`.
