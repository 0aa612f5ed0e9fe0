# 711. Imports take a worker's memory and lanes

Status: open
Still wrong: One tenant's imports can take a worker's memory, and keep others' imports waiting.

**Found by** an independent check.

**Showed as** one tenant's imports can take a worker's memory, and keep others' imports waiting.

**Cause.** `source.page` has no charge or turn, and the search for titles counts towards no turn.

**Fix.** None has been tried. Read one large page at a time for each tenant, and count searched bytes in `indexer.pace`.

**Cost.** None.

**Test.** None yet.
