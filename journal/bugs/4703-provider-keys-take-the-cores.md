# 4703. One tenant's provider takes all of a coordinator's cores

Status: mended

**Found by** an independent check of how tenants are kept apart.

**Showed as** a coordinator whose cores were all busy for over a minute after 32 sign-ins.

**Cause.** The library tried each of 11,000 keys on an ID token of 0.9 MB, and heeds no context meanwhile. A sign-in was charged as one call, whatever it took.

**Fix.** A provider may serve 100 keys, of which the library gets only the public members. Each 5 ms that a sign-in does not spend waiting for the provider is charged as one more answer. The ID token got no smaller bound, since one with thousands of groups is honest.

**Cost.** A provider with over 100 keys is refused. Time spent waiting for a core is charged too.

**Test.** `TestAProvidersKeysAreFewAndSmall` in `internal/coordinator/server/signin`.
