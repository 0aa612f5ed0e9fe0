# 932. Behind one address, a command that meets a frozen coordinator fails without trying again

Status: mended

**Found by** an independent check of the clients.

**Showed as** follows. With three coordinators behind one https address and one follower frozen, every third `fairshare crawl --detach` exits 5 after 15 s, without one repeat. With three URLs all take under a second.

**Cause.** `Client.persistFrom` (api/client/client.go) checks its patience of 8 s after a round, which with one URL is one attempt of 15 s, and `hedge` begins only one try for each URL.

**Fix.** Every call is begun again after a silence, up to three times at once even with one URL: after half a second if it is quick by nature, and otherwise after 5 s. A 429 for such a repeat does not outweigh the first try.

**Cost.** A lone coordinator that is slow gets a call up to three times.

**Test.** `TestNoCallWaitsLongForACoordinatorThatFreezesBehindOneAddress` in `internal/api/client`.
