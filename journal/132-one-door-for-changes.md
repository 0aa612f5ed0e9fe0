# 132. One door for changes

## The problem
Each route made its own guarantees. Fourteen declared an idempotency key, and the rest ignored it. Tokens and roles were checked before the transaction. Success could mean "on every disk", which a restore does not go by. An independent check so had 24 of 24 takedowns lifted, and 5 of 6 uploads lost.

## What we chose
Any route but a GET passes `throughDoor`, unless it says that it is harmless. The context then carries the call, and `decideFor` checks it inside each transaction: the client, the token, the role's terms and the key. Routes that make something still store their key with what they made, under the digests of earlier releases, so a repeat across an upgrade makes no second crawl.

A change takes effect at once, but no 2xx, 404 or 409 is given until the store has it. Until then the answer is a 503 of its own type, with the result in it.

## What we turned down
- **202**, as a trial did. Clients take any 2xx for confirmed.
- **Giving up after 0.9 s**, as reads do. Any stall of a disk or a bucket would then fail changes. An answer waits while the witness makes progress, and until that has been stuck for 4 s.
- **No wait at all later in an outage.** The first change after the store's return then failed in a simulation. Each now waits 0.4 s, and the witness tries twice as often.
- **Having a repeat wait for all that the coordinator knows.** A store that is always behind would never confirm it, so it waits only for its key.

## What it costs
Availability: nothing is confirmed while the store is away or full. In an outage's first 4 s an answer can take that long, where it took a second. The effect is as quick as before.

Three checks had demanded a 2xx without the store: the lab's load, promise 78 of its judge, and `TestContractOfAMajority`. They now take the new 503, and demand the same effect.
