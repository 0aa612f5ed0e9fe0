# 118. The old bugs and the promises, checked on format 8

Format 8 changed the store's layout, the ledger's restarts, politeness and the frontier. This independent check asked whether a mended bug had come back, and whether each promise still holds among faults.
All runs were on a shared machine, on three to nine cores.

## Old bugs
Each bug of f72ae09 has a reproduction that drives real processes from outside. Those 85 scripts, and 19 for [stores, proxies and viewers](61-others-assumptions.md), are not in this repository.
At 5a69b05, 73 of the former and 16 of the latter passed as they were. The others:

| scripts | why they did not pass | outcome |
|---|---|---|
| 6, and 1 for stores | Their made-up pages are alike, so the crawl ended as a trap after about 153 | pass with `skip_traps: false` |
| 4 that judge rates | They were run only with that setting | three pass; for the fourth, see below |
| H1 | It holds every request to a rest of a second | passes with `delay_ms: 1000`, which means that |
| 2 for stores | They look for objects under their old names | pass with the new ones |
| L6 | It expects a damaged download to break off, and got a 503 | the program was changed |

A crawl that ends early could also let a script pass without showing anything. So 79 were run again with `skip_traps: false` in their requests, on 02406d9 with the change below, and all passed.

**L6.** A download's status [waits for its first 32 KiB](58-damage-is-never-silent.md), so early damage withheld the sound records before it. The documents say that it breaks off there.
A crawl's WARC does so again (11e53e4), and the client that resumes gets the 503 that names the object.

**S5 had partly come back.** One tenant submits about 200 crawls of 45,000 hosts each, to four workers of one core. Another's eight polite crawls should keep 90% of their speed.

| program | they keep, on 6 cores | on 9 | a worker's time in `findWaiters` |
|---|---|---|---|
| 2d4cedb | 99% | | |
| a22cef2 | 96%, 95% | | |
| 02406d9 | 84%, 82% | 70% | 35% |
| with the change | 89%, 91%, 90% | 87% | 5% |

The [review of a crawl's window](82-postponed-hosts.md) pauses for 30 µs a host. That bounds one crawl's cost, but 25 crawls cost 25 times as much. The hosts of the tenant's other crawls on that worker now count too, for up to a second.
Counting all tenants' hosts would let one slow another's reviews. We guessed that the rest was a full machine, but it stayed on nine cores. The largest other difference from a22cef2 is garbage collection, at 21% of a core against 13%, and it was not traced.
So this attack is at its bar, and fails about every other run. The other ten attacks do no harm, one at a time on three cores.
On 16 quiet cores, at 314992e, this attack did no harm in the one run. The script failed all the same, for another: a crawl went from 93.3 pages a second to 75.2. Its site allows 80, so the first figure, taken over six seconds, had one commit too many.

## Old clusters, and a proxy
Clusters of f72ae09, 2d4cedb and a22cef2 carry on, stopped or killed, from a folder and from Ceph: `TestContractOfUpgrading` passed in all 18 cases.
The reproduction for upgrades found that a deleted flag kept an old coordinator's command line from starting, so the flag is back.

`lab run faults` reaches its sites by `--connect-to`, and such hosts bypass `--proxy`. So [the earlier run](88-proxies-and-other-machines.md), as its command is given, showed nothing. The proxy needs the lab's names too, which we gave it by forwarding port 53 to the lab's resolver:

    lab run faults --set dns=true --set 'cluster.flags=[--proxy,"http://127.0.0.1:3128"]'

Tinyproxy then logged all 13,103 requests, and every check held. A run before that, beside other tests, failed `fencing` for want of evidence: the frozen worker had been short of CPU, so its lease outlasted the freeze. All else held there too.

## The promises
[The list](../lab/promises/promises.md) has grown from 179 rows to 199. The check judges 80 of them, and 57 in part. Nine new scripts cover `/verify`, the replica, imports, sessions, aliases, actions, limits for domains, schedules' changes and single calls.

The change of row 173's script in 410b340 is right: the contract skips only what a crawl of the collection still has. But the image that is then fetched again could hide the loss of the old one, so the script now asks for that very capture.

One new script was wrong. It wanted a moved run's embeds in its new collection at once, and they [follow a moment later](121-guests-of-a-collection.md). It now allows the five seconds that the contract gives a finished crawl, and deletes the embeds' own crawl meanwhile.

On 314992e, four of ten new seeds passed, and none lost or doubled a page. Starts among faults now hold in nine, but shares in only five. The runs also found two small bugs in the newest code:
a restore that meets a full store waits as if no sound copy existed, and a worker with an import can have one request too many open. [The report](runs/recorded-check.md) has each run.
