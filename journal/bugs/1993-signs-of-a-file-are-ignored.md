# 1993. Linked files are lost in silence although there is a sign of them

Status: mended

**Found by** an independent check.

**Shows as** missing files and no warning: `<a download>` beside the folder of a `prefix` scope, a podcast's cover without an ending, a file that is named by a UUID or whose link is signed by `exp` and `token`, and a drive's file of which only the preview is saved.

**Cause.** A link's attributes and label were read only for other origins. A feed's word that a URL is media was ignored. A leaf that was a page warned only if its URL had a file's ending.

**Fix.** All of these signs count, and every leaf that is a page warns.

**Test.** `TestContractOfFiles/files_without_an_ending` in `lab/e2e`.
