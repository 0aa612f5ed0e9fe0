# 4304. An unverified address takes a colleague's name

Status: mended

**Found by** an independent check of the clients.

**Showed as** a curator who got an admin's name, deleted the admin's seed list, and ended the admin's token by ten sign-ins.

**Cause.** The userinfo endpoint was skipped once the ID token had groups and an address. Lists and the count of tokens went by the name.

**Fix.** The endpoint is asked unless the ID token says whether the address is verified. Lists and counts go by the subject: see [430](../430-one-user-in-a-browser.md).

**Cost.** One more request in some sign-ins. Tokens of format 14 do not count towards a person's ten.

**Test.** `TestAnAddressIsANameUnlessTheProviderMayCallItUnverified` and `TestPeopleWithOneAddressKeepTheirOwnListsAndTokens` in `internal/coordinator/server/signin`, and `TestTheSeedListsOfFormat14StayTheirUploaders` in `internal/ledger/rules`.
