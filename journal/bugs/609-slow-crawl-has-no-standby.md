# 609. A slow crawl has no standby

Status: open
Still wrong: A crawl with a long delay that loses its worker while the store is away waits for the store.

**Found by** an independent check of the known defects.

**Showed as** crawls that stood still for the whole outage.

**Cause.** Only a commit asks for a standby, and a crawl that rests makes none.

**Fix.** None has been tried yet.
