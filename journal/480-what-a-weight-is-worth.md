# 480. A crawl may take what its weight is worth

## The problem
A crawl's demand is a mean. One that has a seventh of a slow shared host reports 0.25 slots, and needs 1.15 during its turn there.
The leader booked the mean, and the worker held a crawl in debt to little more than its booking. So the crawl [stopped at its own site](bugs/4510-a-slow-embed-stops-a-crawl.md), with a weight that was worth 20 slots.

## The options
Seven crawls of weight 10 embedded one host that takes 8 s, beside a giant that filled 64 slots. The figure is the worst crawl's own pages in three minutes, as a part of a control's.

| option | | |
|---|---|---|
| as it was | 87%, three times | |
| report a whole slot while a turn is long | 100%, three times | It mends one wrong estimate. The part of a crowded address is another, since that ignores weights |
| **a grant says what the weight is worth, and the bucket earns that even in debt** | 100% | chosen: no estimate can hold a crawl below its share |
| let such a crawl start requests without any bucket | not built | The bucket is what charges the worker for them, and so bounds the worker's mean |

A bucket that fills faster than its crawl spends is always full, so the crawl never waits for credit. It takes only what it uses, so nothing is kept idle for it.

## What stays
- **The mean is still booked,** and the gate still divides a shared host's demand by weight. Whole slots for all who wait at a popular host would be booked and lie idle.
- **A crawl in debt is still held to its booking beyond its worth.** A crawl that is owed a third of a slot gets a rate of over one, so that it never waits. Without that cap, many such crawls could halve their neighbours' slots.
- A tenant's total weight bounds the worth of each of its crawls.
