# 662. A large retry is refused if its URLs have commas

Status: mended

**Found by** an independent check of ordinary use, against 059d430.

**Showed as** 422 for each retry of over 1,000 URLs, of which one was `/program,tv,2024-01-02`.

**Cause.** The URLs were written as bare lines for the reader of people's files, which guesses at columns.

**Fix.** They are written with `seedfile.Line`, which is read exactly.

**Cost.** None.

**Test.** `TestALargeRetrysSeedsAreReadAsTheyWereWritten` in `internal/coordinator/server`.
