# 3020. An admin who had signed in could outlast the provider

Status: mended

**Found by** an independent check, with three coordinators as processes.

**Showed as** an admin's token that worked after the tenant had removed its provider, or had taken the role from the person's group. The person had signed in, and had made a named token. That token worked until the sign-in would have expired, which can take 30 days.

**Cause.** A change of the provider ends the tokens that are marked as those of sign-ins. A new token took over its maker's expiry, but not that mark.

**Fix.** It takes over both.

**Test.** `TestTheTokensThatASignInHasMadeEndWithTheProvider` in `internal/coordinator/server/signin`.
