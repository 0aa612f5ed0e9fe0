# 4807. A sign-in gives wrong refusals

Status: mended

**Found by** an independent check of the clients.

**Showed as** "sign in again" for a wrong client secret, and as a refusal of a good ID token whose userinfo endpoint failed.

**Cause.** Only `invalid_client` was taken to mean the client. A failure of the endpoint was final even if it was asked only for a name.

**Fix.** `unauthorized_client`, and any 401 but `invalid_grant`, name the client's settings. A 429 says to try later. Without the endpoint, a person with groups is named by user name or subject. Groups in one text are not parted, since a group's name may have spaces, but the refusal says what to do.

**Cost.** None.

**Test.** `TestARefusalOfTheProviderSaysWhoCanMendIt` and `TestAnAddressIsANameUnlessTheProviderMayCallItUnverified` in `internal/coordinator/server/signin`.
