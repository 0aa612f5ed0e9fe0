# 202. Pruning takes last embeds and routes

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. `keep_days` deletes a picture's only good capture, and articles at addresses like `/#/story/1`.

**Cause.** Pruning took embeds for replaceable, and routes for one page.

**Fix.** `index.Worth` is the one order of captures, which pruning, `only_new` and the downloads of retries ask. Embeds are no exception.

**Cost.** Embeds with unique URLs stay.

**Test.** The scripts that showed it pass. `TestACaptureStandsOnlyForOneThatIsNoBetter` in `internal/archive/index` covers only the order.
