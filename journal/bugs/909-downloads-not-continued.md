# 909. Downloads are not continued

Status: mended

**Found by** an independent check of the clients.

**Showed as** follows. Downloads are not continued, or do not begin at once.

**Cause.** Nothing recorded which version a `.part` belonged to. A WACZ with originals learnt its first member's size only by reading it.

**Fix.** A note beside the `.part` has the version's ETag and a checksum of what was written. A later run continues only if both still hold, so it never delivers an outdated or damaged file. The size of a WACZ's originals is summed from the index, so a large one begins before they are read.

**Cost.** A pass over the index before a whole WACZ with originals. Over 256 MiB it has no `Content-Length`, like other large ones.

**Test.** `TestALaterRunContinuesAPartUnlessItIsDamagedOrOutdated` in `internal/cli`, and `TestADownloadWithOriginalsHasExactlyThoseAndAlwaysTheSameBytes` in `internal/archive/export`.
