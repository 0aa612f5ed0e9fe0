# 703. One page stops the gate

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** late starts beside a page that spelt a host with up to 900 final dots.

**Cause.** The gate's work is cubic in a host's spellings.

**Fix.** Only one final dot makes another spelling. A name with an empty label is not dialled.

**Cost.** None known.

**Test.** `TestAHostHasOnlyTwoSpellings` in `internal/gate`.
