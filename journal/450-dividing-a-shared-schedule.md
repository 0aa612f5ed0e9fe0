# 450. Dividing a shared schedule

**The problem.** Up to 200 single pages share one crawl. One host that answered 429 held that crawl for an hour, and every run of that hour was skipped for all pages ([4205](bugs/4205-one-busy-page-stops-the-others.md)). A long `Crawl-delay` does the same.

Only the last option was built. The others were reasoned.

| option | why not |
|---|---|
| end a run when the next is due | 200 pages of one host that are due each minute take 200 s. The same first 50 would be saved each time, and the rest never. A large file would never be saved either |
| a short patience | It does nothing for a host that is slow and well. A page that fails for some minutes loses its edition |
| share only within a host | 50,000 pages at as many hosts would be 50,000 crawls in place of 250, although nearly all are healthy |
| let the next run leave out the hosts that are pending | It is exact, but each commit would have to tell the ledger those hosts, and a schedule would have many live runs to track |
| **halve the hosts whenever a run is overtaken** | |

**Why halving works.** The ledger need not know which host is slow. Both halves run at once, so no page misses that run. The half with the slow host is overtaken again, and halved again. In the test, with 190 hosts, the slow one is alone within ten rounds, and every healthy page is in one run of each round.

**A wrong guess.** At first the overtaken run went on beside the new ones. An independent check found that one failing host then took up to nine of its tenant's places, and stopped the tenant's other schedules ([5205](bugs/5205-halving-fills-the-running-places.md)). The overtaken run is now cancelled.

**What is left.** A slow host's last pages miss their editions during those steps. A run's captures join the collection when it ends, so the healthy pages in the slow half appear one run late. Schedules are not joined again, so an outage that overtakes every run halves every shared schedule once.
