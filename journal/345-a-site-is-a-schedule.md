# 345. A site is stored as a schedule

## The problem
A collection may have 50,000 sites, each with a scope and a frequency. Each run must be made once among faults. A tenant had room for about 20,000 schedules, and each of those holds a whole spec.

## Where sites are kept
Only the last option was built, so the others have no measurements.

| option | why not |
|---|---|
| a table in the store, which the ledger names | It would take least memory. But each edit rewrites an object, the object needs collecting, checking and a replica, and each site's next run still needs a key. |
| a record for each site, and a loop that makes ordinary schedules of them | It has three keys for a site, and a time in which the two disagree. |
| a schedule whose record has a site in place of a spec (chosen) | |

So naming a run, waiting for the store, pacing tenants, backups and restores are the code of all schedules. The record has only the settings that differ from the defaults. **A change of a default in `crawl.DefaultSpec` therefore changes existing sites**, unless a migration writes the old value.

One key for each collection orders the changes to its sites, and carries their one note of an unconfirmed change. Deleting a collection is still one transaction. Its sites are then orphans, which nothing shows or runs, and the leader drops them.

## Single pages share a schedule
The first idea was to let the leader gather the pages that are due, and to give all of them the name of one run. That changes the code which makes each run once, and `Due` would have to pass over 50,000 entries ten times a second.

Instead, up to 200 pages point to a schedule of their own, whose seeds are worked out from its members. A page that joins or leaves writes that schedule's key, so no run is made of seeds that have changed. A page with a limit does not share, since the limit would count for all.

The first version looked through all of a collection's shared schedules for each page that it added. That is quadratic if the pages' settings all differ, so those schedules are now indexed by their settings.

## Times
With `@daily` for every site, 50,000 runs would meet a queue of 1,000 at midnight. A word therefore leaves the time to a hash of the site's id. A cron line is taken as it is.

## Measurements
    python3 journal/experiments/345-many-sites.py PROGRAM FOLDER

Three coordinators and a worker had three cores of a crowded machine, so these are wall times with noise. The table has 50,000 rows and 11 MB. Another tenant started five crawls a second. Each cell has three runs.

| | seconds | the other tenant's median start, ms | its worst, ms |
|---|---|---|---|
| nothing | | 9, 9, 13 | 18, 14, 26 |
| preview | 2.0, 2.0, 2.2 | 10, 12, 19 | 12, 17, 29 |
| import | 17.3, 15.0, 16.4 | 14, 12, 14 | 62, 130, 59 |
| the same table again | 3.4, 3.3, 2.7 | 13, 16, 11 | 34, 29, 15 |
| every title changed | 28.0, 25.6, 19.6 | 18, 19, 12 | 268, 168, 215 |
| the collection deleted | | 14, 13, 12 | 190, 104, 161 |

A page of 100 sites took 4 to 8 ms, and one of 1,000 took 34 to 44 ms. A search that finds nothing took 0.18 to 0.44 s, and the export 1.0 to 1.2 s.

With one coordinator, three more imports had worst starts of 545, 79 and 46 ms. That coordinator served the same export 3.5 to 5.6 s after it was killed, and also after a restore from the store alone.

**Memory is the price.** Each coordinator's live heap grew from 18 to 127 MiB, which is 2.2 KiB for a site. It had 410 to 610 MiB resident after the import, and up to 840 MiB after further changes, since the collector lets the heap grow to four times what is live. Of the 110 MiB, 18 were the sites' own bytes, 18 raft's log, 30 decoded records, 14 the map of schedules and 12 etcd's index. No single part is worth a special case. A site is charged 1 KiB and its record, against 128 MiB for a tenant.

In one run, all 50,000 sites had one cron line. In the 40 s after they were due, the other tenant's median start was 65 ms and its worst 458 ms, and the coordinator had 1.2 GiB resident. The runs beyond the tenant's queue were refused, and stayed due. An earlier run had a worst start of 2.5 s, but its web server took only five waiting connections.

## The table
`PUT` replaces, as the word says, but only for an admin. The command keeps the other sites unless it is told otherwise.

A table was saved in 72 ways, as spreadsheets and people do. None was misread. Fifteen were refused with their line, among them `5.000E+03`, since a spreadsheet rounds such numbers. A `Data Limit` of `5` is refused too: it could be bytes or gigabytes.

Archive-It's names and words have not been tried on a file from Archive-It itself.
