# 661. A seed that is added after it has gone wrong is not fetched

Status: mended

**Found by** an independent check of added seeds, as a lead.

**Showed as** no request for an added seed that a bot filter had answered, or that had failed twice and was added twice.

**Cause.** What a holder keeps of its unsealed records lacked their kind. Both that and the index's rows by URL lacked the seed's number, by which each new fetch gets a key of its own.

**Fix.** Both are kept.

Since format 12 only a URL that got no response is fetched again ([entry 167](../167-pictures-alone-and-added-errors.md)).

**Cost.** A few bytes in the index for each error.

**Test.** `TestAHolderFindsAndListsItsPagesHoweverManyAreSealed` in `internal/archive`.
