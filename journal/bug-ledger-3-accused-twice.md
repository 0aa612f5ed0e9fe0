# ledger 3: a report that accused one crawl twice was repeated for ever

**How it showed.** Found by reading; no worker is known to send one. The transaction wrote the crawl's keys twice, which etcd refuses, together with the rest of its batch.

**Fix.** Each crawl is taken once. **Test.** `TestACrawlThatIsNamedTwiceGetsOneStrike`. It costs nothing.
