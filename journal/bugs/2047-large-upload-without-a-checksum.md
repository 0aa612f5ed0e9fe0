# 2047. Large uploads by plain HTTP have no checksum

Status: mended

**Found by** the work on [cold storage](../173-cold-is-not-damaged.md).

**Showed as** an upload of over 16 MiB to a main store without TLS that carried no checksum for the store to keep.

**Cause.** Such an upload was signed as it was sent, so that sealing read its pages once. Only uploads to the replica got the checksum.

**Fix.** Every upload is hashed first, and the second way to upload is gone. A checksum in a trailer would keep the single read, but only newer gateways take signed trailers, so it would need a fallback.

**Cost.** Without TLS, a sealed file of over 16 MiB now reads its packs twice, as it did with TLS. [That once made](../02-packs-and-sealing.md) sealing a giant up to half as fast, and was not measured again. Since then a fast crawl's records go into extents, which sealing does not copy.

**Test.** `TestUploadsHaveAChecksum` in `internal/store`.
