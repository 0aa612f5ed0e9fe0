# 4507. A site that slows down or refuses is not always spared as we promise its owner

Status: open

**Found by** an independent check of the system's limits.

**How it shows.** An address that takes twice as long may keep its connections. A crawl with a delay of under a second does not rest a full second after a refusal.

**Cause.** The gate's guess misses a steady slowdown, and the rest after a refusal is the crawl's own `delay_ms`.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4507-a_slowed_server_is_not_spared.py`, `lab/bugs/scripts/core/4507-refusal_does_not_slow_a_fast_crawl.py` are expected to fail.
