# 204. A withdrawn crawl's embeds stay public

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. The pictures, PDFs and frames of a deleted or withdrawn crawl stay public, without any fault.

**Cause.** A crawl stayed listed with all its embeds while its needers were not known.

**Fix.** A crawl that leaves a collection is unlisted whole, and exactly what others need is listed again.

**Cost.** Needed embeds are missing until they are listed again.

**Test.** `TestARunThatLeavesWhileAnotherRunsLeavesExactlyWhatThatNeeds` in `internal/faulttest`.
