# ledger 2: a crawl's events could be delivered in the wrong order

**How it showed.** Found by reading. If one coordinator's clock was behind another's, a webhook could be told `cancelled`, and then `running`.

**Cause.** Events wait in the order of their times, and each is dated by the coordinator that made the change.

**Fix.** An event is dated no earlier than the last one of its crawl that still waits.

**Test.** `TestACrawlsEventsKeepTheirOrderWhateverTheCoordinatorsClocks`.

**Cost.** One more index of the waiting events.
