# 8. The answer to a cancel waits for the worker, and late requests cannot undo newer ones

A user who cancels, suspends or changes a crawl gets the answer only once the crawl's worker obeys, or after 2 s. A crawl also remembers the
idempotency keys of its last changes, so that a request which arrives late is not carried out twice.

## The problem
Requests must stop within 2 s of a suspend or cancel. Two runs on starved machines had shown some after 4 s, but
their sites were starved too, and a slow site logs a request late. So we starved the cluster alone: 150 workers and three
coordinators on two cores, and the sites and clients on eight others.

    printf '#!/bin/sh\nexec taskset -c 0,1 fairshare "$@"\n' > starved; chmod +x starved
    taskset -c 2-9 lab run thousand --binary ./starved --scale 0.15 --set judge.share_5m=0 --set 'faults=[]' \
        --set warmup=30s --set duration=70s --set drain=5s --set groups.steady.until=20s \
        --set groups.small.at=20s --set groups.popular.at=20s --set groups.steady.delay_ms=500..1500

404 requests came late. The fault was ours: the API answered once the *ledger* knew, and the holder heard when it
heard. The same held for a worker that was cut off, whose lease lets it go on for 2.85 s. The seeded fault tests
excused that, as they judged this promise only when no fault was near.

## Options
- **Begin no request on news that is 2 s old.** It bounds the delay whatever happens. But every crawl would pause in
  each election, and stop altogether under a ledger that takes 2 s to answer, for the sake of one that might have been
  cancelled. Not built then, but [it is now](bug-P5-cancel-and-slow-body.md).
- **Let the one who cancels wait.** The coordinator asks the holder to say when it and its borrowers have stopped, and
  answers then, or after 2 s. Together with the contract's 2 s, that outlasts a lease and a loan. Chosen (ebb68e2).

The same run then had no late request. `TestCancelHoldsAlthoughWorkersDoNotHearOfIt` failed on four seeds of six without
the wait, and passes on 100 with it. The price: cancelling a crawl whose holder has just died takes 2 s.

### A later fix: two gaps in that argument
The argument above was that 2 s of waiting and the contract's 2 s outlast a lease. It had two gaps.

**A lease could be renewed without the news.** A renewal now lists the assignments under which the worker fetches, and its answer
names those that are gone or changed. The worker stops them. So no order is disobeyed for longer than a lease lasts, whatever else fails.
Having the answer *bring* the new assignments would let such a worker go on, but seeds may take megabytes, and a renewal must stay small.
Its changed crawls stand still until its watch works again.

**A repeated cancel did not wait.** A cancel takes the holder's name out of the head, so there is nobody to ask. Keeping the name would
add a field to every crawl's record, to save 2 s on a rare call. Instead, a cancel that is repeated within a minute waits the whole 2 s. So does any
change during which the partition changed hands, since the holder that the coordinator would ask is then the wrong one.

| without the fix | failed, of 10 seeds |
|---|---|
| workers can neither watch nor be called: `PATCH`; suspend | 10; 10 |
| the first answer to a cancel is lost, and workers are cut off | 8 |

With the fixes, all 640 runs of `FAIRSHARE_SEEDS=160 go test ./internal/faulttest -run Hear` passed.

### Limits
- Before that fix, a holder that kept its lease, yet heard nothing of its assignments for over 4 s, was late if the coordinator
  [could not call it either](../lab/reports/02-second-check.md). So was one that was cut off, if the cancel's first answer was lost. Since 0aa7704, a `PATCH` waits too.
- **One rest in 159,000 requests was too short** in the second run, 610 ms for 752. The crawl's worker lost its lease with a
  request open, which the site was still able to answer 170 ms after the lease had ended, and the next holder counted its rest from
  about that end. A process that gets no CPU cannot close a socket, any more than a frozen one can. A wider margin would make
  that rarer and every recovery slower, so it stays.
- Overload wastes work. Over 40% of those runs' requests were aborted, against 9 to 16% with CPU to spare, where most are
  the giants' open requests at the end. We take it to be loans that were renewed too late, and did not check. ([They are](07-leases.md#the-price-of-a-short-lease-a-starved-cluster-aborts-requests).)

## Requests that arrive late
**The wrong guess.** We had thought that `PATCH`, suspend and resume needed no idempotency key, since making one twice does no harm. That is true only of twice *in a row*.
An independent check on separate VMs, `unheard-orders` with seed 7412, failed on 25 impolite requests of two crawls. For one of them:

| at | |
|---|---|
| 43.4 s | A `PATCH` to 100 ms goes to a coordinator that is cut off. The client gives up after 3 s, closes the socket, and gets its 200 from another |
| 47.5 s | A `PATCH` to 3,000 ms gets 200, and is obeyed |
| 50 s | The cut heals |
| 56.0 s | The client's kernel sends the abandoned request again, and the coordinator carries it out. The delay is 100 ms |

Each part did as the ledger said, and still the user lost a change that had been confirmed. An abandoned resume would undo a suspend in the same way.
The simulated network of the fault tests has no kernel that outlives a call, so it could not show this.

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

**Limits.** A client that sends no key, or that never repeats a call which it gave up, is not protected. Nor are the operator's changes to tenants and hosts.
