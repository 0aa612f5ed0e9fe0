# 2038. The list of values that scripts can read ignores added seeds

Status: mended

**Showed as** follows. `session_in_clear` does not list what the scripts of seeds that were added later can read.

**Found by** the work on [sessions](../161-the-user-decides-about-a-session.md).

**Cause.** The list is worked out when the session is given, because a stored session is encrypted.

**Fix.** The coordinator that adds seeds decrypts the session, and works the list out again. The ledger adds the new names in the same change as the seeds.

**Test.** `TestTheValuesInTheClearIncludeThoseOfAddedSeeds` in `internal/coordinator/server`.
