# 79. Five more bounds on what one can do to all

Each was a known bug with a test that was expected to fail. All figures are on simulated time.

## Giants whose sites stall
Two such giants took every slot of a worker in each stall, and a polite crawl lost 39% of its pages. Credit already bought only half of the burst, but the second giant was below its rate, and took the rest.
Now the last quarter of the burst goes only to flows that have fewer requests open than are free, as in a switch's shared buffer. It is kept only as far as the worker has crawls whose demand is met.
`TestTwoGiantsWhoseSitesStallKeepNoPoliteCrawlWaiting` passes with its bar of 90%. Workers of one or two slots have no such quarter. Many crawls of one request each can still fill a worker, until one is evicted after a second.

## A lasting flood at the store
A node that is down to one call cannot tell the others' queue from a store that has become slower. It learnt that wait and sent more, and an urgent call took 1.4 s after forty minutes.
[Two earlier fixes](02-packs-and-sealing.md#store-5-upkeep-had-to-learn-twice-that-a-store-is-uneven) failed, and we thought that the leader would have to make the nodes spare the store together. The wall clock does that without a message, much as BBR's flows drain a queue together.
Nodes that meet slow calls make one call at a time in the last 4 s of every 45. Only what calls take in two such lulls running counts as usual. An urgent call now takes under 0.3 s after 5, 14 and 40 minutes, and the store stays 98% busy.
A store that slows down twice gets over 10,000 deletes in five minutes, where the best earlier fix gave it 812. The cost is a tenth of upkeep's top speed on an uneven store. Clocks that are seconds apart bring the old behaviour back, and nothing worse.

## A coordinator's cores
Each tenant had bounds, and their sum had none. All tenants' calls now also draw on half the cores. Waiting for that in turn would let twenty busy tenants delay a quiet one, so whoever makes under 20 calls of a kind a second does not wait.
The streaming of downloads is not counted.

## Strangers' connections
Refusing an address that floods would lock out every user behind the same proxy. So nobody is refused for an address. Addresses that make many TLS handshakes share a rate, and others never wait. Taking connections is paced too, at 10,000 a second.
Charging only handshakes that never show a token was considered. It needs a hook at each port, and spares only busy honest addresses, which the rate of 2,000 a second already serves.

## Webhooks aimed at a site
A step of consent would break every receiver that exists. Obeying robots.txt outright would lose events, since many APIs forbid all robots.
A receiver that answers with nothing is asked nothing. After five answers with a body, its robots.txt is read once an hour. If that forbids the path, or the answer is a page, it gets one event a second from that tenant.

## A quota is still passed
It could be exact only if the commit that passes it were refused. The pages would be in the store all the same, and the site would have to serve them again. So it is among [the limits](../docs/limits.md#tenants-and-strangers).
`TestAFastTenantStopsAtItsQuota` now tests what holds: all is charged, and every crawl is paused at the leader's next look.
