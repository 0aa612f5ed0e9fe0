# 40. Schedules and webhooks live in the ledger

A run's crawl is made by the transaction that moves its schedule on. An event is written by the transaction that changes its crawl's state.
So the leader's two loops, which make runs and post events, keep nothing, and neither an election nor a restore needs code of its own.

## The problem
Libraries crawl the same sites every week, and want their catalogues told when a crawl has ended. Until now that took a cron job and a polling script on a machine of theirs.
Each run must be made exactly once and each event delivered at least once, while leaders die and the ledger is restored. Neither may slow anybody's crawls.

## Schedules
We weighed these on paper, and built only the last.

| design | why not |
|---|---|
| robfig/cron's own runner in the leader | It knows nothing of what the last leader did, so a run that is due during an election is lost or doubled |
| submit with an idempotency key of the schedule and the time, then move the schedule on | It is right, but takes two transactions for each run, and fills the tenant's part of the 500,000 keys |
| **one transaction for 32 runs, through the ordinary admission** | |

A run's id is random like any other. Deriving it from the schedule and the time would give a run that a restore has undone its old id again, and with it a fencing token that was used before.

**The library gets daylight saving time wrong.** For `30 2 * * *` in Europe/Berlin, robfig/cron 3.0.1 has no run on 28 March 2027, and two on 31 October. It also panics at the line `TZ=UTC`.
`sys/calendar` lets it search only at a fixed offset, one period of the zone after another. Searching in plain wall-clock time would be shorter, but an hourly line would then lose a run each autumn.
On the way we found that Go's `ZoneBounds` ends 2040 a day early, so that a period can end before the time that is in it. The test covers that year.

**A refused run stays due.** Giving it up would be simpler, but a tenant with more than 1,100 schedules in one minute could lose runs every week to its own full queue. It is tried again each minute,
and the schedule says why it waits.

**The base for `dedup` is noted when a run ends,** since a week later that run has left the ledger. A run that saved no seed does not become the base, or one week's outage of a site would make the next run store everything again.

**A later fix: a schedule keeps its base from being deleted.** At first a run only left out a base that the ledger knew to be deleted. But the ledger forgets a deletion after an hour, so a weekly schedule went on naming
a crawl that was gone, and its runs could not be retried. Clearing the name when the crawl is deleted would take a write for each schedule, of which a tenant can have 20,000. Asking the store at each run would make runs depend on it.
So the deletion is refused, as it is for a crawl that rests on another, and by the same conditions. Only a schedule's own last run can still be deleted, because the schedule then goes back to that run's base.

### 10,000 at the same minute
    FAIRSHARE_TEST_TROUBLE=1 go test ./lab/e2e -run TenThousandSchedules -v

Three coordinators and six workers ran on one machine, which other work kept at a load of 20 to 100 on 32 cores. Ten tenants with the default limits had 100 to 4,000 schedules each, of 2 to 9 pages.
A bystander submitted 20 crawls a second, and the leader was killed every 12 s: three times before the runs were due, and three times while they were made. Each row is one run of the test.

| pace | runs made exactly once | made after: median; last | the bystander's start, p50 / p99 / worst: before | beside the runs |
|---|---|---|---|---|
| 320 runs a second | 10,000 | 17 s; 61 s | 12 / 759 / 886 ms | 31 / 957 / 1,636 ms |
| the same | 10,000 | 17 s; 61 s | 10 / 866 / 1,087 ms | 22 / 897 / 1,411 ms |
| none (`runInterval` of 1 ms) | 10,000 | 1.6 s; 180 s | 8 / 706 / 1,009 ms | 10 / 1,064 / 1,450 ms |

The p99 is the elections, with or without runs. **We guessed wrong that the pace would be what protects other crawls' starts**: the tenants' `max_running` already does that.
Without a pace the largest tenants' queues overflowed at once, so their runs waited for up to three minutes in place of one. The pace stays for that reason, and because it bounds what schedules write to the ledger.

These runs are short, so the cluster never filled. Long runs of many tenants can fill it, and other new crawls are then queued as they would be behind any crawls.

## Webhooks
| design | why not |
|---|---|
| the leader watches the ledger, and queues events in memory | They die with it |
| each webhook has a cursor into etcd's history | Compaction forgets that history, and a restore starts the revisions again |
| compare each crawl's state with the last that was sent | It misses states in between, and crawls that have left the ledger |
| a key for each event and webhook | One commit can end 128 crawls, and ten webhooks would make that 1,280 more writes |
| **a key for each event, which lists the webhooks that it waits for** | |

All of a tenant's webhooks are in one key, so a change of state needs one more condition to be sure that it has missed no new webhook. A tenant without webhooks pays only that.

An event is sent only once the store has witnessed it. With that wait taken out, `TestNoReceiverHearsOfAChangeThatARestoreUndoes` fails.

A webhook gets one request at a time, in order. That bounds the leader's connections, and is what a simple receiver expects. Its price is that a receiver which always refuses one event gets no later ones of that crawl ([at first, of any](bug-H11-webhooks.md)),
and that one which takes 100 ms gets ten events a second. In the runs above, five receivers were dead or silent until all runs had ended. By then the other five had all of their 3,900 events,
and the first five had their 6,100 within 19 to 26 s of coming back. That includes waiting for a request that hangs, or for the next try.

The leader posts through the fetcher's dialer, which dials the very addresses that it has checked. Letting workers post would keep coordinators off the internet, but needs new messages between nodes, and gives
the secrets to the nodes that handle what strangers send. As it is, they can still read the secrets in the store's copy of the ledger, like a crawl's `headers`.

## Tests that could not fail
The first fault test of schedules passed with the check for a run that has already been made taken out. Its storms seldom struck the 300 ms in which the runs are made, and a second try would only have been
*skipped*, because the first still ran. It now loses the answers to the leader's writes just then, and checks the schedule's own account too. With that check taken out, 3 of its 12 seeds fail.
