# 4702. Tiny HTTP/2 frames starve a worker's other crawls

Status: mended

**Found by** an independent check of crashes and bulkheads.

**Showed as** another tenant's crawl getting 14% to 19% of its pages, beside 40 sites that sent empty CONTINUATION frames, or a body in frames of one byte.

**Cause.** A request was charged a fixed 100 µs, and parsed its frames without yielding. The bound on idle frames did not see CONTINUATION frames, which the library reads in one call.

**Fix.** A request pays its tenant's meter for each small read and each reply to a frame, and waits at the brake. That covers small packets and TLS records too. A head may have 1,000 frames. See [journal 443](../443-bytes-and-not-items.md).

**Cost.** A response in pieces of under 256 bytes is read more slowly while its tenant is held. That wait does not count against the site.

**Test.** `TestOnlyAResponseInSmallPiecesPaysForThem` and `TestFramesWithoutContentArePaidForAndBounded` in `internal/web/fetch`.
