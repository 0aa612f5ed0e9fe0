# api 1: of two exclusions that were added at once, one was lost

`fairshare set --exclude` and the dashboard read the list and wrote it back, so a pattern that someone added in between vanished, though both calls got 200.
A `PATCH` may now carry `scope.exclude_was`, and gets 409 if the list is no longer that. The command line then begins again, and the dashboard shows the error.

Two more calls claimed what they had not done. `--unexclude` of a pattern that the crawl lacks now exits with 2, and `POST /v1/crawls/ID/seeds` refuses a second JSON object, whose seeds it had dropped.

**Tests:** `TestExclusionThatIsAddedMeanwhileIsKept` and `TestSeedsAfterTheFirstObjectAreNotDroppedInSilence`. **Cost:** one new field.
