# 932. Behind one address, a command that meets a frozen coordinator fails without trying again

Status: open
Still wrong: Behind one address, a command that meets a frozen coordinator fails without trying again.

**Found by** an independent check of the clients.

**Showed as** follows. With three coordinators behind one https address and one follower frozen, every third `fairshare crawl --detach` exits 5 after 15 s, without one repeat. With three URLs all take under a second.

**Cause.** `Client.persistFrom` (api/client/client.go) checks its patience of 8 s after a round, which with one URL is one attempt of 15 s, and `hedge` begins only one try for each URL.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
