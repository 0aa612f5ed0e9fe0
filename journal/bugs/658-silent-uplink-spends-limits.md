# 658. A silent uplink counts as running time while connections are kept

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 35 of 41 pages missing under `max_seconds`.

**Cause.** Only a dial or a failure raised a doubt, and a request on a kept connection fails after 60 s.

**Fix.** A request that has not been acknowledged after 0.8 s raises one too. A slow site has acknowledged it. A cut that begins later in a request is still noticed only by the next dial or failure.

**Cost.** A timer for each request on a kept connection.

**Test.** `TestARequestThatVanishesOnAKeptConnectionIsStuck` in `internal/web/fetch`.
