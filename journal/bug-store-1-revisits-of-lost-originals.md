# store-1: a revisit could name an original that was already lost

**How it showed.** A base's sealed file was removed, and nothing had read it since. The next crawl counted its pages as saved, but stored only revisits, so their payloads were nowhere. Every later crawl of the chain would have done the same.

**The cause.** A revisit was made from the base's index alone.

**The fix.** A worker reads the original first, and stores the page in full unless it is sound (`archive/original.go`). A small sealed record is judged by gzip's checksum, and any other by those of its spans. Nothing is held in memory.

**Tests.** `TestNoRevisitNamesAnOriginalThatWasLostUnnoticed` and `TestOnlyAnOriginalThatCanBeReadCountsAsHeld`.

**The cost.** One read from the store for each page that the base has, of about that page's stored size, and inflating it, which is outside the crawls' turns at the CPU. That is less than storing and sealing the page again would take.

**Checked independently,** by review, and by believing the index again, which fails the first test.
