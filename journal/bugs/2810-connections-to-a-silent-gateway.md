# 2810. A silent gateway was sent more connections than its test allows

Status: mended

**Found by** `.ci/run`. `TestAGatewayThatOnlyAcceptsConnectionsIsNotSentEverMore` failed in 6% to 13% of thousands of repeats since format 13, and in none of 1,500 at format 12.

**Showed as** 13 or 14 open connections to a gateway that only accepts them, where the test allows 12.

**Cause.** Nothing bounded the new connections in the two seconds before the first proof was overdue. Since format 13 each proof also opened a connection for each copy of the claim.

**Fix.** While a gateway is silent, four new connections at a time may wait for their proofs, and all proofs share one connection for each copy. The second rule alone was not enough.

**Cost.** After ten idle seconds, a burst opens its connections four at a time until the gateway has answered once.

**Test.** The same test, unchanged, passed 2,000 times.
