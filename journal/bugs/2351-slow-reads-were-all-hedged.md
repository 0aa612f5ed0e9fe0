# 2351. A store with slow reads and quick denials got seven requests for each read

Status: mended

**Found by** an independent check, by reading. No release had it.

**Showed as** 600 requests for aliases, each with its proof, in 200 reads that took 400 ms each.

**Cause.** A slow read looks for the three aliases. Their quick denials paid the hedge back, and also lowered what counted as usual, so the next read was slow too. The quick polls of an epoch's markers did the same.

**Fix.** Only an answer that settles a read counts towards what is usual, and markers have a hedger of their own. The 200 reads now make 39 such requests, all at the start.

**Test.** `TestHedgesAddLittleToAStoreThatIsSlowOnlyForObjectsThatExist` in `internal/store`.
