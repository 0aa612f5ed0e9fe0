# 109. Runs give way, schedules change, and events wait in the store

## Urgent crawls
With 200 schedules and a `max_running` of 100, half of the runs waited for the other half, and a breaking page would have joined that queue.

| option | why not |
|---|---|
| keep a tenth of the places for people | the eleventh crawl waits, and with `max_running` 1 no run starts or no place is kept |
| do not count runs against people's crawls | the tenant has more crawls running than its limit says |
| put all tenants' runs behind all other crawls | one tenant's long queue starves the others' schedules |
| **a run goes back to the queue** | chosen |

The transaction that admits the crawl sends the tenant's newest run back, as a full cluster already does with crawls. If there is none, the crawl swaps places with the tenant's first queued run, so no tenant gains on another.
In `TestRunsKeepNoPersonsCrawlQueued`, 100 crawls start at once amid 200 runs, and the next five are first in the queue. A run loses nothing by this but time.

## Changes
`PATCH` lays `crawl` over the old one, because a client cannot send back secrets that it is never shown. So a new site needs them sent again, or a curator could have them sent to a server of their own.

Without a collection, a run that saved less than half as much as its base does not replace it. The base's size counts for a sixteenth less with each such run, so a site that has really shrunk gets a new base in the end.
The first version forgot that size whenever a run was made. Only a test of several runs in a row showed it.

## A dead receiver (H11)
200 watches make about 40,000 events a day, so a dead receiver would have stopped them within three days. Dropping events had been [rejected before](40-schedules-and-webhooks.md#h11-a-webhook-that-always-refused-one-event-got-no-later-ones).
The leader now moves the middle of a webhook's queue to the store, 512 events at a time, and brings a batch back when fewer than 1,024 are before it. The courier is unchanged, and the ledger keeps about 2,000 events of a webhook.
The price is that events which a receiver always refuses count among those 1,024. A batch that the store loses holds up the later events until it is restored or the webhook is deleted. No real cluster was driven to 100,000 events.
