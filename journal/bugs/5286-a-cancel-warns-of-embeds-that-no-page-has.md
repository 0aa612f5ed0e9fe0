# 5286. A cancel warns of embeds that no page has

Status: open

**Found by** an independent check of divided crawls. Format 14 has it too.

**Showed as** `embeds_not_fetched` with a count of 19,610, in a crawl without embeds that lost a worker and was cancelled seconds later. It showed in one of four tries.

**Cause.** By reading, `guessEmbeds` counts each link of a stored block as an embed after a frontier is opened, and that guess is published.

**Fix.** None yet.

**Cost.** None.

**Test.** Its script in `lab/bugs`, which depends on timing.
