# 771. Public readers do not pay for a capture's head

Status: mended

**Found by** reading the code for a lead from an independent check of the isolation between tenants.

**Showed as** a head of 60,000 fields, or megabytes of chunks' framing, taking none of a reader's turns. No flood was measured.

**Cause.** Readers paid for the compressed record and for the payload, which can both be tiny.

**Fix.** They pay for all of the response that is read, and twenty times as much for its head.

**Cost.** An ordinary head adds about 50 µs to the 1.2 ms or more that a capture is charged.

**Test.** `TestAReaderPaysForALongHeadAndForFraming` in `internal/coordinator/public`.
