# 480. A retry sends cookies that have expired, were deleted, or are for another path

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** pages that said "timed out" with status 200, and redirects to themselves, without a warning.

**Cause.** The fix for 849 kept one `Cookie` header for each origin, and added it to every request.

**Fix.** A URL is first asked for without the old ids. It gets them if it turns a stranger away. If it does not give a stranger the same kinds of id, both are tried, and the page for the old ids stands only if it is longer by 256 bytes. A URL that deletes an old cookie is asked again without any. A folder whose failures had other cookies keeps its own. Keeping each cookie's expiry would not do, since a site also forgets ids that have none.

**Cost.** Up to three requests for a page of such a site. An edition that a site keeps under an id alone, and that is no longer than a stranger's, is not the one that is saved. Nor does an embed get the ids unless it is refused.

**Test.** `TestARetryKeepsAnAnswerForOldIDsOnlyIfAStrangerFaresWorse` in `internal/worker/pipeline`.
