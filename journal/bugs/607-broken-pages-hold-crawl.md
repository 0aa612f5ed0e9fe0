# 607. A few broken pages hold a crawl for an hour

Status: open
Still wrong: A few pages that always fail, or many dead hosts on one address, can keep a crawl running for an hour.

**Found by** an independent check of the known defects.

**Showed as** small crawls that had not ended after 150 s.

**Cause.** A page with `max-age` is no control, and no HEAD clears a 502. Each host on a silent address must time out by itself.

**Fix.** None has been tried yet.
