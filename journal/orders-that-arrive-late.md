# Orders that arrive late

## The problem
We had thought that `PATCH`, suspend and resume needed no idempotency key, since making one twice does no harm. That is true only of twice *in a row*.
An independent check on separate VMs, `unheard-orders` with seed 7412, failed on 25 impolite requests of two crawls. For one of them:

| at | |
|---|---|
| 43.4 s | A `PATCH` to 100 ms goes to a coordinator that is cut off. The client gives up after 3 s, closes the socket, and gets its 200 from another |
| 47.5 s | A `PATCH` to 3,000 ms gets 200, and is obeyed |
| 50 s | The cut heals |
| 56.0 s | The client's kernel sends the abandoned request again, and the coordinator carries it out. The delay is 100 ms |

Each part did as the ledger said, and still the user lost a change that had been confirmed. An abandoned resume would undo a suspend in the same way.
The simulated network of the fault tests has no kernel that outlives a call, so it could not show this.

## Options
Only the last was built; the choice is about what each can guarantee.

| | |
|---|---|
| Tell clients to reset a connection that they give up | It stops the kernel's repeats, but not a packet on its way, a proxy, or a frozen coordinator. And it would have made the check pass without mending anything |
| Refuse a request whose client has hung up | The close may arrive after the request has been carried out |
| `If-Match` with the crawl's version | Exact, and it also orders different clients. But every client must read first and handle conflicts, and the system changes the version too |
| Keys of their own in the ledger, as for new crawls | They last a day, so the ledger would grow with every change, and they would crowd out the keys of new crawls |
| **The crawl's record keeps the digests of its last 64 keys** | Written in the change's own transaction, 512 bytes at most, and gone with the crawl |

Two details matter. A change that has nothing to do, such as resuming a running crawl, must still leave its key. And the digest covers what is
asked, so a key that is used again by mistake cannot swallow another change. An older coordinator keeps the new field without heeding it,
so the format's number stays. `go test ./lab/e2e -run 'Contract/late_orders'` shows it.

## What is left
A client that sends no key, or that never repeats a call which it gave up, is not protected. Nor are the operator's changes to tenants and hosts.
