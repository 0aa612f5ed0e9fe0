# 1992. A site's redirects to a bucket pass max_linked_files

Status: mended

**Found by** an independent check.

**Shows as** 12 files from a bucket under a `max_linked_files` of 5.

**Cause.** The target of such a redirect is an embed, and only links took a place.

**Fix.** The target takes a place if the user has set the limit.

**Test.** `TestContractOfFiles/redirects_to_files` in `lab/e2e`.
